package coref.model.features;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchableNamesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"2-4 Elm Road", "1-10 Oak Court", "Unit 12/5", "Web 2.0 Labs", "Fund I/II"})
  void twoNumbersStayApart(String name) {
    assertThat(NameWords.readings(name, Mention.Type.COMPANY, 10))
        .isEqualTo(NameWords.readings(name.replaceAll("[-/.]", " "), Mention.Type.COMPANY, 10));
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
}
