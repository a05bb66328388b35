package coref.query.index;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;
import static coref.query.ScriptedCorpus.entity;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.ScriptedCorpus;
import coref.query.SearchPage;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.SearchHit;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.postings.SizeIndex;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntitySearchTest {
  private final ScriptedCorpus corpus = new ScriptedCorpus(64);

  @AfterEach
  void close() {
    corpus.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Maria Okafor                         | OKAFOR, MARIA          | true
          José Ñúñez                           | jose nunez             | true
          Stanisław Großmann                   | Stanislaw Grossmann    | true
          Seán O’Brien-Smith                   | Sean OBrien Smith      | true
          Георгий Жуков                        | Georgiy Zhukov         | true
          Wang Wei                             | 王伟                    | true
          邓晓兰                                | Xiaolan Deng           | true
          李 建国                               | Li Jian-guo            | true
          李 建国                               | Li Jianguo             | true
          李 建国                               | 李 建 国                | true
          李 建国                               | Mr Li Jian Guo         | false
          Wang Xiao Ming                       | 王 小明                 | true
          Xiaoming Wang                        | 王 小明                 | true
          Wang Xiao Mign                       | 王 小明                 | false
          Νίκος Παππάς                         | nikos pappas           | true
          Philips N.V.                         | philips nv             | true
          ???                                  | ???                    | true
          SMITH, J. R.                         | J. R. Smith            | true
          S. A. Smith                          | Smith, A. S.           | true
          Philips N.V.                         | N.V. Philips           | true
          김민수                                | Kim Minsu              | true
          欧阳明远                              | Ouyang Mingyuan        | true
          राहुल शर्मा                             | Rahul Sharma           | true
          Ann Lee, CPA                         | Ann Lee                | true
          JosÃ© O&#39;Neil                     | José O'Neil            | true
          Apex Naamloze Vennootschap N.V.      | Apex N.V.              | false
          Jürgen Müller                        | Mueller, Juergen       | false
          Jürgen Karl Müller                   | Juergen Mueller        | false
          Juergen Karl Mueller                 | Jürgen Müller          | false
          Søren Kjærgård                       | Soeren Kjaergaard      | false
          Ann McAllan                          | Mc Allan Ann           | false
          Jan van der Berg                     | Jan Vanderberg         | false
          Abd el Karim Nouri                   | Abdelkarim Nouri       | false
          محمد الخطيب                          | Mohammed Al-Khatib     | false
          محمد الخطيب                          | Muhammad Khatib        | false
          Yusuf al-Qasim                       | يوسف القاسم            | false
          Александр Щербаков                   | Alexander Scherbakoff  | false
          박지훈                                | Park Ji-hoon           | false
          Kim Min Su                           | 김민수                  | false
          BlueHeron N.V.                       | Blue Heron             | false
          A.B.C. Foods N.V.                    | ABC Foods              | false
          Apex International Holdings N.V.     | Apex Intl Hldgs        | false
          Apex Intl Holdings N.V.              | Apex International     | false
          Maria Okafor                         | Maria Ada Okafor       | false
          Maria Ada Okafor                     | Okafor Maria           | false
          Okafor Maria Ada                     | Maria Okafor           | false
          Maria Ada Okafor                     | Maria Okafro           | false
          Maria A. Okafor                      | Maria Ada Okafor       | false
          M. Okafor                            | Maria Okafor           | false
          Maria Okafor                         | M Okafor               | false
          Maria Okafor                         | Okafor                 | false
          Maria Ada Okafor                     | Mria Okafor            | false
          Javi Lopez Rodriguez                 | J Lopez                | false
          M. Okafor                            | Mia Okafor             | false
          A. H. O'Connor                       | OConnor H A            | true
          One Two Three Four Five Six Seven Ate | Ate Six Two One Five Four Three Seven | true
          Dr Maria Okafor                      | Maria Okafor           | false
          Acme Ltd                             | Acme                   | false
          Acme                                 | Acme Limited           | false
          Acme Widgets Ltd                     | Acme Widgets Limited   | false
          Koninklijke Philips Electronics N.V. | Philips Electronics    | false
          """)
  void findsANameHoweverItIsWritten(String stored, String asked, boolean exact) {
    corpus.put(
        new Mention("m", null, stored.endsWith("N.V.") ? COMPANY : PERSON, stored, Map.of(), null),
        entity(1));
    add(2, "Somebody Else", Map.of());
    List<SearchHit> hits =
        corpus.publish().search(new SearchRequest(asked, null, Map.of(), 10)).join();
    assertThat(hits).extracting(hit -> hit.entity().name()).containsExactly(stored);
    assertThat(hits.get(0).score() == SearchName.EXACT).isEqualTo(exact);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "maria okafor",
        "john lee",
        "andrew joseph",
        "alexandra ada petrenko",
        "siemens",
        "nokia gmbh",
        "m okafor"
      })
  void findsANameWithAnyOneTypoOnAFewShards(String name) {
    add(1, name, Map.of());
    SnapshotReader reader = corpus.publish();
    for (String typo : typos(name)) {
      corpus.shardsAsked.clear();
      assertThat(ids(reader, typo, null, Map.of())).as(typo).containsExactly(entity(1));
      // Sounds and pairs of ends are filed apart, and so cost shards of their own.
      Set<Integer> ofSounds = new HashSet<>();
      Set<Integer> ofEnds = new HashSet<>();
      for (Mention.Type type : Mention.Type.values()) {
        for (NameIndexKey anchor :
            NameAnchors.toSearch(SearchName.of(typo, type), corpus.workers.sharding())) {
          if (anchor.isSound() || anchor.isPairOfEnds()) {
            (anchor.isSound() ? ofSounds : ofEnds)
                .add(corpus.workers.sharding().shardOf(anchor.key(0, 0)));
          }
        }
      }
      assertThat(ofEnds).as(typo).hasSizeLessThanOrEqualTo(12);
      assertThat(corpus.shardsAsked)
          .as(typo)
          .hasSizeLessThanOrEqualTo(20)
          .filteredOn(shard -> !ofSounds.contains(shard) && !ofEnds.contains(shard))
          .hasSizeLessThanOrEqualTo(11);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "City, leeds, 1",
    "dob, 1953-10-24, 1",
    "Birth date, 24 October 1953, 1",
    "birth_date, 1953-10, 1",
    "birth_date, 1953, 1",
    "birth_date, 1971-04-19, 2",
    "dateOfBirth, 19/04/1971, 2",
    "share_class, B, 2",
    "ShareClass, B, 2",
    "appointmentDate, 2020, 2",
    "appointment_date, 2020-01-31, 2",
    "birth_date, about 50 years ago, 3",
    "birth_date, 1953-10-25, 0",
    "birth_date, 1953-11, 0",
    "birth_place, Leeds, 0"
  })
  void narrowsHoweverAKeyOrADateIsSpelled(String key, String value, int meant) {
    add(1, "Maria Okafor", Map.of("city", "Leeds", "birth_date", "1953-10-24"));
    add(
        2,
        "Maria Okafor",
        Map.of("DOB", "19/04/1971", "Share-Class", "B", "Appointment Date", "31 Jan 2020"));
    add(3, "Maria Okafor", Map.of("born", "about 50 years ago"));
    assertThat(ids(corpus.publish(), "Maria Okafor", null, Map.of(key, value)))
        .isEqualTo(meant == 0 ? List.of() : List.of(entity(meant)));
  }

  @ParameterizedTest
  @CsvSource({
    "identifier, 00417263, 417263, 417264",
    "company_number, 00417263, 417263.0, 417264",
    "phone, +44 113 496 0123, 0113 496 0123, 0113 496 0124",
    "address, 12 Mill Street, 12 mill st., 12 Mill Road",
    "gender, Female, F, M",
    "org, Apex Intl Ltd, Apex International Limited, Apex Ltd",
    "city, M&uuml;nchen, München, Münster"
  })
  void narrowsByAValueAsTheModelReadsIt(String key, String stored, String same, String other) {
    add(1, "Maria Okafor", Map.of(key, stored));
    SnapshotReader reader = corpus.publish();
    assertThat(ids(reader, "Maria Okafor", null, Map.of(key, same))).containsExactly(entity(1));
    assertThat(ids(reader, "Maria Okafor", null, Map.of(key, other))).isEmpty();
  }

  @Test
  void aHitShowsItsAttributesUnderTheirCanonicalKeys() {
    add(1, "Maria Okafor", Map.of("DOB", "19/04/1971", "Share-Class", "B"));
    List<SearchHit> hits =
        corpus.publish().search(new SearchRequest("Okafor", null, Map.of(), 1)).join();
    assertThat(hits.get(0).entity().attrs())
        .isEqualTo(Map.of("birth_date", "19/04/1971", "share_class", "B"));
  }

  @Test
  void aShortPageHasTheClosestNameAndAmongEqualsTheLargestEntity() {
    List<String> middle = List.of("Ada", "Bea", "Cleo", "Dora", "Edith", "Fay", "Gwen", "Hope");
    for (int i = 0; i < middle.size(); i++) {
      repeat(i == 4 ? 40 : 1, i + 1, "Maria " + middle.get(i) + " Okafor");
    }
    SearchRequest one = new SearchRequest("Maria Okafor", null, Map.of(), 1);
    assertThat(corpus.publish().search(one).join())
        .map(hit -> hit.entity().name())
        .containsExactly("Maria Edith Okafor");
    add(20, "Maria Z Okafor", Map.of());
    assertThat(corpus.publish().search(one).join())
        .map(hit -> hit.entity().name())
        .containsExactly("Maria Z Okafor");
  }

  @Test
  void everyDifferenceLowersAScore() {
    SearchName asked = SearchName.of("Maria Ada Okafor", PERSON);
    List<Integer> scores =
        Stream.of("Maria Ada Okafor", "Maria A Okafor", "Maria A Okafro", "Dr Maria A Okafro")
            .map(name -> asked.score(SearchName.of(name, PERSON), PERSON))
            .toList();
    assertThat(scores).doesNotHaveDuplicates().isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void aVeryLongNameIsShownByItsBeginning() {
    String name = "Okafor " + "x".repeat(400);
    add(1, name, Map.of());
    assertThat(corpus.publish().search(new SearchRequest(name, null, Map.of(), 1)).join())
        .map(hit -> hit.entity().name())
        .containsExactly(name.substring(0, NameSpelling.MAX_LENGTH));
  }

  private static List<String> typos(String name) {
    List<String> typos = new ArrayList<>();
    for (int i = name.startsWith("m ") ? 2 : 0; i <= name.length(); i++) {
      String before = name.substring(0, i);
      String rest = name.substring(i);
      typos.add(before + "x" + rest);
      if (rest.matches("\\w.*")) {
        typos.add(before + rest.substring(1));
        typos.add(before + "x" + rest.substring(1));
      }
      if (rest.matches("\\w\\w.*")) {
        typos.add(before + rest.charAt(1) + rest.charAt(0) + rest.substring(2));
      }
    }
    return typos;
  }

  @Test
  void findsAnyTextByItselfAndForgetsItWhenItIsRevised() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    int[] alphabet =
        "ab n v . ,'-·;0İßǅ㍿ﷺ王伟ЖьЪאبकि한かー😀\u00a0\u0301\u200b\t\n\0".codePoints().toArray();
    for (int i = 0; i < 500; i++) {
      StringBuilder text = new StringBuilder(i % 50 == 0 ? " ".repeat(299) : "");
      random
          .ints(random.nextInt(i % 20 == 0 ? 600 : 8), 0, alphabet.length)
          .forEach(at -> text.appendCodePoint(alphabet[at]));
      add(
          i,
          text.appendCodePoint(alphabet[2 * random.nextInt(2) + 1]).toString(),
          Map.of("n", "" + i, "text", text.toString().replace(';', '.')));
      add(i, "Ж" + text.reverse(), Map.of());
    }
    SnapshotReader reader = corpus.publish();
    for (Mention mention : List.copyOf(corpus.mentions.values())) {
      long entity = corpus.entityOf.get(mention.id());
      if (!mention.attrs().isEmpty()) {
        assertThat(ids(reader, mention.name(), PERSON, mention.attrs())).containsExactly(entity);
      }
      corpus.put(new Mention(mention.id(), null, PERSON, "Ann Lee", Map.of(), null), entity);
    }
    corpus.publish();
    assertThat(corpus.rowLengths(IndexTables.POSTING_HEADS)).hasSize(1);
  }

  @Test
  void ranksTheVeryNameFirstAndThenBySize() {
    add(1, "Maria Okafor", Map.of());
    repeat(3, 2, "Maria Okafor");
    repeat(9, 3, "Maria Okafro");
    repeat(5, 4, "Maria Ada Okafor");
    repeat(20, 5, "Maria Okonkwo");
    assertThat(ids(corpus.publish(), "Maria Okafor", null, Map.of()))
        .containsExactly(entity(2), entity(1), entity(4), entity(3));
  }

  @Test
  void similarNamesAreSoughtOnlyOnRequestOrIfNobodyHasTheVeryName() {
    List<String> names = List.of("Maria Okafor", "OKAFOR, Maria A.", "M. Okafor", "Mria Okafor");
    for (int i = 0; i < names.size(); i++) {
      add(i, names.get(i), Map.of("n", "" + i));
    }
    SnapshotReader reader = corpus.publish();
    assertThat(reader.search(new SearchRequest("Maria Okafor", null, Map.of(), 10)).join())
        .hasSize(1);
    assertThat(corpus.requests).isEqualTo(2);
    assertThat(ids(reader, "Maria Okafor", null, Map.of())).hasSize(names.size());
    assertThat(reader.search(new SearchRequest("Maria Okafor", null, Map.of("n", "3"), 10)).join())
        .map(hit -> hit.entity().name())
        .containsExactly("Mria Okafor");
  }

  @Test
  void findsANameWithAnyOneTypoUnderAWordThatIsTooCommonToScan() {
    for (int i = 0; i < 3000; i++) {
      add(2, "b" + i + " Okafor", Map.of());
    }
    List<String> given = List.of("maria", "wei", "yu");
    given.forEach(name -> add(1, name + " okafor", Map.of()));
    SnapshotReader reader = corpus.publish();
    for (String name : given) {
      for (String typo : typos(name)) {
        if (typo.length() > 1) {
          assertThat(ids(reader, typo + " okafor", null, Map.of())).as(typo).contains(entity(1));
        }
      }
    }
  }

  @Test
  void narrowsByTypeAndByTheAttributesOfAnyMention() {
    add(1, "Morgan Stanley", Map.of("postcode", "LS1 4AP"));
    add(1, "M. Stanley", Map.of("associates", "Ann Lee; Bo Chen"));
    add(2, "Morgan Stanley", Map.of("postcode", "LS1 4AP", "city", "Bo Chen"));
    corpus.put(new Mention("c", null, COMPANY, "Morgan Stanley", Map.of(), null), entity(3));
    SnapshotReader reader = corpus.publish();
    assertThat(ids(reader, "Morgan Stanley", COMPANY, Map.of())).containsExactly(entity(3));
    assertThat(ids(reader, "Morgan Stanly", COMPANY, Map.of())).containsExactly(entity(3));
    assertThat(ids(reader, "Morgan Stanley", PERSON, Map.of()))
        .containsExactly(entity(1), entity(2));
    assertThat(
            ids(
                reader,
                "Morgan Stanley",
                null,
                Map.of("postcode", "ls14ap", "associates", "bo chen")))
        .containsExactly(entity(1));
  }

  @Test
  void showsTheSpellingAndTheValuesThatAreUsedMost() {
    add(1, "M. Okafor", Map.of("city", "York", "gender", "f"));
    corpus.publish();
    add(1, "Maria Okafor", Map.of("city", "Leeds", "birth_date", "1971-04-09"));
    add(1, "Maria Okafor", Map.of("city", "Leeds", "org", "Acme"));
    assertThat(
            corpus
                .publish()
                .search(new SearchRequest("M Okafor", null, Map.of(), 1))
                .join()
                .get(0)
                .entity())
        .isEqualTo(
            new EntityPreview(
                EntityIds.format(entity(1)),
                PERSON,
                "Maria Okafor",
                3,
                Map.of("birth_date", "1971-04-09", "city", "Leeds", "org", "Acme"),
                Map.of(),
                false));
  }

  /** The identifier has the fingerprint of the first name, and all the dates have one term. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void showsNoTextThatOnlyMentionsWhichLeftHad(int leaving) {
    Map<String, String> plain = Map.of("identifier", "39569459", "birth_date", "1971-04-09");
    Map<String, String> telling = Map.of("identifier", "39569459", "dob", "1971-04-09 (adopted)");
    for (int i = 0; i < leaving; i++) {
      corpus.put(
          new Mention("x" + i, null, PERSON, "Maria Witness Okafor", telling, null), entity(1));
    }
    corpus.publish();
    add(1, "Maria Okafor", plain);
    corpus.publish();
    for (int i = 0; i < leaving; i++) {
      corpus.put(new Mention("x" + i, null, PERSON, "Ann Lee", Map.of(), null), entity(2));
    }
    EntityPreview shown = previewOf(1);
    assertThat(shown.name()).isEqualTo("Maria Okafor");
    assertThat(plain).containsAllEntriesOf(shown.attrs());
    assertThat(shown.attrs()).containsKey("identifier");
  }

  @Test
  void showsAnotherValueOnceTheMentionsWithTheShownOneHaveLeft() {
    for (String id : List.of("x", "y")) {
      corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of("city", "York"), null), entity(1));
    }
    add(1, "Ann Lee", Map.of("city", "Leeds"));
    assertThat(previewOf(1).attrs()).isEqualTo(Map.of("city", "York"));
    for (String id : List.of("x", "y")) {
      corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of("city", "York"), null), entity(2));
    }
    assertThat(previewOf(1).attrs()).isEqualTo(Map.of("city", "Leeds"));
    SearchRequest inLeeds = new SearchRequest("Ann Lee", null, Map.of("city", "Leeds"), 1);
    assertThat(corpus.publish().search(inLeeds).join().get(0).entity()).isEqualTo(previewOf(1));
  }

  @Test
  void aYearGivesWayToAFullDateInItThatIsUsedMore() {
    add(1, "Maria Okafor", Map.of("birth_date", "1971"));
    corpus.publish();
    add(1, "Maria Okafor", Map.of("birth_date", "1971-04-19"));
    add(1, "Maria Okafor", Map.of("birth_date", "1971-04-19"));
    assertThat(previewOf(1).attrs()).isEqualTo(Map.of("birth_date", "1971-04-19"));
  }

  private EntityPreview previewOf(int number) {
    String id = EntityIds.format(entity(number));
    return corpus.publish().entity(id, 1, null).join().orElseThrow().entity();
  }

  @Test
  void aHotNameAndAGiantEntityKeepRowsShortAndQueriesCheap() {
    int namesakes = 40_000;
    for (int i = 1; i <= namesakes; i++) {
      add(i, "Wei Wang", Map.of("identifier", "id" + i));
      add(
          0,
          i % 8 == 0 ? "Giant Holdings " + i : "Giant Holdings",
          Map.of("address", i + " High St"));
    }
    repeat(4, 777, "Wei Wang");
    SnapshotReader reader = corpus.publish();
    for (Table table :
        List.of(
            IndexTables.PROFILES,
            IndexTables.OVERFLOW_TERMS,
            IndexTables.POSTING_HEADS,
            IndexTables.POSTING_TAILS)) {
      assertThat(corpus.rowLengths(table)).allMatch(length -> length < 2000);
    }
    assertThat(ids(reader, "Wei Wang", PERSON, Map.of())).hasSize(10).startsWith(entity(777));
    assertThat(corpus.requests).isLessThanOrEqualTo(1 + 10);
    for (int i : new int[] {1, 20_000, namesakes}) {
      corpus.requests = 0;
      Map<String, String> attrs = Map.of("identifier", "id" + i);
      assertThat(reader.search(new SearchRequest("Wei Wang", PERSON, attrs, 10)).join())
          .map(hit -> EntityIds.parse(hit.entity().id()))
          .containsExactly(entity(i));
      assertThat(corpus.requests).isLessThan(20);
      assertThat(ids(reader, "Giant Holdings 4000", null, Map.of("address", i + " high st")))
          .containsExactly(entity(0));
    }
  }

  @Test
  void aHotNameIsNarrowedByValuesThatAnEntityHasUnderAnotherName() {
    for (int i = 0; i < 4 * SizeIndex.MAX_UNINDEXED; i++) {
      add(i, "Wei Wang", Map.of("identifier", "id" + i, "city", i == 0 ? "York" : "Leeds"));
    }
    add(1000, "Wei Wang", Map.of("identifier", "mine"));
    add(1000, "David Wong", Map.of("occupation", "chef"));
    add(1001, "Wei Wang", Map.of());
    add(1001, "Dr Wei Wang", Map.of("city", "York"));
    SnapshotReader reader = corpus.publish();
    assertThat(ids(reader, "Wei Wang", null, Map.of("identifier", "mine", "occupation", "chef")))
        .containsExactly(entity(1000));
    assertThat(
            reader.search(new SearchRequest("Wei Wang", null, Map.of("city", "York"), 10)).join())
        .map(hit -> EntityIds.parse(hit.entity().id()))
        .containsExactly(entity(1001), entity(0));
  }

  /** The list is short, then long, then indexed, and at last gone. */
  @Test
  void narrowsAHotNameAsBruteForceDoesWhileItsEntitiesComeAndGo() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    for (int entities : new int[] {5, 300, 6000, 4000, 40}) {
      for (int i = 0; i < entities; i++) {
        // Entities 0 and 1 outgrow their profiles. Entity 1 has many other names, and some a few.
        int entity = i % 3 == 0 ? random.nextInt(2) : random.nextInt(entities);
        String name =
            entity == 1 && i % 2 == 0 ? "Alias " + i : i % 5 == 1 ? "Other " + i % 3 : "Wei Wang";
        Map<String, String> attrs =
            Map.of("city", "c" + random.nextInt(200), "phone", "p" + random.nextInt(50_000));
        String id = "m" + random.nextInt(4 * entities);
        corpus.put(new Mention(id, null, PERSON, name, attrs, null), entity(entity));
      }
      checkNarrowing(corpus.publish(), random);
    }
    assertThat(corpus.rowLengths(IndexTables.TERM_INDEX)).isNotEmpty();
    for (String id : List.copyOf(corpus.mentions.keySet())) {
      corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of(), null), entity(0));
    }
    corpus.publish();
    assertThat(corpus.rowLengths(IndexTables.POSTING_HEADS)).hasSize(1);
    assertThat(corpus.rowLengths(IndexTables.POSTING_TAILS)).isEmpty();
    // The count of the new spelling overflows if the profile was full. Now it has room.
    assertThat(corpus.rowLengths(IndexTables.OVERFLOW_TERMS)).hasSizeLessThanOrEqualTo(1);
    for (String id : List.copyOf(corpus.mentions.keySet())) {
      corpus.put(new Mention(id, null, PERSON, "Bo Day", Map.of(), null), entity(0));
    }
    corpus.publish();
    assertThat(corpus.rowLengths(IndexTables.OVERFLOW_TERMS)).isEmpty();
  }

  private void checkNarrowing(SnapshotReader reader, Random random) {
    Map<Long, List<Mention>> entities = corpus.entities();
    entities.values().removeIf(all -> all.stream().noneMatch(m -> m.name().equals("Wei Wang")));
    List<Mention> mentions = List.copyOf(corpus.mentions.values());
    for (int i = 0; i < 40; i++) {
      Map<String, String> attrs =
          new HashMap<>(mentions.get(random.nextInt(mentions.size())).attrs());
      attrs.keySet().removeIf(key -> random.nextBoolean());
      List<Long> expected = new ArrayList<>(entities.keySet());
      attrs.forEach(
          (key, value) ->
              expected.removeIf(
                  id ->
                      entities.get(id).stream().noneMatch(m -> m.attrs().get(key).equals(value))));
      int limit = random.nextBoolean() ? 10 : SearchRequest.MAX_LIMIT;
      assertThat(reader.search(new SearchRequest("Wang Wei", PERSON, attrs, limit)).join())
          .as("%s", attrs)
          .extracting(hit -> EntityIds.parse(hit.entity().id()))
          .hasSize(Math.min(limit, expected.size()))
          .doesNotHaveDuplicates()
          .isSubsetOf(expected);
    }
  }

  @Test
  void theLargestNamesakesAreShownWhenLargerOnesHaveLeft() {
    for (int entity = 1; entity <= 50; entity++) {
      repeat(entity > 40 ? 6 : entity > 30 ? 3 : 1, entity, "Maria Okafor");
    }
    assertThat(ids(corpus.publish(), "Maria Okafor", null, Map.of()))
        .containsExactlyInAnyOrderElementsOf(entities(41, 50));
    List<Long> largest = entities(41, 50);
    Map.copyOf(corpus.entityOf)
        .forEach(
            (id, entity) -> {
              if (largest.contains(entity)) {
                corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of(), null), entity);
              }
            });
    assertThat(ids(corpus.publish(), "Maria Okafor", null, Map.of()))
        .containsExactlyInAnyOrderElementsOf(entities(31, 40));
  }

  @Test
  void theLexiconDependsOnlyOnWhichSpellingsAreLeft() {
    long seed = System.nanoTime();
    Random random = new Random(seed);
    Map<String, Mention> latest = new HashMap<>();
    for (int epoch = 0; epoch < 30; epoch++) {
      for (int i = 0; i < 6; i++) {
        List<String> words =
            new ArrayList<>(
                List.of("Maria", "Okafor", "Okafor", "Lee").subList(0, 2 + random.nextInt(3)));
        Collections.shuffle(words, random);
        Mention mention =
            new Mention(
                "m" + (2 * i + random.nextInt(2)),
                null,
                random.nextInt(4) == 0 ? COMPANY : PERSON,
                String.join(" ", words),
                Map.of(),
                null);
        latest.put(mention.id(), mention);
        corpus.put(mention, entity(mention.type().ordinal() + 2 * random.nextInt(3)));
      }
      corpus.publish();
      try (ScriptedCorpus fresh = new ScriptedCorpus(corpus.workers.sharding().shards())) {
        Set<NameSpelling> spellings = new HashSet<>();
        latest.values().stream()
            .filter(mention -> spellings.add(NameSpelling.of(mention)))
            .forEach(mention -> fresh.put(mention, entity(mention.type().ordinal())));
        fresh.publish();
        assertThat(lexicon(corpus)).as("seed %d", seed).isNotEmpty().isEqualTo(lexicon(fresh));
      }
    }
  }

  @Test
  void aNameInVeryManyOrdersHasAShortRowAndLeavesNoTrace() {
    List<String> words =
        new ArrayList<>(List.of("Ana", "Maria", "Luisa", "Costa", "Silva", "Reis"));
    Random random = new Random(1);
    corpus.put(new Mention("stays", null, PERSON, "Ann Lee", Map.of(), null), entity(0));
    corpus.publish();
    Map<Long, String> before = lexicon(corpus);
    for (int epoch = 4; epoch >= 0; epoch--) {
      for (int i = 0; i < 600; i++) {
        Collections.shuffle(words, random);
        String name = epoch == 0 ? "Ann Lee" : String.join(" ", words);
        corpus.put(new Mention("m" + i, null, PERSON, name, Map.of(), null), entity(1));
      }
      corpus.publish();
      assertThat(corpus.rowLengths(IndexTables.POSTING_HEADS)).allMatch(length -> length < 200);
    }
    assertThat(lexicon(corpus)).isEqualTo(before);
  }

  private static Map<Long, String> lexicon(ScriptedCorpus of) {
    Map<Long, String> rows = new HashMap<>();
    for (int shard = 0; shard < of.workers.sharding().shards(); shard++) {
      of.workers
          .rows(shard)
          .scan(
              IndexTables.FUZZY_NAMES,
              (key, row) -> rows.put(key, new String(row, StandardCharsets.UTF_8)) == null);
    }
    return rows;
  }

  /** They differ within three letters, since names that begin alike lie in one part. */
  private static String serial(int number) {
    return "c" + (char) ('a' + number % 26) + (char) ('a' + number / 26) + number * 111;
  }

  @Test
  void aLargeClusterSpreadsTheNamesThatShareAWord() {
    try (ScriptedCorpus large = new ScriptedCorpus(4 * Sharding.SHARDS_PER_KEY_PART)) {
      for (int i = 0; i < 800; i++) {
        String name = "A" + serial(i / 16) + " Services";
        large.put(new Mention("m" + i, null, COMPANY, name, Map.of("n", "" + i), null), entity(i));
      }
      SnapshotReader reader = large.publish();
      for (int shard = 0; shard < large.workers.sharding().shards(); shard++) {
        List<Long> keys = new ArrayList<>();
        large.workers.rows(shard).scan(IndexTables.FUZZY_NAMES, (key, row) -> keys.add(key));
        assertThat(keys).as("of the 50 rows of the word").hasSizeLessThan(25);
      }
      for (int i = 16; i < 800; i += 16) {
        assertThat(ids(reader, "X" + serial(i / 16) + " Services", null, Map.of("n", "" + i)))
            .containsExactly(entity(i));
      }
    }
  }

  @Test
  void aCrowdedNameGivesItsLargestEntitiesAlsoWhenNarrowedAndWhenTheLargestHaveLeft() {
    for (int entity = 1; entity <= 5000; entity++) {
      for (int i = entity > 40 ? 1 : 50 - entity; i > 0; i--) {
        add(entity, "Wei Wang", Map.of("city", "Leeds"));
      }
    }
    SnapshotReader reader = corpus.publish();
    for (Map<String, String> attrs : List.of(Map.<String, String>of(), Map.of("city", "Leeds"))) {
      assertThat(reader.search(new SearchRequest("Wei Wang", PERSON, attrs, 40)).join())
          .map(hit -> EntityIds.parse(hit.entity().id()))
          .isEqualTo(entities(1, 40));
    }
    Map.copyOf(corpus.entityOf)
        .forEach(
            (id, entity) -> {
              if (entities(1, 20).contains(entity)) {
                corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of(), null), entity);
              }
            });
    assertThat(ids(corpus.publish(), "Wei Wang", PERSON, Map.of())).isEqualTo(entities(21, 30));
  }

  @Test
  void aCrowdedNameIsNarrowedByAValueUnderAnUnlikeNameWhicheverCameFirst() {
    for (int i = 0; i < 4 * SizeIndex.MAX_UNINDEXED; i++) {
      add(i, "Wei Wang", Map.of());
    }
    add(1000, "David Wong", Map.of("city", "York"));
    corpus.publish();
    add(1000, "Wei Wang", Map.of());
    add(1001, "Wei Wang", Map.of());
    corpus.publish();
    add(1001, "Vera Long", Map.of("city", "York"));
    assertThat(ids(corpus.publish(), "Wei Wang", PERSON, Map.of("city", "York")))
        .containsExactlyInAnyOrder(entity(1000), entity(1001));
  }

  @Test
  void anEntityWithVeryManyCrowdedNamesIsNarrowedUnderEach() {
    int names = EntityTerms.MAX_NAMES + 2;
    for (int name = 0; name < names; name++) {
      for (int i = 0; i <= SizeIndex.MAX_UNINDEXED; i++) {
        add(1000 * (name + 1) + i, "Wei Wang" + (char) ('a' + name), Map.of());
      }
    }
    corpus.publish();
    for (int name = 0; name < names; name++) {
      add(0, "Wei Wang" + (char) ('a' + name), Map.of("city", "c" + name));
      SnapshotReader reader = corpus.publish();
      for (int sought = 0; sought <= name; sought++) {
        for (int city : new int[] {0, name}) {
          SearchRequest search =
              new SearchRequest(
                  "Wei Wang" + (char) ('a' + sought), PERSON, Map.of("city", "c" + city), 1);
          assertThat(reader.search(search).join())
              .extracting(hit -> EntityIds.parse(hit.entity().id()))
              .containsExactly(entity(0));
        }
      }
    }
  }

  /** Entity 0 outgrows its profile, so its dates are counted both folded and singly. */
  @Test
  void narrowsByDaysMonthsAndYearsAsBruteForceDoesWhileDatesComeAndGo() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    Supplier<String> dates =
        () ->
            "%d-%02d-%02d"
                .formatted(1990 + random.nextInt(20), 1 + random.nextInt(3), 1 + random.nextInt(9))
                .substring(0, 4 + 3 * Math.min(2, random.nextInt(5)));
    for (int round = 0; round < 8; round++) {
      for (int i = 0; i < 800; i++) {
        int entity = round % 4 < 2 && i % 2 == 0 ? 0 : random.nextInt(200);
        Map<String, String> attrs = Map.of("appointed_on", dates.get(), "birth_date", dates.get());
        String id = "m" + random.nextInt(900);
        corpus.put(new Mention(id, null, PERSON, "Wei Wang", attrs, null), entity(entity));
      }
      SnapshotReader reader = corpus.publish();
      for (int i = 0; i < 30; i++) {
        String key = i % 2 == 0 ? "appointed_on" : "birth_date";
        String date = dates.get();
        Map<Long, List<Mention>> holders = corpus.entities();
        holders
            .values()
            .removeIf(all -> all.stream().noneMatch(it -> it.attrs().get(key).startsWith(date)));
        SearchRequest search =
            new SearchRequest("Wei Wang", PERSON, Map.of(key, date), SearchRequest.MAX_LIMIT);
        assertThat(reader.search(search).join())
            .as("%s %s", key, date)
            .extracting(hit -> EntityIds.parse(hit.entity().id()))
            .hasSize(Math.min(SearchRequest.MAX_LIMIT, holders.size()))
            .isSubsetOf(holders.keySet());
      }
    }
  }

  @Test
  void caseAccentsAndPunctuationDoNotCountInALongValueEither() {
    long term = AttributeTerms.of("purpose", "Cafés, Bars. ".repeat(45));
    assertThat(AttributeTerms.of("purpose", "CAFES - BARS ".repeat(45))).isEqualTo(term);
    assertThat(AttributeTerms.of("purpose", "cafes bars ".repeat(45))).isEqualTo(term);
    assertThat(AttributeTerms.of("purpose", "Cafés, Cars. ".repeat(45))).isNotEqualTo(term);
  }

  @Test
  void noEntityPassesForAValueThatItLacks() {
    add(
        1,
        "Acme",
        Map.of("tag", IntStream.range(0, 150).mapToObj(i -> "t" + i).collect(joining(";"))));
    corpus.publish();
    EntityProfile profile =
        new EntityProfile(
            corpus.workers.rows(corpus.workers.sharding().shardOf(entity(1))), entity(1));
    assertThat(profile.hasAll(AttributeTerms.required(Map.of("tag", "t7"), Set.of()))).isTrue();
    assertThat(
            IntStream.range(0, 500_000)
                .filter(
                    i ->
                        profile.hasAll(
                            AttributeTerms.required(Map.of("identifier", "" + i), Set.of()))))
        .isEmpty();
  }

  @Test
  void namesThatNoMentionHasAnyMoreHideNone() {
    for (int i = 0; i < 200; i++) {
      add(i, "Maria Okafor x" + i, Map.of());
    }
    corpus.publish();
    Map.copyOf(corpus.entityOf)
        .forEach(
            (id, entity) ->
                corpus.put(new Mention(id, null, PERSON, "Ann Lee", Map.of(), null), entity));
    add(1000, "Maria Okafro", Map.of());
    assertThat(ids(corpus.publish(), "Maria Okafor", PERSON, Map.of()))
        .containsExactly(entity(1000));
  }

  @Test
  void aWordInManyPartsFindsEveryTypoAndEachPlaceIsReadInOnePart() {
    try (ScriptedCorpus large = new ScriptedCorpus(4 * Sharding.SHARDS_PER_KEY_PART)) {
      Random random = new Random(1);
      List<String> names = new ArrayList<>(List.of("maria okafor", "siemens", "j okafor"));
      while (names.size() < 14_000) {
        StringBuilder name = new StringBuilder("maria ");
        random.ints(9, 'a', 'z' + 1).forEach(name::appendCodePoint);
        names.add(name.toString());
      }
      for (int i = 0; i < names.size(); i++) {
        large.put(new Mention("m" + i, null, PERSON, names.get(i), Map.of(), null), entity(i));
      }
      SnapshotReader reader = large.publish();

      for (int i = 0; i < 2; i++) {
        for (String typo : typos(names.get(i))) {
          assertThat(ids(reader, typo, PERSON, Map.of())).as(typo).contains(entity(i));
        }
      }
      assertThat(ids(reader, "john okafor", PERSON, Map.of())).contains(entity(2));
      assertThat(ids(reader, "okafor", PERSON, Map.of())).contains(entity(0), entity(2));
      List<NameIndexKey> parts = NameIndexKey.allParts("maria", large.workers.sharding());
      assertThat(NameIndexKey.rangesOfTypos("okafor"))
          .allMatch(range -> parts.stream().filter(part -> part.has(range)).count() == 1);
    }
  }

  @Test
  void aFullPageOfSimilarNamesLeavesTheWorseListsUnread() {
    for (int i = 0; i < 12; i++) {
      add(i, "Maria Okafor " + (char) ('a' + i), Map.of());
    }
    for (int i = 0; i < 300; i++) {
      add(100 + i, "Maria Okafor x" + i, Map.of());
    }
    SnapshotReader reader = corpus.publish();
    corpus.requests = 0;

    SearchPage page =
        reader.search(new SearchRequest("Maria Okafor", PERSON, Map.of(), 10, true), null).join();

    assertThat(page.results())
        .hasSize(10)
        .allMatch(it -> entities(0, 11).contains(EntityIds.parse(it.hit().entity().id())));
    assertThat(page.totalIsExact()).isFalse();
    int forOnePage = corpus.requests;
    assertThat(forOnePage).isLessThan(40);

    corpus.requests = 0;
    SearchRequest all =
        new SearchRequest("Maria Okafor", PERSON, Map.of("city", "Leeds"), 10, true);
    assertThat(reader.search(all, null).join().totalIsExact()).isTrue();
    assertThat(forOnePage)
        .as("beside a search that reads all lists")
        .isLessThan(corpus.requests / 7);
  }

  @Test
  void twoNamesWithOneKeyAreBothFound() {
    Map<Long, String> byKey = new HashMap<>();
    String name = null;
    String twin = null;
    for (int i = 0; twin == null; i++) {
      name = "Maria x" + i + " Okafor";
      twin =
          byKey.put(
              new NameIndexKey("okafor", 0, 1).key(0, SearchName.of(name, PERSON).key(PERSON)),
              name);
    }
    add(1, name, Map.of());
    add(2, twin, Map.of());
    assertThat(ids(corpus.publish(), "Maria Okafor", PERSON, Map.of())).hasSize(2);
  }

  private static List<Long> entities(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(ScriptedCorpus::entity).toList();
  }

  private void repeat(int times, int entity, String name) {
    for (int i = 0; i < times; i++) {
      add(entity, name, Map.of());
    }
  }

  private void add(int entity, String name, Map<String, String> attrs) {
    corpus.put(
        new Mention("m" + corpus.mentions.size(), null, PERSON, name, attrs, null), entity(entity));
  }

  private static List<Long> ids(
      SnapshotReader reader, String name, Mention.Type type, Map<String, String> attrs) {
    return reader.search(new SearchRequest(name, type, attrs, 10, true)).join().stream()
        .map(hit -> EntityIds.parse(hit.entity().id()))
        .toList();
  }
}
