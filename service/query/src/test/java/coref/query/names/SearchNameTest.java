package coref.query.names;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.Hashes;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.mentions.Mention;
import coref.model.text.WordList;
import coref.query.index.AttributeTerms;
import coref.store.snapshot.FormatVersions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SearchNameTest {
  @Test
  void aLetterThatIsNewerThanTheJvmIsALetter() {
    assertThat(words("r" + Character.toString(0xA7C1) + "ka")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "O`Brien|O'Brien",
        "D´Angelo|D'Angelo",
        "O‘tkir|O'tkir",
        "Schnei\u00adder|Schneider",
        "مُحَمَّد أحمد|محمد احمد",
        "דָּוִד|דוד",
        "Ἑλένη|ΕΛΕΝΗ",
        "Серге\u0301й Алексе\u0301ев|Sergey Alekseyev",
        "王 小明|王小明",
        "小明，王|Wang Xiaoming",
        "王 小 明|Xiaoming Wang",
        "حسن\u200cزاده|حسن زاده"
      })
  void marksAndPunctuationDoNotCount(String one, String other) {
    assertThat(words(one)).containsExactlyInAnyOrderElementsOf(words(other));
  }

  @ParameterizedTest
  @CsvSource({
    "Vuzitopu Hekahi, T. Jozidibe, false",
    "Peter Dobson, Badri Tapsun, false",
    "Kasimo, Gozuma, false",
    "Bega Tosi, Pikadusa, false",
    "Mohammed Gaddafi, Muhammad Qadhafi, true",
    "Yevgeniy Shcherbakov, Evgeny Scherbakoff, true",
    "Youssef Hussein, Yusuf Husayn, true",
    "Usamah Djamal, Osama Jamaal, true"
  })
  void namesThatShareOnlyTheKindsOfTheirConsonantsAreNotAlike(
      String one, String other, boolean alike) {
    SearchName mine = SearchName.of(one, Mention.Type.PERSON);
    SearchName theirs = SearchName.of(other, Mention.Type.PERSON);
    assertThat(mine.score(theirs, Mention.Type.PERSON) > SearchName.NO_MATCH).isEqualTo(alike);
    assertThat(theirs.score(mine, Mention.Type.PERSON) > SearchName.NO_MATCH).isEqualTo(alike);
  }

  @ParameterizedTest
  @CsvSource({
    "Acme Pty Ltd, Acme Proprietary Limited, Acme Pte Ltd",
    "Acme Pte Ltd, Acme Private Limited, Acme Ltd",
    "AB Acme, Aktiebolaget Acme, AG Acme"
  })
  void aLegalFormEqualsOnlyItsOwnAbbreviation(String name, String same, String other) {
    assertThat(SearchName.of(name, Mention.Type.COMPANY).words())
        .isEqualTo(SearchName.of(same, Mention.Type.COMPANY).words())
        .isNotEqualTo(SearchName.of(other, Mention.Type.COMPANY).words());
  }

  @Test
  void aValueKeepsItsOrder() {
    assertThat(new AttributeValue("city", "北京 市").mainForm()).isEqualTo("beijingshi北京市");
  }

  /**
   * Stored counts are taken back under the words that they were added under. If this fails, as it
   * may with another ICU, the directories of existing snapshots no longer match their mentions: the
   * new fingerprint makes a service rebuild them.
   */
  @Test
  void theWordsOfATextNeverChange() {
    long hash = Hashes.of(String.join(" ", words("Großłęka Ельцин 邓晓兰 重庆市长安区 محمد")));
    hash = Hashes.of(hash, Hashes.of(words("O`Brien مُحَمَّد Ἑλένη").toString()));
    for (int c = 0; c < 0x32400; c += 13) {
      hash = Hashes.of(hash, Hashes.of(String.join(" ", words("a" + Character.toString(c)))));
    }
    assertThat(hash).isEqualTo(FormatVersions.CURRENT.words());
  }

  /**
   * Searches go on in the old index while only the model is upgraded. So if the index comes to read
   * keys, values or names otherwise, raise {@code FormatVersions.DIRECTORY} before you put the new
   * hash here.
   */
  @Test
  void whatTheIndexTakesFromTheModelsFeaturesNeverChanges() {
    Set<String> keys = new TreeSet<>(AttributeKeys.wellKnown().keySet());
    WordList.lines("identifier-keys.txt").forEach(keys::addAll);
    keys.addAll(List.of("Share-Class", "appointment_date", "mandate", "VAT No"));
    String values =
        "1971-04-09; 09/04/1971; 4/19/71; 19710409; April 1971; 1971-04-09T23:00:00Z; 1900-01-01;"
            + " +44 (0)20 7946 0958; Ann.Lee@Example.org; 12a N. High St., Flat 3; 00123-4; n/a";
    Stream<Map<String, String>> attributes =
        Stream.concat(
            keys.stream().map(key -> Map.of(key, values)),
            listed("abbreviations", "months")
                .map(
                    word ->
                        new TreeMap<>(
                            Map.of("address", "1 " + word + " x", "dob", "9 " + word + " 1971"))));
    long terms =
        attributes
            .flatMapToLong(attrs -> LongStream.of(AttributeTerms.indexed(attrs)))
            .reduce(0, Hashes::of);
    long hash =
        listed("legal-forms", "particles", "post-nominals", "generations", "numerals", "titles")
            .flatMap(word -> Stream.of("Ann Lee " + word, word + " Ann Lee"))
            .flatMap(
                name -> Stream.of(Mention.Type.values()).map(type -> SearchName.of(name, type)))
            .mapToLong(name -> Hashes.of(name.words().toString()))
            .reduce(terms, Hashes::of);
    assertThat(hash).isEqualTo(-477016330984160960L);
  }

  private static Stream<String> listed(String... lists) {
    return Stream.of(lists)
        .flatMap(list -> WordList.lines(list + ".txt").stream())
        .flatMap(List::stream);
  }

  private static List<String> words(String name) {
    return SearchName.of(name, Mention.Type.PERSON).words();
  }
}
