package coref.query.names;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WeightedNameTest {
  @ParameterizedTest
  @CsvSource({
    "Hamdi Zahreddine, Hamdi Zaher el Dine, Hamdi Yilmaz",
    "Kestrel Shipping Trading, Kestrel Holdings, Osprey Shipping Trading",
    "Northern Freight Carriers Ltd, NFC Ltd, NFD Ltd",
    "Borealis Metal Works, Bormetwork, Bormannwerk",
    "Youssef Hussein, Yusuf Husayn Karim, Joseph Hudson",
    "???, ???, !!!"
  })
  void anAliasScoresHigherThanAStranger(String name, String alias, String stranger) {
    assertThat(of(name).similarity(of(alias)))
        .isGreaterThan(Math.max(40, of(name).similarity(of(stranger))))
        .isEqualTo(of(alias).similarity(of(name)));
  }

  private static WeightedName of(String name) {
    return new WeightedName(
        SearchName.of(name, Mention.Type.COMPANY),
        word -> word.endsWith("ing") || word.endsWith("ings") ? 2 : 9);
  }
}
