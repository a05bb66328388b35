package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import coref.model.text.WordList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchableNamesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2-4 Elm Road",
        "1-10 Oak Court",
        "Unit 12/5",
        "Web 2.0 Labs",
        "Fund I/II",
        "Fund (I/II)",
        "I-II Fund",
        "fund i/ii"
      })
  void twoNumbersStayApart(String name) {
    assertThat(NameWords.readings(name, Mention.Type.COMPANY, 10))
        .isEqualTo(NameWords.readings(name.replaceAll("[-/.]", " "), Mention.Type.COMPANY, 10));
  }

  @ParameterizedTest
  @CsvSource({
    "COMPANY, 3 M Company, 3M Company",
    "COMPANY, B 2 B Media Ltd, B2B Media Ltd",
    "COMPANY, 重慶長安, Chong Qing Chang An",
    "PERSON, 王长江, Changjiang Wang"
  })
  void oneReadingIsThatOfTheOtherSpelling(Mention.Type type, String name, String other) {
    assertThat(NameWords.readings(name, type, 10)).containsAll(NameWords.readings(other, type, 10));
  }

  @Test
  void aListedWordIsSimplifiedAndHasASyllableForEachCharacter() {
    for (List<String> line : WordList.lines("character-readings.txt")) {
      assertThat(line).hasSize(1 + line.get(0).length());
      assertThat(SyllabicNames.simplified(line.get(0))).isEqualTo(line.get(0));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "alias, 3",
    "alias_1, 3",
    "Alias 12, 3",
    "aliases.0, 3",
    "aka_name_2, 3",
    "alias_1_name, 3",
    "alt_names, 3",
    "PreviousName_1.CompanyName, 0",
    "alias_1_type, 0",
    "alias_count, 0",
    "other, 0",
    "birth, 0",
    "PreviousName_1.CONDATE, 0"
  })
  void aKeyOfOtherNamesMayBeNumbered(String key, int names) {
    Map<String, String> attrs = Map.of(key, "Ivo Kranzler | Boris Quarrington");
    assertThat(
            DeclaredNames.written(
                new Mention("a", null, Mention.Type.PERSON, "Al Bo", attrs, null)))
        .isEqualTo(List.of("Ivo Kranzler", "Boris Quarrington", attrs.get(key)).subList(0, names));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Anke Jansen                  | de Vries        | Anke de Vries; de Vries
          Anke Jansen                  | Anke de Vries   | Anke de Vries
          Liz Smith                    | Elizabeth Jones | Liz Elizabeth Jones; Elizabeth Jones
          Maria van der Berg           | Thistle         | Maria Thistle
          van der Berg, Maria          | Thistle         | Thistle, Maria
          Della Smith                  | Jones           | Della Jones
          Mrs Della Quint              | Ford            | Mrs Della Ford
          Ruth Pell Varnley            | Pell            | Ruth Pell
          Elke Smit née van Dijk       |                 | Elke Smit; Elke van Dijk; van Dijk
          Edith (née Pellowe) Varnham  |                 | Edith Varnham; Edith Pellowe
          Varnham (née Pellowe), Edith |                 | Varnham, Edith; Pellowe, Edith
          """)
  void aMaidenNameTakesTheGivenNames(String name, String maiden, String expected) {
    Map<String, String> attrs = maiden == null ? Map.of() : Map.of("maiden_name", maiden);
    assertThat(
            DeclaredNames.written(new Mention("a", null, Mention.Type.PERSON, name, attrs, null)))
        .containsExactly(expected.split("; ", 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COMPANY | Velmora Shipping, Quintal     | Velmora Shipping; Quintal
          COMPANY | Velmora, Inc., Quintal, L.L.C. | Velmora, Inc.; Quintal, L.L.C.
          COMPANY | Velmora / Quintal Harbour     | Velmora; Quintal Harbour
          COMPANY | Velmora, Inc.                 |
          PERSON  | Ivo Kranzler, Boris Quill     | Ivo Kranzler; Boris Quill
          PERSON  | Lefty, Tiny, Doc Quill        | Lefty; Tiny; Doc Quill
          PERSON  | Kranzler, Ivo Boris, Jr.      |
          """)
  void anAliasIsIndexedWholeAndByItsCommas(Mention.Type type, String alias, String items) {
    assertThat(
            DeclaredNames.written(
                new Mention("a", null, type, "Al Bo", Map.of("alias", alias), null)))
        .containsExactly((items == null ? alias : alias + "; " + items).split("; ", 0));
  }

  @Test
  void aNameIsAlsoIndexedWithoutItsThirdParty() {
    assertThat(
            DeclaredNames.written(
                new Mention("a", null, Mention.Type.PERSON, "Al Bo c/o Rose Vale", Map.of(), null)))
        .containsExactly("Al Bo");
  }
}
