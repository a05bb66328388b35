package coref.query;

import static coref.query.ScriptedCorpus.entity;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.ids.IdHistoryRecount;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.changes.Watchlist;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.index.PassPosition;
import coref.query.results.AmbiguousIdException;
import coref.query.shard.ChangeLogQueries.Move;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What retired ids open while their mentions move, and what followers are told of it. The tests
 * choose the live ids themselves.
 */
final class IdHistoryTest {
  private static final Opened NOTHING = new Opened(EntityIds.NONE, Set.of());

  @AutoClose private final ScriptedCorpus corpus = new ScriptedCorpus(3);
  private final Multimap<Long, Set<String>> shown = ArrayListMultimap.create();
  private int entities = 100;
  private boolean erases;

  private record Opened(long entity, Set<Long> candidates) {
    static Opened one(long entity) {
      return new Opened(entity, Set.of());
    }
  }

  private record Past(long epoch, Map<String, Long> entityOf, Map<Long, Opened> opened) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void inARandomHistoryEachOpensTheEntityWithHalfOfEverySnapshot(int seed) {
    checkRandomHistory(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void inARandomHistoryWithErasuresNoneMisleadsOrIsInDoubtWithoutNeed(int seed) {
    erases = true;
    checkRandomHistory(seed);
  }

  private void checkRandomHistory(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 60; i++) {
      put("m" + i, entity(random.nextInt(25)));
    }
    List<Past> past = new ArrayList<>(List.of(look(1, corpus.publish())));
    for (int epoch = 2; epoch < 50; epoch++) {
      if (epoch % 10 == 0) {
        IdHistoryRecount.run(corpus.workers, 0);
      }
      SnapshotReader reader = publishRandomEpoch(random);
      Past now = look(epoch, reader);

      now.opened.forEach(this::assertObeysTheRule);
      assertFeedLeads(past.get(past.size() - 1), now, reader);
      assertWatchlistLeads(past.get(random.nextInt(past.size())), now, reader);
      past.add(now);
    }
  }

  @Test
  void anErasedMentionCountsWhereItsNeighboursGo() {
    putAll(1, "a", "b", "c", "s");
    corpus.publish();
    List.of("a", "b").forEach(corpus::erase);
    put("s", entity(2));
    putAll(3, "c");
    assertThat(opened(corpus.publish(), entity(1)).candidates()).as("after a tie").hasSize(2);

    putAll(4, "d", "e", "f", "t");
    corpus.publish();
    put("t", entity(5));
    corpus.publish();
    List.of("d", "e").forEach(corpus::erase);
    put("f", entity(6));
    assertThat(opened(corpus.publish(), entity(4))).isEqualTo(Opened.one(entity(6)));

    corpus.erase("f");
    assertThat(opened(corpus.publish(), entity(4))).as("not the stray").isEqualTo(NOTHING);
    IdHistoryRecount.run(corpus.workers, 0);
    assertThat(opened(corpus.publish(), entity(4))).isEqualTo(NOTHING);
  }

