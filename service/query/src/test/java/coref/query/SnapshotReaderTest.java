package coref.query;

import static coref.query.ScriptedCorpus.entity;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.SnapshotReader.EntityListing;
import coref.query.SnapshotReader.SearchHit;
import coref.query.index.ChangeHistory;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Destination;
import coref.query.index.EntityChange.Kind;
import coref.query.index.EntityPreview;
import coref.query.index.PassPosition;
import coref.query.names.SearchName;
import coref.query.results.Conflict;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.results.PageCursor;
import coref.query.results.ResolvedMention;
import coref.query.results.ResultPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SnapshotReaderTest {
  private static final List<String> NAMES =
      List.of(
          "Maria Okafor",
          "OKAFOR, Maria",
          "Maria Okafr",
          "Maria Ada Okafor",
          "Ivan Petrov",
          "Иван Петров",
          "Acme Ltd");

  private final ScriptedCorpus corpus = new ScriptedCorpus(5);
  private int entities;

  @AfterEach
  void close() {
    corpus.close();
  }

  @Test
  void answersAsBruteForceDoesThroughRevisionsMergesAndSplits() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    for (int epoch = 0; epoch < 12; epoch++) {
      for (int step = 0; step < 400; step++) {
        change(random, epoch < 8);
      }
      SnapshotReader reader = corpus.publish();
      Map<Long, List<Mention>> expected = corpus.entities();
      assertThat(corpus.rowLengths(IndexTables.PROFILES)).hasSameSizeAs(expected.keySet());
      expected.forEach((id, members) -> checkEntity(reader, id, members, 1 + random.nextInt(60)));
      for (String name : NAMES) {
        checkSearch(
            reader,
            expected,
            new SearchRequest(name, type(random), Map.of(), 1 + random.nextInt(20), true));
        checkSearch(
            reader,
            expected,
            new SearchRequest(
                name, type(random), Map.of("city", "c" + random.nextInt(40)), 100, true));
        checkSearch(
            reader,
            expected,
            new SearchRequest(
                name, type(random), Map.of("phone", "p" + random.nextInt(900)), 100, true));
      }
    }
  }

  private void change(Random random, boolean growing) {
    List<Mention> all = List.copyOf(corpus.mentions.values());
    int kind = all.isEmpty() ? 0 : random.nextInt(growing ? 0 : 60, 100);
    if (kind < 35) {
      corpus.put(mention(random, "m" + all.size(), type(random)), entity(entities++));
      return;
    }
    Mention one = all.get(random.nextInt(all.size()));
    Mention other = all.get(random.nextInt(all.size()));
    long target = corpus.entityOf.get(one.id());
    if (kind < 60) {
      corpus.put(mention(random, "m" + all.size(), one.type()), target);
    } else if (kind < 70) {
      corpus.put(mention(random, one.id(), one.type()), target);
    } else if (kind < 75) {
      corpus.put(mention(random, one.id(), type(random)), entity(entities++));
    } else if (kind < 80) {
      long part = entity(entities++);
      corpus.entities().get(target).stream()
          .filter(m -> random.nextInt(4) == 0)
          .forEach(m -> corpus.put(m, part));
    } else if (one.type() == other.type() && kind < 90) {
      corpus.put(other, target);
    } else if (one.type() == other.type()) {
      corpus.entities().get(corpus.entityOf.get(other.id())).forEach(m -> corpus.put(m, target));
    }
  }

  private static Mention.Type type(Random random) {
    return random.nextInt(4) == 0 ? Mention.Type.COMPANY : Mention.Type.PERSON;
  }

  private static Mention mention(Random random, String id, Mention.Type type) {
    String name =
        random.nextInt(4) == 0
            ? "Rare " + random.nextLong()
            : NAMES.get(random.nextInt(NAMES.size()));
    Map<String, String> attrs =
        Map.of("city", "c" + random.nextInt(40), "phone", "p" + random.nextInt(900));
    return new Mention(id, null, type, name, random.nextInt(5) == 0 ? Map.of() : attrs, null);
  }

  private static void checkEntity(
      SnapshotReader reader, long id, List<Mention> members, int limit) {
    List<Mention> listed = new ArrayList<>();
    EntityListing listing = null;
    do {
      PageCursor cursor =
          listing == null ? null : PageCursor.parse(listing.mentions().next().format());
      listing = reader.entity(EntityIds.format(id), limit, cursor).join().orElseThrow();
      assertThat(listing.mentions().items()).hasSizeBetween(1, limit);
      listed.addAll(listing.mentions().items());
    } while (listing.mentions().next() != null);
    listed.sort(Comparator.comparing(Mention::id));
    assertThat(listed).isEqualTo(members);
    EntityPreview entity = listing.entity();
    assertThat(entity.size()).isEqualTo(members.size());
    assertThat(entity.type()).isEqualTo(members.get(0).type());
    assertThat(members).anyMatch(mention -> mention.name().equals(entity.name()));
    entity
        .attrs()
        .forEach(
            (key, value) -> assertThat(members).anyMatch(m -> value.equals(m.attrs().get(key))));
    assertThat(reader.mention(members.get(0).id()).join())
        .contains(new ResolvedMention(members.get(0), entity.id(), List.of(), false));
  }

  private void checkSearch(
      SnapshotReader reader, Map<Long, List<Mention>> entities, SearchRequest query) {
    Map<String, Integer> scores = new HashMap<>();
    entities.forEach(
        (id, members) -> {
          int score =
              members.stream()
                  .mapToInt(
                      m ->
                          SearchName.of(query.name(), m.type())
                              .score(SearchName.of(m.name(), m.type()), m.type()))
                  .max()
                  .orElseThrow();
          if (score != SearchName.NO_MATCH
              && members.get(0).type() == query.type()
              && members.stream()
                  .anyMatch(m -> m.attrs().entrySet().containsAll(query.attrs().entrySet()))) {
            scores.put(EntityIds.format(id), score);
          }
        });
    List<SearchHit> hits = reader.search(query).join();
    for (SearchHit hit : hits) {
      assertThat(hit.entity())
          .isEqualTo(reader.entity(hit.entity().id(), 1, null).join().orElseThrow().entity());
    }
    assertThat(hits.stream().map(hit -> hit.entity().id())).doesNotHaveDuplicates();
    hits.forEach(
        hit -> assertThat(scores).as("%s", query).containsEntry(hit.entity().id(), hit.score()));
    assertThat(hits.stream().map(SearchHit::score))
        .as("%s", query)
        .isEqualTo(
            scores.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(query.limit())
                .toList());
  }

  @Test
  void aNameThatNoMentionHasAnyMoreIsNotFound() {
    corpus.put(person("a", "Maria Ada Okafor"), entity(1));
    corpus.publish();
    corpus.put(person("a", "Ivan Petrov"), entity(1));
    SnapshotReader reader = corpus.publish();
    for (String name : List.of("Maria Ada Okafor", "Maria Okafor")) {
      assertThat(reader.search(new SearchRequest(name, null, Map.of(), 10)).join()).isEmpty();
    }
    assertThat(corpus.rowLengths(IndexTables.POSTING_HEADS)).hasSize(1);
  }

  @Test
  void anEntityHasANameWhenAllMentionsWithTheShownOneHaveLeft() {
    move(entity(1), "a", "b");
    corpus.put(person("c", "M. Okafor"), entity(1));
    corpus.publish();
    move(entity(2), "a", "b");
    SnapshotReader reader = corpus.publish();
    EntityPreview listed =
        reader.entity(EntityIds.format(entity(1)), 1, null).join().orElseThrow().entity();
    assertThat(listed.name()).isEqualTo("M. Okafor");
    assertThat(reader.search(new SearchRequest("M Okafor", null, Map.of(), 10)).join())
        .containsExactly(new SearchHit(listed, SearchName.EXACT));
  }

  @Test
  void aRetiredIdLeadsToItsSuccessorAndAnUnknownOneToNothing() {
    corpus.put(person("a", "Maria Okafor"), entity(3));
    corpus.redirect(entity(1), entity(2));
    corpus.redirect(entity(2), entity(3));
    SnapshotReader reader = corpus.publish();
    assertThat(
            reader.entity(EntityIds.format(entity(1)), 10, null).join().orElseThrow().entity().id())
        .isEqualTo(EntityIds.format(entity(3)));
    assertThat(reader.entity(EntityIds.format(entity(4)), 10, null).join()).isEmpty();
    assertThat(reader.entity("no id", 10, null).join()).isEmpty();
    assertThat(reader.mention("b").join()).isEmpty();
  }

  @Test
  void aRetiredIdLeadsToWhereMostOfItsMentionsAreAtTheEndOfTheEpoch() {
    corpus.put(person("host", "Maria Okafor"), entity(2));
    List.of("a", "b", "c").forEach(id -> corpus.put(person(id, "Maria Okafor"), entity(1)));
    corpus.publish();

    // One round merges the entity into the host's, and the next takes two mentions on to a third.
    corpus.redirect(entity(1), entity(2));
    corpus.put(person("a", "Maria Okafor"), entity(2));
    List.of("b", "c").forEach(id -> corpus.put(person(id, "Maria Okafor"), entity(3)));

    SnapshotReader reader = corpus.publish();
    assertThat(
            reader.entity(EntityIds.format(entity(1)), 10, null).join().orElseThrow().entity().id())
        .isEqualTo(EntityIds.format(entity(3)));
  }

  @Test
  void theChangesOfAnEpochInSeveralPassesAreThoseBetweenItsSnapshots() {
    move(entity(1), "a", "b");
    move(entity(2), "c", "d");
    corpus.publish();

    move(entity(3), "b");
    move(entity(4), "c", "d", "e");
    move(entity(5), "f");
    corpus.end(PassPosition.EARLIER);
    move(entity(1), "b");
    move(entity(5), "g");
    corpus.end(PassPosition.EARLIER);
    move(entity(5), "c", "d", "e");
    assertThat(changes(2, corpus.end(PassPosition.LAST)))
        .containsExactly(
            new EntityChange(2, Kind.CREATED, entity(5), 5, List.of()),
            new EntityChange(2, Kind.MERGED, entity(2), 2, List.of(new Destination(entity(5), 2))));

    move(entity(6), "h");
    corpus.end(PassPosition.EARLIER);
    assertThat(changes(3, corpus.end(PassPosition.LAST)))
        .containsExactly(new EntityChange(3, Kind.CREATED, entity(6), 1, List.of()));
  }

  @Test
  void anEntityThatFallsApartIsListedInChangesAndPagesOfBoundedSize() {
    int size = ChangeFeed.MAX_PAGE_SHARES + 1500;
    for (int i = 0; i < size; i++) {
      move(entity(0), "m" + i);
    }
    corpus.publish();
    for (int i = 1; i < size; i++) {
      move(entity(i), "m" + i);
    }
    SnapshotReader reader = corpus.publish();
    ResultPage<EntityChange> first =
        reader.changes(ChangeFeed.of(0, 1, 2, List.of(Kind.SPLIT)), 100).join();
    ResultPage<EntityChange> second = reader.changes(ChangeFeed.after(first.next()), 100).join();
    assertThat(second.next()).isNull();
    List<EntityChange> all = new ArrayList<>(first.items());
    all.addAll(second.items());
    assertThat(all)
        .allMatch(
            change -> change.entity() == entity(0) && change.mentions() == change.into().size())
        .allMatch(change -> change.into().size() <= ChangeHistory.MAX_SHARES);
    assertThat(all.stream().flatMap(change -> change.into().stream()).distinct().count())
        .isEqualTo(size - 1);
    assertThat(corpus.rowLengths(IndexTables.HISTORY)).allMatch(length -> length < 32 << 10);
  }

  private void move(long entity, String... mentions) {
    List.of(mentions).forEach(id -> corpus.put(person(id, "Maria Okafor"), entity));
  }

  private static List<EntityChange> changes(long epoch, SnapshotReader reader) {
    return reader
        .changes(ChangeFeed.of(0, epoch - 1, epoch, EntityChange.KINDS), 100)
        .join()
        .items();
  }

  @Test
  void refusesTheCursorOfAnotherEpochOrListingAndADamagedOne() {
    for (int i = 0; i < 4; i++) {
      corpus.put(person("m" + i, "Maria Okafor"), entity(i % 2));
    }
    SnapshotReader reader = corpus.publish();
    PageCursor cursor =
        reader.entity(EntityIds.format(entity(0)), 1, null).join().orElseThrow().mentions().next();
    assertThatThrownBy(() -> reader.entity(EntityIds.format(entity(1)), 1, cursor).join())
        .hasCauseInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> reader.conflicts(1, cursor).join())
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> corpus.publish().entity(EntityIds.format(entity(0)), 1, cursor).join())
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> PageCursor.parse("B" + cursor.format().substring(1)))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void listsEveryConflictOnceBesideTheMentionThatWon() {
    List<Conflict> expected = new ArrayList<>();
    for (int i = 0; i < 23; i++) {
      Conflict conflict =
          new Conflict(person("m" + i / 2, "Winner"), person("m" + i / 2, "Loser " + i), false);
      corpus.put(conflict.kept(), entity(1));
      corpus.reject(conflict.rejected());
      expected.add(conflict);
    }
    SnapshotReader reader = corpus.publish();
    ResultPage<Conflict> page = reader.conflicts(5, null).join();
    List<Conflict> listed = new ArrayList<>(page.items());
    while (page.next() != null) {
      page = reader.conflicts(5, page.next()).join();
      listed.addAll(page.items());
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void longMentionsMakePagesShorterAndNoneIsLost() {
    for (int i = 0; i < 30; i++) {
      String context = "x".repeat(i % 2 == 0 ? 900_000 : 9);
      corpus.put(
          new Mention("m" + i, null, Mention.Type.PERSON, "Ann Lee", Map.of(), context), entity(1));
      corpus.reject(person("m" + i, "Loser"));
    }
    SnapshotReader reader = corpus.publish();
    List<Function<PageCursor, ResultPage<?>>> listings =
        List.of(
            cursor ->
                reader
                    .entity(EntityIds.format(entity(1)), 100, cursor)
                    .join()
                    .orElseThrow()
                    .mentions(),
            cursor -> reader.conflicts(100, cursor).join());
    for (Function<PageCursor, ResultPage<?>> listing : listings) {
      ResultPage<?> page = listing.apply(null);
      assertThat(page.items().size()).isBetween(5, 20);
      List<Object> listed = new ArrayList<>(page.items());
      while (page.next() != null) {
        page = listing.apply(page.next());
        listed.addAll(page.items());
      }
      assertThat(List.of(listed.size(), Set.copyOf(listed).size())).containsOnly(30);
    }
  }

  @Test
  void thePartsTogetherHoldEveryMentionAndItsAssignmentOnce() {
    for (int i = 0; i < 6000; i++) {
      corpus.put(person("é".repeat(100) + i, "Maria Okafor"), entity(i % 50));
    }
    SnapshotReader reader = corpus.publish();
    for (int parts : new int[] {1, 7}) {
      assertThat(lines(parts, reader::assignments))
          .isEqualTo(
              corpus.entityOf.entrySet().stream()
                  .map(e -> e.getKey() + "\t" + EntityIds.format(e.getValue()))
                  .sorted()
                  .toList());
      assertThat(lines(parts, reader::mentions))
          .isEqualTo(
              corpus.mentions.values().stream()
                  .map(m -> new String(MentionJson.toBytes(m), UTF_8))
                  .sorted()
                  .toList());
    }
  }

  private static List<String> lines(
      int parts, Function<HandleRange, CompletableFuture<LineChunk>> read) {
    List<String> lines = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      for (HandleRange slice = HandleRange.of(part, parts); slice != null; ) {
        LineChunk chunk = read.apply(slice).join();
        assertThat(chunk.lines().length).isLessThan(150_000);
        new String(chunk.lines(), UTF_8).lines().forEach(lines::add);
        slice = chunk.rest();
      }
    }
    lines.sort(null);
    return lines;
  }

  static Mention person(String id, String name) {
    return new Mention(id, null, Mention.Type.PERSON, name, Map.of(), null);
  }
}
