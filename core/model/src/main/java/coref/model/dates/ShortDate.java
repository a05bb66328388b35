package coref.model.dates;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;

/** The ways to write a date as a number of up to six digits. One value seldom shows which it is. */
public enum ShortDate {
  YYYY,
  YYYYMM,
  MMYYYY,
  YYMMDD,
  DDMMYY,
  MMDDYY,
  /** The number of days since the end of 1899. */
  SPREADSHEET;

  private static final LocalDate SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30);

  /** A lower serial number may be a year, and a higher one is after 2036. */
  private static final int MIN_SERIAL = 2100;

  private static final int MAX_SERIAL = 50_000;

  /** As {@link DateParser#digits}; null if the number is no date in this layout. */
  public String read(String number) {
    if (this == YYYY) {
      return number.length() == 4 && DateParser.isYear(number) ? number : null;
    }
    if (this == SPREADSHEET) {
      int days = Integer.parseInt(number);
      return days < MIN_SERIAL || days > MAX_SERIAL || number.charAt(0) == '0'
          ? null
          : SPREADSHEET_EPOCH.plusDays(days).format(DateTimeFormatter.BASIC_ISO_DATE);
    }
    if (number.length() < 5) {
      return null;
    }
    // A column of numbers drops a leading zero.
    String six = number.length() == 5 ? "0" + number : number;
    String first = six.substring(0, 2);
    String second = six.substring(2, 4);
    String third = six.substring(4);
    String date =
        switch (this) {
          case MMYYYY -> second + third + first;
          case YYMMDD -> DateParser.withCentury(first) + second + third;
          case DDMMYY -> DateParser.withCentury(third) + second + first;
          case MMDDYY -> DateParser.withCentury(third) + first + second;
          default -> six;
        };
    return DateParser.isPossible(date) ? date : null;
  }

  public boolean hasWholeYear() {
    return ordinal() <= MMYYYY.ordinal();
  }
}
