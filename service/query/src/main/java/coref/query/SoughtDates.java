package coref.query;

import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.text.DateRange;
import coref.query.index.AttributeTerms;
import coref.query.postings.TermFilter.Condition;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A filter such as {@code birth_date=1970..1980-06}. The index has the year, the month and the day
 * of each date, so a range is any one of the fewest such periods that make it up, and needs nothing
 * stored. See journal/ranges-of-dates.md.
 *
 * @param first a year, a month or a day, in ISO's order. So is {@code last}
 */
record SoughtDates(String key, String first, String last) {
  /** Each period is a few terms, and they are all sent for every entity that is checked. */
  private static final int MAX_YEARS = 200;

  /** Under a key that suggests no date, a bare year is a mere number, so months are sought. */
  private static final int MAX_YEARS_BY_MONTH = 20;

  private static final int YEAR = "yyyy".length();
  private static final int MONTH = "yyyy-mm".length();
  private static final Pattern RANGE = Pattern.compile("\\s*([\\d-]+)\\s*\\.\\.\\s*([\\d-]+)\\s*");

  /** Empty unless the value is a range of dates under this key. */
  static Optional<SoughtDates> of(String key, String value) {
    Matcher range = RANGE.matcher(value);
    if (!range.matches()) {
      return Optional.empty();
    }
    SoughtDates sought =
        new SoughtDates(key, DateRange.isoDate(range.group(1)), DateRange.isoDate(range.group(2)));
    return Optional.of(sought).filter(SoughtDates::isOfDates);
  }

  private boolean isOfDates() {
    if (first == null || last == null) {
      return false;
    }
    String identity = AttributeKeys.identity(key);
    return keySuggestsDates()
        || (Math.min(first.length(), last.length()) > YEAR
            && !AttributeKeys.isWellKnown(identity)
            && !AttributeKeys.namesAnyIdentifier(identity));
  }

  private boolean keySuggestsDates() {
    return AttributeValue.isDateKey(AttributeKeys.identity(key));
  }

  /** Why it cannot be sought, or null. */
  String flaw() {
    int years = keySuggestsDates() ? MAX_YEARS : MAX_YEARS_BY_MONTH;
    if (!startOf(first).isBefore(end())) {
      return "the range ends before it begins; swap its ends";
    }
    return end().isAfter(startOf(first).plusYears(years + 1))
        ? "under this key, a range can span " + years + " years; choose a shorter one"
        : null;
  }

  /** Met by a stored date that lies wholly within the range. Its counts mean nothing. */
  Condition condition(Set<String> dateLayouts) {
    List<Condition> any = new ArrayList<>();
    for (String period : periods()) {
      any.addAll(AttributeTerms.required(Map.of(key, period), dateLayouts).conditions());
    }
    return new Condition(
        any.stream().flatMapToLong(it -> Arrays.stream(it.terms())).toArray(),
        any.stream().flatMap(it -> Arrays.stream(it.exceptions())).toArray(long[][]::new),
        /* overlapping= */ true);
  }

  List<String> periods() {
    List<String> periods = new ArrayList<>();
    boolean byYear = keySuggestsDates();
    LocalDate end = end();
    for (LocalDate at = startOf(first); at.isBefore(end); ) {
      String period = at.toString();
      if (byYear && at.getDayOfYear() == 1 && !at.plusYears(1).isAfter(end)) {
        period = period.substring(0, YEAR);
      } else if (at.getDayOfMonth() == 1 && !at.plusMonths(1).isAfter(end)) {
        period = period.substring(0, MONTH);
      }
      periods.add(period);
      at = at.plus(lengthOf(period));
    }
    return periods;
  }

  /** The day after its last. */
  private LocalDate end() {
    return startOf(last).plus(lengthOf(last));
  }

  private static LocalDate startOf(String period) {
    return LocalDate.parse(period + "yyyy-01-01".substring(period.length()));
  }

  private static Period lengthOf(String period) {
    return period.length() == YEAR
        ? Period.ofYears(1)
        : period.length() == MONTH ? Period.ofMonths(1) : Period.ofDays(1);
  }
}
