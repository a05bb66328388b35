package coref.model.dates;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DateLayoutTest {
  private static final List<LocalDate> DAYS =
      IntStream.range(0, 400).mapToObj(i -> LocalDate.of(1935, 1, 7).plusDays(67L * i)).toList();

  private static List<String> written(Function<LocalDate, String> writing) {
    return DAYS.stream().map(writing).toList();
  }

  private static List<String> written(String pattern) {
    return written(DateTimeFormatter.ofPattern(pattern)::format);
  }

  /** Through its bytes, as a model has it. */
  private static List<String> read(List<String> values) {
    ByteWriter out = new ByteWriter();
    DateLayout.infer(values).writeTo(out);
    return values.stream().map(DateLayout.read(new ByteReader(out.toBytes()))::digits).toList();
  }

  private static List<String> daysSince(LocalDate epoch) {
    return written(day -> Long.toString(ChronoUnit.DAYS.between(epoch, day)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyMMdd",
        "ddMMyy",
        "MMddyy",
        "dMMyy",
        "MMddyyyy",
        "M/d/yyyy",
        "MM-dd-yy",
        "yy/MM/dd",
        "dd.MM.yy",
        "yyyy-MM-dd"
      })
  void aSourceShowsTheOrderThatOneDateCannot(String pattern) {
    assertThat(read(written(pattern))).isEqualTo(written("yyyyMMdd"));
  }

  @Test
  void eachSeparatorHasAnOrderOfItsOwn() {
    List<String> values = new ArrayList<>(written("MM/dd/yyyy"));
    values.addAll(written("dd.MM.yyyy"));
    DateLayout layout = DateLayout.infer(values);
    assertThat(List.of(layout.digits("04/09/1971"), layout.digits("09.04.1971")))
        .containsOnly("19710409");
    assertThat(layout.peculiarities()).containsExactly("mm/dd/yyyy");
  }

  @Test
  void aSpreadsheetsDaysAreReadAndDaysFromAnUnknownEpochAreNot() {
    assertThat(read(daysSince(LocalDate.of(1899, 12, 30)))).isEqualTo(written("yyyyMMdd"));
    assertThat(read(daysSince(LocalDate.of(1960, 1, 1)))).containsOnlyNulls();
  }

  @ParameterizedTest
  @CsvSource({"yyyy-01-01, yyyy", "yyyy-07-01, yyyy", "yyyy-MM-01, yyyyMM", "15/MM/yyyy, yyyyMM"})
  void paddingIsNoPartOfADate(String pattern, String known) {
    List<String> values = new ArrayList<>(written(pattern));
    values.addAll(written("yyyy-MM-dd"));
    assertThat(read(values).subList(0, DAYS.size()))
        .zipSatisfy(written(known), (read, truth) -> assertThat(truth).startsWith(read));
    assertThat(DateLayout.infer(values).digits("1971-04-09")).isEqualTo("19710409");
  }
}
