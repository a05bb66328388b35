package coref.query.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class AttributeTermsTest {
  @Test
  void aReferenceWithAYearInItIsNoDate() {
    long[] indexed = AttributeTerms.indexed(Map.of("mandate", "MD-2019-0042"));

    assertThat(indexed).contains(AttributeTerms.required(Map.of("mandate", "md 2019 0042")));
    assertThat(indexed).doesNotContain(AttributeTerms.required(Map.of("mandate", "MD-2019-0052")));
    assertThat(AttributeTerms.indexed(Map.of("mandate", "UK-2019")))
        .doesNotContain(AttributeTerms.required(Map.of("mandate", "FR-2019")));
  }

  @Test
  void aTimeOfDayLeavesADateOne() {
    assertThat(AttributeTerms.indexed(Map.of("birth_date", "19/04/1971")))
        .contains(AttributeTerms.required(Map.of("birth_date", "1971-04-19T12:34:56Z")))
        .contains(AttributeTerms.required(Map.of("DOB", "19710419103000")));
    assertThat(AttributeTerms.indexed(Map.of("filing_date", "1971-04-19")))
        .contains(AttributeTerms.required(Map.of("filingDate", "19 April 1971")));
  }
}
