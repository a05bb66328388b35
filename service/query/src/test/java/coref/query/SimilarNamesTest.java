package coref.query;

import static coref.model.mentions.Mention.Type.PERSON;
import static coref.query.ScriptedCorpus.entity;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import coref.query.index.NamePostingList;
import coref.query.names.SearchName;
import coref.query.shard.SimilarNamesQuery.NameMatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The name index against brute force. A register's names have few given names and surnames, so the
 * commonest are too common to be read whole, and thousands differ in their middle name only.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class SimilarNamesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int REGISTER = 20_000;
  private static final int NAMESAKES = 5000;
  private static final int LISTED = 120;

  /** A name that scores more is always found, if both have two words. */
  private static final int PROMISED = 72;

  private static final List<String> SYLLABLES =
      List.of(
          "ba da ga ka la ma na ra sa ta va za sha zhu khe chi tso yu ya shchu dzhi vi lo ru nov rin"
              .split(" ", -1));

  /** English spellings, and how German, French, Polish, Dutch, Spanish and Turkish write them. */
  private static final List<String> ROMANIZATIONS =
      List.of(
          "shch:schtsch dzh:dsch zh:sch sh:sch kh:ch ch:tsch ts:z y:j v:w z:s",
          "shch:chtch dzh:dj zh:j sh:ch kh:kh ch:tch y:i u:ou",
          "shch:szcz zh:ż sh:sz kh:ch ch:cz ts:c y:j v:w",
          "shch:sjtsj zh:zj sh:sj kh:ch ch:tsj y:j u:oe",
          "kh:j",
          "shch:şç dzh:c zh:j sh:ş kh:h ch:ç");

  private final Random random = new Random(SEED);
  private final ScriptedCorpus corpus = new ScriptedCorpus(16);
  private final List<SearchName> stored = new ArrayList<>();
  private final List<List<String>> listed = new ArrayList<>();
  private String commonest;
  private SnapshotReader reader;

  @BeforeAll
  void load() {
    System.out.println("seed " + SEED);
    List<String> words = new ArrayList<>();
    while (words.size() < 3000) {
      words.add(word());
    }
    for (int i = 0; i < REGISTER + LISTED; i++) {
      List<String> name = new ArrayList<>();
      for (int length = 2 + random.nextInt(3); name.size() < length; ) {
        String word = words.get((int) Math.pow(words.size(), random.nextDouble()) - 1);
        name.add(name.contains(word) ? word() : word);
      }
      add(i < LISTED ? "list" : "register", name);
    }
    for (int i = 0; i < NAMESAKES; i++) {
      add(i % 500 == 0 ? "list" : "register", List.of(words.get(0), word() + "n", words.get(1)));
    }
    commonest = words.get(0);
    reader = corpus.publish();
  }

  @AfterAll
  void close() {
    corpus.close();
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    random
        .ints(3 + random.nextInt(2), 0, SYLLABLES.size())
        .forEach(syllable -> word.append(SYLLABLES.get(syllable)));
    return word.toString();
  }

  private void add(String source, List<String> words) {
    String name = String.join(" ", words);
    corpus.put(
        new Mention(source + ":" + stored.size(), null, PERSON, name, Map.of(), null),
        entity(stored.size()));
    stored.add(SearchName.of(name, PERSON));
    if (source.equals("list")) {
      listed.add(words);
    }
  }

  @Test
  void findsEveryNameThatBruteForceDoesAndEachListedPartysVariants() {
    for (List<String> party : listed) {
      for (String variant : variantsOf(party)) {
        SimilarNames found = similarTo(variant);
        // The commonest word alone has more rows than a question may read.
        assertThat(found.complete() || variant.endsWith(". " + commonest)).as(variant).isTrue();
        Set<Long> lists = found.matches().stream().map(NameMatch::list).collect(Collectors.toSet());
        assertThat(lists.contains(listOf(SearchName.of(String.join(" ", party), PERSON))))
            .as("%s finds %s", variant, party)
            .isTrue();
        if (found.complete() && random.nextInt(4) == 0) {
          SearchName sought = SearchName.of(variant, PERSON);
          int promised = sought.majorWords().size() > 1 ? PROMISED : SearchName.NEAR - 1;
          assertThat(stored.stream().filter(it -> !lists.contains(listOf(it))))
              .filteredOn(it -> sought.score(it, PERSON, /* inOrder= */ false) > promised)
              .map(SearchName::words)
              .as("missed by %s", variant)
              .isEmpty();
        }
      }
    }
  }

  private List<String> variantsOf(List<String> party) {
    String rules = ROMANIZATIONS.get(random.nextInt(ROMANIZATIONS.size()));
    UnaryOperator<String> respell = word -> respelled(word, rules);
    List<String> shorter = new ArrayList<>(party);
    if (party.size() > 2) {
      shorter.remove(random.nextInt(party.size()));
    }
    List<String> longer = new ArrayList<>(party);
    longer.add(word());
    String last = party.get(party.size() - 1);
    return List.of(
        changed(party, party.size(), respell),
        changed(shorter, shorter.size(), respell),
        changed(longer, longer.size(), respell),
        changed(party, 2, this::withTypo),
        changed(shorter, 1, this::withTypo),
        party.get(1).charAt(0) + ". " + party.get(0),
        party.get(0).charAt(0) + ". " + last);
  }

  /** In any order, with so many of its words changed. */
  private String changed(List<String> name, int words, UnaryOperator<String> change) {
    List<String> all = new ArrayList<>(name);
    Collections.shuffle(all, random);
    all.subList(0, words).replaceAll(change);
    Collections.shuffle(all, random);
    return String.join(" ", all);
  }

  private static String respelled(String word, String rules) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < word.length(); ) {
      String[] rule = {word.substring(at, at + 1), word.substring(at, at + 1)};
      for (String each : rules.split(" ", -1)) {
        if (word.startsWith(each.substring(0, each.indexOf(':')), at)) {
          rule = each.split(":", -1);
          break;
        }
      }
      text.append(rule[1]);
      at += rule[0].length();
    }
    return text.toString();
  }

  private String withTypo(String word) {
    int at = random.nextInt(word.length() - 1);
    char letter = (char) ('a' + random.nextInt(26));
    String rest = word.substring(at);
    return word.substring(0, at)
        + List.of(
                letter + rest,
                letter + rest.substring(1),
                rest.substring(1),
                "" + rest.charAt(1) + rest.charAt(0) + rest.substring(2))
            .get(random.nextInt(4));
  }

  private SimilarNames similarTo(String name) {
    return SimilarNames.ask(
            reader.shards(), SimilarNames.questions(reader.shards(), name, Set.of(PERSON), true, 0))
        .join();
  }

  private static long listOf(SearchName name) {
    return NamePostingList.keyOf(name, PERSON);
  }

  @Test
  void aSearchThatCannotCompareAllNamesakesSaysSo() {
    List<String> namesake = listed.get(LISTED);
    String name = namesake.get(0) + " " + namesake.get(2);
    SimilarNames found =
        SimilarNames.ask(
                reader.shards(),
                SimilarNames.questions(reader.shards(), name, Set.of(PERSON), false, 0))
            .join();
    assertThat(found.complete()).isFalse();
    SearchRequest narrowed = new SearchRequest(name, PERSON, Map.of("city", "Leeds"), 10, true);
    assertThat(reader.search(narrowed, null).join().totalIsExact()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "Sergej Lawrow, 'LAVROV, Sergey Viktorovich'",
    "Serguéi Lavrov, 'LAVROV, Sergei Viktorovich'",
    "Ramsan Kadyrow, 'KADYROV, Ramzan Akhmatovich'",
    "Alexandre Loukachenko, 'LUKASHENKA, Alyaksandr Hryhoryavich'",
    "Vitalij Gennadjevitj Saveljev, 'SAVELYEV, Vitaly Gennadyevich'",
    "Siergiej Szojgu, 'SHOIGU, Sergei Kuzhugetovich'",
    "Mijaíl Jodorkovski, 'KHODORKOVSKY, Mikhail Borisovich'",
    "Jevgeni Prigozjin, 'PRIGOZHIN, Yevgeniy Viktorovich'",
    "Nikita Chruschtschow, 'KHRUSHCHEV, Nikita Sergeyevich'",
    "Beşşar Esad, 'AL-ASSAD, Bashar'",
    "Osman Hüseyin, 'HUSAYN, Uthman Ali'",
    "Oualid Djamel, 'JAMAL, Walid Ahmad'",
    "Yamal Jaled, 'KHALID, Jamal Hasan'",
    "Abdelrahman Kadouli, 'AL-QADULI, Abd al-Rahman Mustafa'",
    "Kinstantin Kudiyavtsev, 'KUDRYAVTSEV, Konstantin'",
    "Afli Wqanus, 'WANUS, Ali'",
    "W. Wysozky, 'VYSOTSKY, Vladimir Yurievich'",
    "Władimir Wysocki, 'VYSOTSKIY, Vladimir Yurievich'",
    "Lew Trocki, 'TROTSKY, Lev'",
    "Anna Lewicka, 'LEVITSKAYA, Anna'",
    "Lev Trotsky, 'TROCKI, Lew'",
    "Leonid Sluzki, 'SŁUCKI, Leonid'",
    "Aslan Maschadow, 'MASKHADOV, Aslan Aliyevich'",
    "Aslan Mashadov, 'MASKHADOV, Aslan Aliyevich'",
    "Aschat Ischakow, 'ISKHAKOV, Askhat'",
    "Mithat Fathullin, 'FATKHULLIN, Mitkhat'",
    "Vlagyimir Medvegyev, 'MEDVEDEV, Vladimir Olegovich'",
    "Gyenyisz Zsirkov, 'ZHIRKOV, Denis'",
    "V. Gorgyejev, 'GORDEYEV, Vadim Petrovich'",
    "Zahar Cuznețov, 'KUZNETSOV, Zakhar Pavlovich'",
    "Iacov Ţoi, 'TSOY, Yakov Borisovich'",
    "A. Żarow, 'ZHAROV, Aleksandr'",
    "B. Żukowski, 'ZHUKOVSKIY, Boris Lvovich'",
    "I. Šuvalov, 'SHUVALOV, Igor Ivanovich'",
    "S. Choïgou, 'SHOYGU, Sergey'",
    "W. Kaganski, 'KAGANSKIY, Vladimir Yakovlevich'",
    "W. Resnik, 'REZNIK, Vladislav Matusovich'",
    "Loukachenko, 'LUKASHENKO, Aleksandr'",
    "حسن قاسم, 'QASIM, Hasan Ali'",
    "M. A. Okafor, 'OKAFOR, Maria Ada'"
  })
  void findsAListedNameAsOtherPapersWriteIt(String written, String filed) {
    try (ScriptedCorpus small = new ScriptedCorpus(8)) {
      small.put(new Mention("m", null, PERSON, filed, Map.of(), null), entity(1));
      assertThat(small.publish().search(new SearchRequest(written, PERSON, Map.of(), 5)).join())
          .hasSize(1);
    }
  }
}
