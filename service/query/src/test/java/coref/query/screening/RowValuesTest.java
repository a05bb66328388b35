package coref.query.screening;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RowValuesTest {
  @Test
  void aLongListOfAddressesDoesNotDisplaceARowsPhoneNumber() {
    List<String> addresses = IntStream.range(1, 200).mapToObj(i -> i + " Mill St").toList();
    Map<String, List<String>> row =
        new TreeMap<>(Map.of("address", addresses, "phone", List.of("496 0123, 496 0124")));
    assertThat(RowValues.identifying(row, 64))
        .extracting(value -> Map.of(value.key(), value.text()))
        .contains(Map.of("phone", "496 0123"), Map.of("phone", "496 0124"));
  }
}