  @Test
  void aTieEndsWhenThePartsRejoinAndAWatcherHearsOfTheLastErasure() {
    put("a", entity(1));
    corpus.publish();
    putAll(1, "b", "c");
    corpus.publish();
    corpus.erase("a");
    put("b", entity(2));
    put("c", entity(3));
    assertThat(opened(corpus.publish(), entity(1)).candidates()).hasSize(2);

    putAll(4, "b", "c");
    assertThat(opened(corpus.publish(), entity(1))).isEqualTo(Opened.one(entity(4)));

    List.of("b", "c").forEach(corpus::erase);
    assertThat(new Watchlist(corpus.publish(), 3).read(List.of(entity(1))).join().changed())
        .singleElement()
        .matches(change -> change.now() == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMentionThatIsCorrectedToAnotherPartyCountsAgainOnceThatIsUndone(boolean inPasses) {
    put("a", entity(1));
    corpus.publish();
    corpus.put(SnapshotReaderTest.person("a", "Wei Dorsen"), entity(2));
    if (inPasses) {
      corpus.end(PassPosition.EARLIER);
    }
    SnapshotReader corrected = corpus.end(inPasses ? PassPosition.LAST : PassPosition.ONLY);
    assertThat(opened(corrected, entity(1))).isEqualTo(NOTHING);

    put("a", entity(3));
    SnapshotReader undone = corpus.publish();
    assertThat(opened(undone, entity(1))).isEqualTo(Opened.one(entity(3)));
    assertThat(opened(undone, entity(2))).isEqualTo(NOTHING);
  }

  /** Each letter is a revision: A and B are strangers, N is a namesake of A, and - has no name. */
  @ParameterizedTest
  @CsvSource({
    "A-A, true", "AaA, true", "A-aA, true", "Aa-A, true", "A--, true", "A-B, false", "A--B, false",
    "A-b, false", "a-B, false", "AaN, false", "A-aN, false", "Aa-N, false", "AN, false",
        "A-BA, true"
  })
  void aBodyThatSaysLittleIsNoBridgeToAnotherParty(String revisions, boolean isSameParty) {
    long id = 1;
    for (int revision = 0; revision < revisions.length(); revision++) {
      revise(revisions.charAt(revision), revision, entity(id++));
    }
    assertThat(opened(corpus.publish(), entity(1)))
        .isEqualTo(isSameParty ? Opened.one(entity(id - 1)) : NOTHING);
  }

  @Test
  void aPartyThatFollowedABlankKeepsItsIdWhenItGainsAttributes() {
    for (int revision = 0; revision < 4; revision++) {
      revise("A-bB".charAt(revision), revision, entity(revision + 1));
    }
    assertThat(opened(corpus.publish(), entity(3))).isEqualTo(Opened.one(entity(4)));
  }

  /** A small letter gives only the name. The attributes lie beside it, as in flat JSON. */
  private void revise(char party, int revision, long entity) {
    String name =
        party == '-' ? "Unknown" : "Bb".indexOf(party) < 0 ? "Maria Okafor" : "Wei Dorsen";
    String facts =
        switch (party) {
          case 'A' -> ",'birth_date':'1941-03-17','identifier':'P18273645'";
          case 'B', 'N' -> ",'birth_date':'1996-11-02','identifier':'X99004411'";
          default -> "";
        };
    byte[] json =
        "{'id':'a','type':'person','name':'%s','revision':%d%s}"
            .formatted(name, revision, facts)
            .replace('\'', '"')
            .getBytes(StandardCharsets.UTF_8);
    corpus.supersede("a");
    corpus.put(MentionJson.parse(json, 0, json.length), entity);
    corpus.publish();
  }

  @Test
  void aRecountAfterALossMakesNoIdMoreCertain() {
    putAll(1, "father");
    corpus.publish();
    putAll(1, "son", "son again");
    corpus.publish();
    putAll(2, "father");
    putAll(3, "son", "son again");
    putAll(4, "merged");
    corpus.publish();
    putAll(2, "merged");
    corpus.publish();
    corpus.workers.run(
        (shard, exchange, counters) -> {
          for (String id : List.of("son", "son again")) {
            if (shard.sharding().shardOf(ShardLookup.keyOf(id)) == shard.index()) {
              shard.delete(InferenceTables.FORMER_IDS, ShardLookup.keyOf(id));
            }
          }
        });

    for (int salvage = 0; salvage < 2; salvage++) {
      IdHistoryRecount.afterLoss(corpus.workers, 0);
      assertThat(opened(corpus.publish(), entity(1)).candidates()).containsExactly(entity(2));
      assertThat(opened(corpus.publish(), entity(4))).isEqualTo(Opened.one(entity(2)));
    }
    putAll(5, "father");
    assertThat(opened(corpus.publish(), entity(1)).candidates()).containsExactly(entity(5));
  }

  @Test
  void aLargeEntityKeepsFewSnapshotsAndOverlooksNone() {
    // The second party has the majority in only one snapshot, which differs little from the first.
    IntStream.range(0, 200).forEach(i -> put("a" + i, entity(1)));
    IntStream.range(0, 200).forEach(i -> put("b" + i, entity(1)));
    corpus.publish();
    put("b200", entity(1));
    corpus.publish();
    for (int i = 200; i < 2200; i += 10) {
      IntStream.range(i, i + 10).forEach(n -> put("a" + n, entity(1)));
      corpus.publish();
    }
    assertThat(corpus.rowLengths(InferenceTables.ID_HISTORIES).get(0)).isLessThan(200);

    List.copyOf(corpus.mentions.keySet()).forEach(id -> put(id, entity(id.charAt(0))));
    assertThat(opened(corpus.publish(), entity(1)).candidates())
        .containsExactlyInAnyOrder(entity('a'), entity('b'));
  }

  @Test
  void aVeryLargeEntityIsFollowedToItsLastMention() {
    for (int step = 1; step <= 3; step++) {
      for (int i = 0; i < 6000; i++) {
        put("m" + i, entity(step == 3 && i % 3 == 0 ? 2 : step));
      }
      assertThat(opened(corpus.publish(), entity(1))).isEqualTo(Opened.one(entity(step)));
    }
    IntStream.range(0, 5999).forEach(i -> corpus.erase("m" + i));
    assertThat(opened(corpus.publish(), entity(1))).isEqualTo(Opened.one(entity(3)));
  }

  @Test
  void anEntityThatFallsApartKeepsABoundedHistoryAndIsFoundWhenItRejoins() {
    IntStream.range(0, 5000).forEach(i -> put("m" + i, entity(1)));
    corpus.publish();
    IntStream.range(0, 5000).forEach(i -> put("m" + i, entity(10 + i)));
    assertThat(opened(corpus.publish(), entity(1)).candidates()).hasSize(100);
    assertThat(corpus.rowLengths(InferenceTables.ID_HISTORIES)).allMatch(bytes -> bytes < 12_000);

    IntStream.range(0, 2501).forEach(i -> put("m" + i, entity(2)));
    assertThat(opened(corpus.publish(), entity(1))).isEqualTo(Opened.one(entity(2)));
  }

  @Test
  void theFeedCanBeNarrowedToEachKindOfRedirect() {
    putAll(1, "a", "b");
    corpus.publish();
    put("a", entity(2));
    put("b", entity(3));
    corpus.publish();
    putAll(4, "a", "b");
    corpus.publish();
    putAll(1, "a", "b");
    SnapshotReader reader = corpus.publish();

    Map.of(Kind.AMBIGUOUS, 2L, Kind.REDIRECTED, 3L, Kind.RESTORED, 4L)
        .forEach(
            (kind, epoch) ->
                assertThat(reader.changes(ChangeFeed.of(0, 1, 4, List.of(kind)), 99).join().items())
                    .allMatch(change -> change.kind() == kind)
                    .filteredOn(change -> change.entity() == entity(1))
                    .map(EntityChange::epoch)
                    .containsExactly(epoch));
  }

  private Past look(long epoch, SnapshotReader reader) {
    corpus
        .entities()
        .forEach(
            (id, members) ->
                shown.put(id, members.stream().map(Mention::id).collect(Collectors.toSet())));
    return new Past(
        epoch, Map.copyOf(corpus.entityOf), Maps.toMap(shown.keySet(), id -> opened(reader, id)));
  }

  /** An erased mention may count for any entity or for nobody, so it leaves only bounds. */
  private void assertObeysTheRule(long id, Opened opened) {
    if (corpus.entityOf.containsValue(id)
        || shown.get(id).stream().allMatch(corpus.entityOf.keySet()::containsAll)) {
      assertThat(opened).isEqualTo(byTheRule(id));
      return;
    }
    Set<Long> holders = new HashSet<>();
    Set<Long> majorities = new HashSet<>();
    for (Set<String> named : shown.get(id)) {
      List<Long> places =
          named.stream().map(corpus.entityOf::get).filter(Objects::nonNull).toList();
      holders.addAll(places);
      majorities.add(
          places.stream()
              .filter(entity -> 2 * Collections.frequency(places, entity) > named.size())
              .findAny()
              .orElse(EntityIds.NONE));
      long elsewhere =
          places.stream()
              .filter(entity -> entity != opened.entity && !opened.candidates.contains(entity))
              .count();
      assertThat(2 * elsewhere).as("%s for %s", opened, named).isLessThanOrEqualTo(named.size());
    }
    assertThat(holders).containsAll(opened.candidates);
    assertThat(opened.entity).isIn(Sets.union(holders, Set.of(EntityIds.NONE)));
    if (majorities.size() == 1 && !majorities.contains(EntityIds.NONE)) {
      assertThat(majorities).containsExactly(opened.entity);
    }
  }

  private Opened byTheRule(long id) {
    if (corpus.entityOf.containsValue(id)) {
      return Opened.one(id);
    }
    Set<Long> holders = new HashSet<>();
    shown.get(id).forEach(named -> named.forEach(it -> holders.add(corpus.entityOf.get(it))));
    List<Long> winners =
        holders.stream()
            .filter(entity -> shown.get(id).stream().allMatch(named -> hasHalf(entity, named)))
            .toList();
    return winners.size() == 1 ? Opened.one(winners.get(0)) : new Opened(EntityIds.NONE, holders);
  }

  private boolean hasHalf(long entity, Set<String> named) {
    return 2 * named.stream().filter(it -> corpus.entityOf.get(it) == entity).count()
        >= named.size();
  }

  private SnapshotReader publishRandomEpoch(Random random) {
    List<Long> ids = new ArrayList<>(corpus.entities().keySet());
    ids.add(List.copyOf(shown.keySet()).get(random.nextInt(shown.keySet().size())));
    int passes = 1 + random.nextInt(3);
    for (int pass = 1; pass < passes; pass++) {
      change(ids, random);
      corpus.end(PassPosition.EARLIER);
    }
    change(ids, random);
    return corpus.end(passes == 1 ? PassPosition.ONLY : PassPosition.LAST);
  }

  /** Perhaps erases and adds a mention, and moves all or some of an entity's. */
  private void change(List<Long> ids, Random random) {
    if (random.nextInt(3) == 0) {
      if (erases) {
        corpus.erase(
            List.copyOf(corpus.mentions.keySet()).get(random.nextInt(corpus.mentions.size())));
      }
      put("new" + entities++, ids.get(random.nextInt(ids.size())));
    }
    long from = ids.get(random.nextInt(ids.size()));
    boolean whole = random.nextBoolean();
    ids.add(entity(entities++));
    long to =
        ids.get(whole || random.nextInt(4) == 0 ? random.nextInt(ids.size()) : ids.size() - 1);
    for (Mention mention : corpus.entities().getOrDefault(from, List.of())) {
      if (whole || random.nextBoolean()) {
        corpus.put(mention, to);
      }
    }
  }

  private static void assertFeedLeads(Past before, Past now, SnapshotReader reader) {
    Map<Long, Opened> told = new HashMap<>(before.opened);
    List<Kind> kinds = List.copyOf(Sets.complementOf(Set.of(Kind.SPLIT, Kind.MENTION_ERASED)));
    for (EntityChange change :
        reader.changes(ChangeFeed.of(0, before.epoch, now.epoch, kinds), 1000).join().items()) {
      List<Long> into = change.into().stream().map(EntityChange.Destination::entity).toList();
      Opened opened =
          switch (change.kind()) {
            case CREATED -> Opened.one(change.entity());
            case AMBIGUOUS -> new Opened(EntityIds.NONE, Set.copyOf(into));
            default -> into.isEmpty() ? NOTHING : Opened.one(into.get(0));
          };
      assertThat(told.containsKey(change.entity())).isEqualTo(change.kind() != Kind.CREATED);
      assertThat(told.put(change.entity(), opened)).isNotEqualTo(opened);
    }
    assertThat(told).isEqualTo(now.opened);
  }

  private static void assertWatchlistLeads(Past first, Past now, SnapshotReader reader) {
    Watchlist.Result result =
        new Watchlist(reader, first.epoch).read(List.copyOf(first.opened.keySet())).join();
    Map<Long, Watchlist.Change> listed =
        result.changed().stream().collect(toMap(Watchlist.Change::id, change -> change));
    assertThat(result.unknown())
        .containsExactlyInAnyOrderElementsOf(
            Sets.filter(
                first.opened.keySet(),
                id -> first.opened.get(id).equals(NOTHING) && now.opened.get(id).equals(NOTHING)));
    first.opened.forEach(
        (id, opened) -> {
          long start = opened.entity;
          Opened end = now.opened.get(id);
          assertThat(result.candidates().getOrDefault(id, List.of()))
              .map(EntityIds::parse)
              .containsExactlyInAnyOrderElementsOf(end.candidates);
          // An id that has gone along with its entity is told what that is told.
          boolean parted = now.opened.getOrDefault(start, NOTHING).entity != end.entity;
          Set<String> had = Maps.filterValues(first.entityOf, it -> it == start).keySet();
          Set<String> has =
              Maps.filterValues(now.entityOf, it -> it == (parted ? end.entity : start)).keySet();
          assertThat(listed.containsKey(id))
              .isEqualTo(
                  !had.equals(has)
                      || !end.candidates.isEmpty()
                      || (!opened.candidates.isEmpty() && end.equals(NOTHING)));
          if (listed.containsKey(id)) {
            assertThat(listed.get(id).gained())
                .map(Move::mention)
                .containsExactlyInAnyOrderElementsOf(Sets.difference(has, had));
            assertThat(listed.get(id).lost())
                .map(Move::mention)
                .containsExactlyInAnyOrderElementsOf(Sets.difference(had, has));
          }
        });
  }

  private static Opened opened(SnapshotReader reader, long id) {
    try {
      return reader
          .preview(EntityIds.format(id))
          .join()
          .map(entity -> Opened.one(EntityIds.parse(entity.id())))
          .orElse(NOTHING);
    } catch (CompletionException e) {
      return new Opened(
          EntityIds.NONE,
          ((AmbiguousIdException) e.getCause())
              .candidates().stream()
                  .map(it -> EntityIds.parse(it.id()))
                  .collect(Collectors.toSet()));
    }
  }

  private void putAll(int entity, String... ids) {
    List.of(ids).forEach(id -> put(id, entity(entity)));
  }

  private void put(String id, long entity) {
    corpus.put(SnapshotReaderTest.person(id, "Maria Okafor"), entity);
  }
}
