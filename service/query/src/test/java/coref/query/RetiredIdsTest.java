package coref.query;

import static coref.query.ScriptedCorpus.entity;
import static java.util.Comparator.comparingLong;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.changes.Watchlist;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.index.PassPosition;
import coref.query.shard.ChangeLogQueries.Move;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where retired ids lead while their mentions move, and what followers are told of it. */
final class RetiredIdsTest {
  @AutoClose private final ScriptedCorpus corpus = new ScriptedCorpus(3);
  private final Multimap<Long, String> lastNamed = ArrayListMultimap.create();
  private int entities = 100;

  private record Past(long epoch, Map<String, Long> entityOf, Map<Long, Long> successors) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void inARandomHistoryEachLeadsToMostOfItsMentions(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 60; i++) {
      put("m" + i, entity(random.nextInt(25)));
    }
    corpus.publish();
    List<Past> past = new ArrayList<>(List.of(new Past(1, Map.copyOf(corpus.entityOf), Map.of())));
    for (int epoch = 2; epoch < 50; epoch++) {
      Past before = past.get(past.size() - 1);
      SnapshotReader reader = publishRandomEpoch(random);
      Maps.filterValues(before.entityOf, id -> !corpus.entityOf.containsValue(id))
          .forEach((mention, id) -> lastNamed.put(id, mention));
      Past now =
          new Past(
              epoch,
              Map.copyOf(corpus.entityOf),
              Maps.toMap(lastNamed.keySet(), id -> opened(reader, id)));

      now.successors.forEach(this::assertHasMostMentions);
      assertFeedLeads(before, now, reader);
      assertWatchlistLeads(past.get(random.nextInt(past.size())), now, reader);
      past.add(now);
    }
  }

  @Test
  void ofEqualPartsAnIdFollowsTheOneThatHadItFirst() {
    for (int n = 0; n < 20; n++) {
      put("a" + n, entity(n));
      put("b" + n, entity(20 + n));
    }
    corpus.publish();
    for (int n = 0; n < 20; n++) {
      put("a" + n, entity(20 + n));
    }
    corpus.publish();
    List.copyOf(corpus.mentions.keySet()).forEach(id -> put(id, entity(99)));
    corpus.publish();
    List.copyOf(corpus.mentions.keySet()).forEach(id -> put(id, entity(entities++)));
    SnapshotReader reader = corpus.publish();

    for (int n = 0; n < 20; n++) {
      assertThat(opened(reader, entity(n))).isEqualTo(corpus.entityOf.get("a" + n));
      assertThat(opened(reader, entity(20 + n))).isEqualTo(corpus.entityOf.get("b" + n));
    }
  }

  @Test
  void aVeryLargeEntityIsFollowedToItsLastMention() {
    SnapshotReader reader = null;
    for (int step = 1; step <= 3; step++) {
      for (int i = 0; i < 6000; i++) {
        put("m" + i, entity(step == 3 && i % 3 == 0 ? 2 : step));
      }
      reader = corpus.publish();
    }

    assertThat(opened(reader, entity(1))).isEqualTo(entity(3));
    assertThat(corpus.rowLengths(InferenceTables.FORMER_IDS)).hasSize(6000);

    String last = Collections.max(corpus.mentions.keySet(), comparingLong(ShardLookup::keyOf));
    List.copyOf(corpus.mentions.keySet()).stream().filter(not(last::equals)).forEach(corpus::erase);

    assertThat(opened(corpus.publish(), entity(1))).isEqualTo(corpus.entityOf.get(last));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdThatSurvivedAnAnalystsMergeFollowsItsOwnSide(boolean inPasses) {
    put("a", entity(1));
    put("b", entity(2));
    corpus.publish();
    corpus.constrain("b", true);
    List.of("b", "b2").forEach(id -> put(id, entity(1)));
    if (inPasses) {
      corpus.end(PassPosition.EARLIER);
    }
    put("b3", entity(1));
    corpus.end(inPasses ? PassPosition.LAST : PassPosition.ONLY);
    corpus.constrain("b", false);
    put("a", entity(3));
    List.of("b", "b2", "b3").forEach(id -> put(id, entity(4)));
    SnapshotReader reader = corpus.publish();

    assertThat(opened(reader, entity(1))).isEqualTo(entity(3));
    assertThat(opened(reader, entity(2))).isEqualTo(entity(4));
    assertThat(reader.changes(ChangeFeed.of(0, 2, 3, List.of(Kind.MERGED)), 9).join().items())
        .flatMap(EntityChange::into)
        .map(EntityChange.Destination::entity)
        .containsExactly(entity(3), entity(4));
  }

  @Test
  void aMergeWithAVeryLargeEntityNotesASampleUntilItIsUndone() {
    IntStream.range(0, 20_000).forEach(i -> put("a" + i, entity(1)));
    IntStream.range(0, 100).forEach(i -> put("b" + i, entity(2)));
    corpus.publish();
    corpus.constrain("b0", true);
    IntStream.range(0, 100).forEach(i -> put("b" + i, entity(1)));
    corpus.publish();
    assertThat(corpus.rowLengths(InferenceTables.FORMER_IDS)).hasSizeBetween(3800, 4600);

    corpus.constrain("b0", false);
    IntStream.range(1, 100).forEach(i -> put("b" + i, entity(3)));
    corpus.publish();
    assertThat(corpus.rowLengths(InferenceTables.FORMER_IDS)).hasSizeBetween(3800, 4600);

    put("b0", entity(3));
    corpus.publish();
    assertThat(corpus.rowLengths(InferenceTables.FORMER_IDS)).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMentionThatReturnsIsOnItsOwnSideAgain(boolean underSame) {
    mergeAndSetApart();
    corpus.constrain("a1", underSame);
    put("a1", entity(1));
    corpus.erase("a2");
    corpus.publish();
    corpus.constrain("a1", false);
    put("a1", entity(5));
    List.of("b1", "b2").forEach(id -> put(id, entity(6)));

    assertThat(opened(corpus.publish(), entity(1))).isEqualTo(entity(5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"undone", "retired", "erased"})
  void theSideOfAnAbsentMentionEndsWithTheMergeOrTheId(String end) {
    mergeAndSetApart();
    put("a1", entity(4));
    corpus.publish();
    assertThat(corpus.rowLengths(InferenceTables.FORMER_IDS)).hasSize(4);

    switch (end) {
      case "undone" -> List.of("b1", "b2").forEach(id -> put(id, entity(5)));
      case "retired" -> List.of("a2", "b1", "b2").forEach(id -> put(id, entity(4)));
      default -> List.of("a2", "b1", "b2").forEach(corpus::erase);
    }
    corpus.publish();
    List.copyOf(corpus.mentions.keySet()).stream().filter(not("a1"::equals)).forEach(corpus::erase);
    SnapshotReader reader = corpus.publish();

    assertThat(opened(reader, entity(1))).isEqualTo(EntityIds.NONE);
    assertThat(corpus.rowLengths(InferenceTables.ID_SHARES)).as("of 3 and 4").hasSize(2);
  }

  @Test
  void absentMentionsThatOutweighTheRestLoseTheirSide() {
    mergeAndSetApart();
    corpus.erase("a2");
    corpus.publish();
    corpus.constrain("a1", true);
    put("a1", entity(1));
    corpus.publish();
    corpus.constrain("a1", false);
    put("a1", entity(5));
    List.of("b1", "b2").forEach(id -> put(id, entity(6)));

    assertThat(opened(corpus.publish(), entity(1))).isEqualTo(entity(6));
  }

  /** Entity 1 has a1 and a2, and absorbs b1 and b2. Then a1 leaves for entity 3. */
  private void mergeAndSetApart() {
    List.of("a1", "a2").forEach(id -> put(id, entity(1)));
    List.of("b1", "b2").forEach(id -> put(id, entity(2)));
    corpus.publish();
    corpus.constrain("b1", true);
    List.of("b1", "b2").forEach(id -> put(id, entity(1)));
    corpus.publish();
    corpus.constrain("b1", false);
    corpus.setApart("a1");
    put("a1", entity(3));
    corpus.publish();
  }

  private SnapshotReader publishRandomEpoch(Random random) {
    List<Long> ids = new ArrayList<>(corpus.entities().keySet());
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
      corpus.erase(
          List.copyOf(corpus.mentions.keySet()).get(random.nextInt(corpus.mentions.size())));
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

  private void assertHasMostMentions(long id, long successor) {
    Multiset<Long> shares =
        HashMultiset.create(
            lastNamed.get(id).stream().map(corpus.entityOf::get).filter(Objects::nonNull).toList());
    assertThat(successor == EntityIds.NONE).isEqualTo(shares.isEmpty());
    assertThat(shares).allMatch(other -> shares.count(other) <= shares.count(successor));
  }

  private static void assertFeedLeads(Past before, Past now, SnapshotReader reader) {
    Map<Long, Long> told = new HashMap<>(before.successors);
    List<Kind> kinds = List.of(Kind.MERGED, Kind.ERASED, Kind.REDIRECTED);
    for (EntityChange change :
        reader.changes(ChangeFeed.of(0, before.epoch, now.epoch, kinds), 1000).join().items()) {
      Long successor = change.into().isEmpty() ? EntityIds.NONE : change.into().get(0).entity();
      assertThat(told.put(change.entity(), successor)).isNotEqualTo(successor);
    }
    assertThat(told).isEqualTo(now.successors);
  }

  private static void assertWatchlistLeads(Past first, Past now, SnapshotReader reader) {
    Map<Long, Watchlist.Change> listed =
        new Watchlist(reader, first.epoch)
            .read(List.copyOf(first.successors.keySet())).join().changed().stream()
                .collect(toMap(Watchlist.Change::id, change -> change));
    first.successors.forEach(
        (id, start) -> {
          long end = now.successors.get(id);
          // An id that has gone along with its entity is told what that is told.
          boolean parted = now.successors.getOrDefault(start, start) != end;
          Set<String> had = Maps.filterValues(first.entityOf, start::equals).keySet();
          Set<String> has =
              Maps.filterValues(now.entityOf, it -> it == (parted ? end : start)).keySet();
          assertThat(listed.containsKey(id)).isEqualTo(!had.equals(has));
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

  private static long opened(SnapshotReader reader, long id) {
    return reader
        .preview(EntityIds.format(id))
        .join()
        .map(entity -> EntityIds.parse(entity.id()))
        .orElse(EntityIds.NONE);
  }

  private void put(String id, long entity) {
    corpus.put(SnapshotReaderTest.person(id, "Maria Okafor"), entity);
  }
}
