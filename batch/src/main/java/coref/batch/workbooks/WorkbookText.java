package coref.batch.workbooks;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Year;
import java.time.YearMonth;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;

/** A workbook's cells as text. Only its format tells a date, or a code's zeros, from a number. */
public final class WorkbookText {
  /** Excel keeps so many digits. */
  private static final MathContext DIGITS = new MathContext(15);

  /** Quoted text, escaped characters, colours and locales. */
  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*+\"|[\\\\_*].|\\[[^]\\[]*+]");

  private static final String TEXT = "((?:\"[^\"]*+\"|\\\\.|[ -])*+)";
  private static final Pattern CODE_WITH_LITERALS =
      Pattern.compile(TEXT + "(?:[#0]++|General)" + TEXT);
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");
  private static final Pattern ERROR = Pattern.compile("#(N/A|NAME\\?|DIV/0!|[A-Z]+!)");

  private static final int LAST_SERIAL = 2_958_465;
  private static final int SECONDS_A_DAY = 86_400;

  private final boolean from1904;
  private final Map<String, String> codes = new HashMap<>();

  public WorkbookText(boolean from1904) {
    this.from1904 = from1904;
  }

  /** Of a formula, its last result. An error such as #N/A is empty. */
  public String of(Cell cell) {
    if (cell.getType() == CellType.ERROR) {
      return "";
    }
    if (!(cell.getValue() instanceof BigDecimal number)) {
      return cell.getType() == CellType.FORMULA && ERROR.matcher(cell.getText()).matches()
          ? ""
          : unescaped(cell.getText());
    }
    String code =
        codes.computeIfAbsent(
            Objects.requireNonNullElse(cell.getDataFormatString(), ""),
            format -> LITERALS.matcher(format).replaceAll(""));
    if (isDate(cell.getDataFormatId(), code) && Math.abs(number.doubleValue()) <= LAST_SERIAL) {
      return date(number.doubleValue(), code.toLowerCase(Locale.ROOT));
    }
    BigDecimal shown = number.round(DIGITS).stripTrailingZeros();
    // A longer number has lost digits, and its exponent lets the model see that.
    if (isRounded(cell)) {
      return shown.toString();
    }
    String text = shown.toPlainString();
    boolean padded = code.startsWith("00") && code.matches("[0 -]+") && text.matches("\\d+");
    int zeros = padded ? code.replaceAll("[ -]", "").length() - text.length() : 0;
    return withLiterals("0".repeat(Math.max(0, zeros)) + text, cell.getDataFormatString());
  }

  public static boolean isRounded(Cell cell) {
    return cell.getValue() instanceof BigDecimal number
        && number.signum() != 0
        && Math.abs((long) number.precision() - number.scale()) > DIGITS.getPrecision();
  }

  /** The letters of a code may be in its format, as in "SC"000000. */
  private static String withLiterals(String digits, String format) {
    Matcher parts = CODE_WITH_LITERALS.matcher(Objects.requireNonNullElse(format, ""));
    return parts.matches() && digits.matches("\\d+")
        ? (parts.group(1) + digits + parts.group(2)).replaceAll("[\"\\\\]", "")
        : digits;
  }

  /** XML cannot hold control characters, so a workbook has _x000D_ for a carriage return. */
  private static String unescaped(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(found.group(1), 16))));
  }

  /** The built-in formats of dates have these ids, the later ones in East Asia. */
  private static boolean isDate(Integer id, String code) {
    boolean builtIn =
        id != null
            && ((id >= 14 && id <= 17)
                || id == 22
                || (id >= 27 && id <= 31)
                || id == 36
                || (id >= 50 && id <= 58));
    return builtIn || code.chars().anyMatch(c -> "yYdD".indexOf(c) >= 0);
  }

  /**
   * Without a day or a month that the format hides: Excel makes up a day for a typed "Apr 1971".
   */
  private String date(double serial, String code) {
    // Excel counts 29 February 1900, which never was. Other writers count back from March.
    LocalDate zero =
        from1904
            ? LocalDate.of(1904, 1, 1)
            : LocalDate.of(1899, 12, serial >= 1 && serial < 60 ? 31 : 30);
    LocalDateTime time = zero.atStartOfDay().plusSeconds(Math.round(serial * SECONDS_A_DAY));
    if (code.contains("y") && !code.contains("d")) {
      return (code.contains("m") ? YearMonth.from(time) : Year.from(time)).toString();
    }
    return time.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? time.toLocalDate().toString()
        : time.toString();
  }
}
