package coref.query;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UnsupportedFiltersTest {
  @ParameterizedTest
  @CsvSource({
    "_status, sanctioned, not indexed",
    "'', Leeds, key is missing",
    "city!, Leeds, equal value",
    "birth_date>, 1970, equal value",
    "dob[gte], 1970, equal value",
    "dob.gte, 1970, equal value",
    "city[eq], Leeds, equal value",
    "birth_date, 1980..1970, swap",
    "birth_date, 1700..1980, 200 years",
    "filed, 1970-01..2000-01, 20 years",
    "birth_date, 1970-02-30..1980, range",
    "DOB, ..1980, range",
    "filing_date, >2019-01-01, range",
    "appointed_on, before 2019, range",
    "birth_date, 1970s, range",
    "birth_date, 1970-01-01 to 1980-12-31, range",
    "birth_date, 1970+, range",
    "birth_date, from 1970, range",
    "birth_date, gte:1970, range",
    "birth_date, ~1974, range",
    "birth_date, 1970-, range",
    "birth_date, -1970, range",
    "birth_date, to 1970, range",
    "birth_date, pre-1970, range",
    "birth_date, [1970 TO *], range",
    "birth_date, 1970 onwards, range",
    "birth_date, NOT 1970, range",
    "birth_date, !1970, range",
    "birth_date, ab 01.01.1970, range",
    "birth_date, 197*, range"
  })
  void aFilterThatCannotWorkIsRefusedWithItsReason(String key, String value, String reason) {
    assertThatThrownBy(() -> UnsupportedFilters.checkBeforeSearch(Map.of(key, value)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "date, 2020-02-03, filing_date",
    "name, Ingrid, field of a mention",
    "doc, d17, field of a mention",
    "type, Person, field of a mention",
    "birth_date, 1970-1980, range",
    "birth_date, 1970-80, range",
    "city, Leeds|York, alternatives",
    "city, Leeds OR York, alternatives",
    "city, !York, negations",
    "city, Lee?s, wildcards",
    "birth_date, yesterday, no date",
    "shares, 10..50, ranges",
    "salary, 40000-50000, ranges",
    "shares, 12 to 48, ranges",
    "age, 18-25, ranges",
    "age, 65+, ranges",
    "shares, >50, ranges",
    "city, Lee*, wildcards"
  })
  void aFilterThatMayBeLiteralIsRefusedOnlyIfItFindsNobody(
      String key, String value, String reason) {
    UnsupportedFilters.checkBeforeSearch(Map.of(key, value));
    assertThatThrownBy(() -> UnsupportedFilters.checkEmptyResult(Map.of(key, value)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "city, Leeds",
    "type, director",
    "birth_date, 1971; 1972",
    "birth_date, 19.04.1971",
    "birth_date, 1971-12",
    "birth_date, 9th April 1971",
    "birth_date, 9 de abril de 1971",
    "birth_date, 9 апреля 1971 г.",
    "birth_date, 1971年4月9日",
    "birth_date, 9.IV.1971",
    "birth_date, 1971-04-09T00:00:00+01:00",
    "birth_date, Fri Apr 09 00:00:00 GMT 1971",
    "birth_date, -23241600000",
    "birth_date, 1970..1980",
    "filed, 2019-01..2019-06-15",
    "city, Portland OR",
    "address, 1 Elm St Portland OR 97201",
    "filing_date, Q2 2019",
    "identifier, ***-**-6789",
    "share, 25%",
    "postcode, 40210-5000",
    "identifier, 40000-50000",
    "docket, 2019-4821",
    "email, Ann <a@x.org>"
  })
  void anOrdinaryFilterMayFindNobody(String key, String value) {
    assertThatCode(
            () -> {
              UnsupportedFilters.checkBeforeSearch(Map.of(key, value));
              UnsupportedFilters.checkEmptyResult(Map.of(key, value));
            })
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({">70, 70", "<70, 70", "70.., 70", "70+, 70", "!Leeds, Leeds", "Lee*, Lee"})
  void anOperatorIsRefusedUnlessAStoredValueHasIt(String sought, String bare) {
    Map<String, String> attrs = Map.of("band", sought);
    UnsupportedFilters.checkOperators(attrs, resultsWith(sought));
    assertThatThrownBy(() -> UnsupportedFilters.checkOperators(attrs, resultsWith(bare)))
        .isInstanceOf(BadInputException.class);
  }

  private static List<SearchPage.Result> resultsWith(String band) {
    return List.of(new SearchPage.Result(null, List.of(new SearchPage.Reason("band", band, 1))));
  }
}
