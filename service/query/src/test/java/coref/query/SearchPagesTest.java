package coref.query;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static coref.query.ScriptedCorpus.entity;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Table;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.model.features.AttributeKeys;
import coref.model.mentions.Mention;
import coref.query.SearchPage.Reason;
import coref.query.SnapshotReader.SearchHit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SearchPagesTest {
  private final ScriptedCorpus corpus = new ScriptedCorpus(16);

  @AfterEach
  void close() {
    corpus.close();
  }

  @ParameterizedTest
  @CsvSource({
    "identifier, 00417263, 417263, 417264",
    "company_number, SC-417263, sc 417263, NI-417263",
    "phone, +44 113 496 0123, 0113 496 0123, 0113 496 0124",
    "E-Mail, Ann.Lee@example.org, ann.lee@EXAMPLE.org, ann@example.org",
    "address, 12 Mill Street, 12 MILL ST., 12 Mill Road"
  })
  void aValueAloneFindsItsEntityAndIsShownAsItWasWritten(
      String key, String stored, String same, String other) {
    add(1, "Ann Lee", Map.of(key, "7 other; " + stored));
    add(1, "A. Lee", Map.of(key, stored));
    add(2, "Ann Lee", Map.of());
    SnapshotReader reader = corpus.publish();
    SearchPage page =
        reader.search(new SearchRequest(null, null, Map.of(key, same), 10), null).join();
    assertThat(ids(page)).containsExactly(entity(1));
    assertThat(page.results().get(0).matched())
        .containsExactly(new Reason(AttributeKeys.canonical(key), stored, 2));
    assertThat(reader.search(new SearchRequest(null, null, Map.of(key, other), 10)).join())
        .isEmpty();
    assertThat(reader.search(new SearchRequest(null, COMPANY, Map.of(key, same), 10)).join())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"city, Leeds", "phone, 000-000-0000", "address, N/A", "email, -"})
  void otherValuesNeedAName(String key, String value) {
    assertThatThrownBy(() -> new SearchRequest(" ", null, Map.of(key, value), 10))
        .hasMessageContaining("give a name");
  }

  @Test
  void theSpellingThatMatchedIsShownWithoutReadingAMention() {
    for (int i = 0; i < 30; i++) {
      add(1, "Maria Okafor", Map.of());
    }
    add(1, "OKAFOR, M.", Map.of());
    SnapshotReader reader = corpus.publish();
    corpus.requests = 0;

    SearchPage page =
        reader.search(new SearchRequest("M Okafor", PERSON, Map.of(), 10), null).join();

    assertThat(page.results().get(0).matched())
        .containsExactly(new Reason("name", "OKAFOR, M.", 0));
    assertThat(corpus.requests).as("the list and the profile").isEqualTo(2);
  }

  @Test
  void noProfileKeepsASpellingThatNoneOfItsMentionsHas() {
    List<String> texts =
        List.of("Ann Lee", "ANN LEE", "Lee, Ann", "Annie Leigh", "annie leigh", "Zoë Lee");
    Random random = new Random(7);
    for (int epoch = 0; epoch < 200; epoch++) {
      for (String id : List.copyOf(corpus.mentions.keySet())) {
        String text = texts.get(random.nextInt(texts.size()));
        switch (random.nextInt(8)) {
          case 0, 1 -> corpus.erase(id);
          case 2 -> corpus.put(corpus.mentions.get(id), entity(random.nextInt(2)));
          case 3 -> corpus.put(named(id, text), corpus.entityOf.get(id));
          default -> {}
        }
      }
      for (int i = random.nextInt(epoch % 20 == 0 ? 60 : 5); i > 0; i--) {
        String text = texts.get(random.nextInt(texts.size()));
        corpus.put(named(epoch + "-" + i, text), entity(random.nextInt(2)));
      }
      corpus.publish();

      corpus
          .entities()
          .forEach(
              (entity, mentions) -> {
                var home = corpus.workers.rows(corpus.workers.sharding().shardOf(entity));
                String row = new String(home.get(IndexTables.PROFILES, entity), UTF_8);
                assertThat(texts.stream().filter(row::contains))
                    .isSubsetOf(mentions.stream().map(Mention::name).toList());
              });
    }
  }

  private static Mention named(String id, String name) {
    return new Mention(id, null, PERSON, name, Map.of(), null);
  }

  @Test
  void aResultNamesTheAliasByWhichItWasFound() {
    List.of("Briusum Logistics", "Briusum Logistics", "Okafor Haulage")
        .forEach(name -> add(1, name, Map.of()));
    SearchPage page =
        corpus.publish().search(new SearchRequest("okafor", null, Map.of(), 10), null).join();
    assertThat(page.results().get(0).matched())
        .containsExactly(new Reason("name", "Okafor Haulage", 0));
  }

  /** The lists are short, then too long for one scan of the term index, and at last gone. */
  @Test
  void thePagesHaveEachEntityOnceWhileMentionsComeAndGo() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    for (int entities : new int[] {20, 300, 5000}) {
      for (int i = 0; i < 4 * entities; i++) {
        int entity = random.nextInt(entities);
        String name = random.nextInt(3) > 0 ? "Wei Wang" : "Wei x" + random.nextInt(70) + " Wang";
        Map<String, String> attrs =
            Map.of(
                "address",
                random.nextInt(3) + " Mill St",
                "city",
                "c" + Math.max(0, random.nextInt(100) - 60));
        corpus.put(
            new Mention(
                "m" + random.nextInt(8 * entities),
                null,
                entity % 9 == 0 ? COMPANY : PERSON,
                name,
                attrs,
                null),
            entity(entity));
      }
      SnapshotReader reader = corpus.publish();
      int limit = entities > 300 ? 100 : 1 + random.nextInt(20);
      for (Map<String, String> attrs :
          List.of(Map.<String, String>of(), Map.of("city", "c0"), Map.of("city", "c7"))) {
        checkPages(reader, new SearchRequest("Wei Wang", null, attrs, limit, true));
        checkPages(reader, new SearchRequest("Wang", PERSON, attrs, limit));
        Map<String, String> withAddress = new HashMap<>(attrs);
        withAddress.put("address", "1 Mill St");
        checkPages(reader, new SearchRequest(null, null, withAddress, limit));
      }
    }
    for (String id : List.copyOf(corpus.mentions.keySet())) {
      corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of(), null), entity(1));
    }
    corpus.publish();
    for (Table table :
        List.of(
            IndexTables.VALUE_HEADS,
            IndexTables.VALUE_TAILS,
            IndexTables.VALUE_RANKS,
            IndexTables.LONG_LISTS,
            IndexTables.SIZE_HEADS,
            IndexTables.SIZE_TAILS,
            IndexTables.SIZE_RANKS)) {
      assertThat(corpus.rowLengths(table)).isEmpty();
    }
  }

  @Test
  void theLargestOfThousandsComeFirstAlsoOnceTheyGrowAndShrinkUnderOtherNames() {
    Map<String, String> address = Map.of("address", "1 Mill St");
    for (int i = 0; i < 6000; i++) {
      add(i, "Wei Wang", address);
    }
    corpus.publish();
    int first = corpus.mentions.size();
    for (int largest : new int[] {4000, 17}) {
      for (int i = 0; i < 300; i++) {
        corpus.put(
            new Mention("m" + (first + i), null, PERSON, "Alias " + i, Map.of("n", "" + i), null),
            entity(i < 200 ? largest : largest + 1));
      }
      SnapshotReader reader = corpus.publish();
      for (SearchRequest query :
          List.of(
              new SearchRequest("Wei Wang", null, Map.of(), 2),
              new SearchRequest("Wang", null, Map.of(), 2),
              new SearchRequest("Wei Wang", null, address, 2),
              new SearchRequest(null, null, address, 2))) {
        assertThat(ids(reader.search(query, null).join()))
            .as("%s", query)
            .containsExactly(entity(largest), entity(largest + 1));
      }
    }
  }

  @Test
  void aMergeOnALongListIsRankedByItsSize() {
    IntStream.range(0, 200).forEach(i -> add(i, "Wei Wang", Map.of()));
    corpus.publish();
    corpus.put(corpus.mentions.get("m2"), entity(1));
    SearchRequest query = new SearchRequest("Wei Wang", null, Map.of(), 1);
    assertThat(ids(corpus.publish().search(query, null).join())).containsExactly(entity(1));
    assertThat(corpus.rowLengths(InferenceTables.FORMER_IDS)).hasSize(1);
  }

  @Test
  void aValueThatOnlyTheSmallestOfThousandsHaveFindsThemAll() {
    for (int i = 0; i < 4000; i++) {
      for (int mentions = i < 2000 ? 3 : 1 + i % 2; mentions > 0; mentions--) {
        add(i, "Wei Wang", Map.of("city", i < 2000 ? "York" : "Leeds"));
      }
    }
    checkPages(corpus.publish(), new SearchRequest("Wei Wang", null, Map.of("city", "Leeds"), 100));
  }

  @ParameterizedTest
  @CsvSource({"1", "7", "100"})
  void allPagesTogetherAreInOrderOfScoreAndThenOfSize(int limit) {
    Random random = new Random(limit);
    for (int i = 0; i < 120; i++) {
      String name = i % 2 == 0 ? "Ann Lee" : "Ann x" + i + " Lee";
      for (int matching = random.nextInt(4); matching >= 0; matching--) {
        add(i, name, Map.of("address", "1 Mill St"));
      }
      for (int others = random.nextInt(9); others > 0; others--) {
        add(i, "Bo Okafor", Map.of());
      }
    }
    SnapshotReader reader = corpus.publish();
    Map<String, String> address = Map.of("address", "1 Mill St");
    for (SearchRequest query :
        List.of(
            new SearchRequest("Ann Lee", null, Map.of(), limit, true),
            new SearchRequest("Ann Lee", null, address, limit, true),
            new SearchRequest(null, null, address, limit))) {
      List<SearchHit> hits = new ArrayList<>();
      for (SearchPage page = null; page == null || page.next() != null; ) {
        page =
            reader
                .search(query, page == null ? null : SearchCursor.parse(page.next().format()))
                .join();
        page.results().forEach(result -> hits.add(result.hit()));
      }
      assertThat(hits)
          .hasSize(120)
          .doesNotHaveDuplicates()
          .isSortedAccordingTo(SearchHit.BEST_FIRST);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Ltd, Limited",
    "Incorporated, Inc.",
    "& Co, & Company",
    "Pty Ltd, Proprietary Limited",
    "Pvt. Limited, Private Ltd"
  })
  void aLegalFormThatIsWrittenOutIsTheSameName(String stored, String sought) {
    corpus.put(new Mention("m", null, COMPANY, "Zorb " + stored, Map.of(), null), entity(1));
    assertThat(
            corpus.publish().search(new SearchRequest("Zorb " + sought, null, Map.of(), 10)).join())
        .extracting(SearchHit::score)
        .containsExactly(100);
  }

  private void checkPages(SnapshotReader reader, SearchRequest query) {
    Map<Long, List<Mention>> expected = corpus.entities();
    expected.values().removeIf(all -> query.type() != null && all.get(0).type() != query.type());
    query
        .attrs()
        .forEach(
            (key, value) ->
                expected
                    .values()
                    .removeIf(
                        all -> all.stream().noneMatch(it -> it.attrs().get(key).equals(value))));
    List<Long> listed = new ArrayList<>();
    List<SearchHit> hits = new ArrayList<>();
    SearchPage page = null;
    do {
      page =
          reader
              .search(query, page == null ? null : SearchCursor.parse(page.next().format()))
              .join();
      listed.addAll(ids(page));
      page.results().forEach(result -> hits.add(result.hit()));
      assertThat(page.total())
          .as("%s", query)
          .isBetween(page.totalIsExact() ? expected.size() : 1L, (long) expected.size());
      assertThat(page.totalIsExact() || corpus.mentions.size() > 2000).as("%s", query).isTrue();
    } while (page.next() != null);
    assertThat(listed.stream().sorted().toList())
        .as("%s", query)
        .isEqualTo(List.copyOf(expected.keySet()));
    assertThat(hits).as("%s", query).isSortedAccordingTo(SearchHit.BEST_FIRST);
  }

  @Test
  void aValueWithManyHoldersIsCountedAtOnceAndNarrowedInBoundedSteps() {
    for (int i = 0; i < 10_000; i++) {
      add(
          i,
          "Firm " + i,
          Map.of("address", "1 Agent Way", "phone", "555" + (10_000 + i), "city", "c" + i));
    }
    SnapshotReader reader = corpus.publish();
    SearchPage page =
        reader
            .search(new SearchRequest(null, null, Map.of("address", "1 agent way"), 3), null)
            .join();
    assertThat(List.of(page.total(), page.totalIsExact())).isEqualTo(List.of(10_000L, true));
    assertThat(corpus.requests).isLessThan(12);
    SearchRequest rare =
        new SearchRequest(null, null, Map.of("address", "1 agent way", "phone", "55517777"), 3);
    assertThat(ids(reader.search(rare, null).join())).containsExactly(entity(7777));
    SearchPage empty =
        reader
            .search(
                new SearchRequest(null, null, Map.of("address", "1 agent way", "city", "York"), 3),
                null)
            .join();
    assertThat(empty.next()).isNotNull();
    assertThat(empty.totalIsExact()).isFalse();
    assertThatThrownBy(() -> reader.search(rare, page.next()).join())
        .hasMessageContaining("not from this listing");
  }

  private void add(int entity, String name, Map<String, String> attrs) {
    corpus.put(
        new Mention("m" + corpus.mentions.size(), null, PERSON, name, attrs, null), entity(entity));
  }

  private static List<Long> ids(SearchPage page) {
    return page.results().stream()
        .map(result -> EntityIds.parse(result.hit().entity().id()))
        .toList();
  }
}
