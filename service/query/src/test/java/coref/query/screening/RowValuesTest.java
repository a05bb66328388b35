package coref.query.screening;

import static org.assertj.core.api.Assertions.assertThat;

import coref.query.index.AttributeTerms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowValuesTest {
  @ParameterizedTest
  @CsvSource({
    "IMO 9187629, 9187629, true",
    "9187629, IMO 9187629, true",
    "No. 9187629, IMO9187629, true",
    "AB 9187629, CD 9187629, false"
  })
  void anIdentifierIsSoughtWithAndWithoutItsLabel(String stored, String sought, boolean found) {
    long[] terms =
        RowValues.identifying(Map.of("identifier", List.of(sought)), Set.of(), 1).get(0).terms();
    LongArrayList indexed =
        LongArrayList.wrap(AttributeTerms.indexed(Map.of("identifier", stored)));
    assertThat(LongStream.of(terms).anyMatch(indexed::contains)).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource({
    "passport_2, passport_2, true",
    "passport_2, passport, true",
    "passport, Passport No 1, true",
    "identifier_12, tax_id, true",
    "passport, cedula, true",
    "passport, invoice, false",
    "tax_2019, tax_2019, false",
    "company_2, company_2, false"
  })
  void anIdentifierIsSoughtUnderNumberedAndLearnedKeys(
      String stored, String sought, boolean found) {
    LongArrayList indexed = LongArrayList.wrap(AttributeTerms.indexed(Map.of(stored, "9187629")));
    assertThat(
            RowValues.identifying(Map.of(sought, List.of("9187629")), Set.of("cedula"), 1).stream()
                .flatMapToLong(value -> LongStream.of(value.terms()))
                .anyMatch(indexed::contains))
        .isEqualTo(found);
  }

  @Test
  void aLongListOfAddressesDoesNotDisplaceARowsPhoneNumber() {
    List<String> addresses = IntStream.range(1, 200).mapToObj(i -> i + " Mill St").toList();
    Map<String, List<String>> row =
        new TreeMap<>(Map.of("address", addresses, "phone", List.of("496 0123, 496 0124")));
    assertThat(RowValues.identifying(row, Set.of(), 64))
        .extracting(value -> Map.of(value.key(), value.text()))
        .contains(Map.of("phone", "496 0123"), Map.of("phone", "496 0124"));
  }
}
