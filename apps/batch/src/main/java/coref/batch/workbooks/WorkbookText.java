package coref.batch.workbooks;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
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

  private static final Pattern WHOLE_NUMBER = Pattern.compile("\\d{1,18}");
  private static final Pattern DATE = Pattern.compile("(\\d{4})-\\d\\d");
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");
  private static final Pattern ERROR = Pattern.compile("#(N/A|NAME\\?|DIV/0!|[A-Z]+!)");

  private static final int LAST_SERIAL = 2_958_465;
  private static final int SECONDS_A_DAY = 86_400;

  private final boolean from1904;
  private final Map<Integer, String> formats;
  private final Map<String, String> codes = new HashMap<>();
  private final Map<String, DigitMask> masks = new HashMap<>();

  public WorkbookText(boolean from1904, WorkbookParts parts) throws IOException {
    this.formats = parts.numberFormats();
    this.from1904 = from1904;
  }

  /** Of a formula, its last result. An error such as #N/A is empty. */
  public String of(Cell cell) {
    String text = asId(cell);
    if (!(cell.getValue() instanceof BigDecimal) || formatOf(cell) == null) {
      return text;
    }
    if (WHOLE_NUMBER.matcher(text).matches()) {
      return masks.computeIfAbsent(formatOf(cell), DigitMask::new).apply(Long.parseLong(text));
    }
    // Excel makes up a day for a typed "Apr 1971", and hides it.
    String code = codeOf(cell).toLowerCase(Locale.ROOT);
    Matcher date = DATE.matcher(text);
    return code.contains("y") && !code.contains("d") && date.lookingAt()
        ? date.group(code.contains("m") ? 0 : 1)
        : text;
  }

  /**
   * A whole date, and a number without its format's letters. Stored ids depend on this spelling.
   */
  public String asId(Cell cell) {
    if (cell.getType() == CellType.ERROR) {
      return "";
    }
    if (!(cell.getValue() instanceof BigDecimal number)) {
      return cell.getType() == CellType.FORMULA && ERROR.matcher(cell.getText()).matches()
          ? ""
          : unescaped(cell.getText());
    }
    String code = codeOf(cell);
    if (isDate(cell.getDataFormatId(), code) && Math.abs(number.doubleValue()) <= LAST_SERIAL) {
      return date(number.doubleValue());
    }
    BigDecimal shown = number.round(DIGITS).stripTrailingZeros();
    // A longer number has lost digits, and its exponent lets the model see that.
    if (isRounded(cell)) {
      return shown.toString();
    }
    String text = shown.toPlainString();
    boolean padded = code.startsWith("00") && code.matches("[0 -]+") && text.matches("\\d+");
    int zeros = padded ? code.replaceAll("[ -]", "").length() - text.length() : 0;
    return "0".repeat(Math.max(0, zeros)) + text;
  }

  /** Null if it has none. */
  private String formatOf(Cell cell) {
    return formats.getOrDefault(cell.getDataFormatId(), cell.getDataFormatString());
  }

  private String codeOf(Cell cell) {
    return codes.computeIfAbsent(
        Objects.requireNonNullElse(formatOf(cell), ""),
        format -> LITERALS.matcher(format).replaceAll(""));
  }

  public static boolean isRounded(Cell cell) {
    return cell.getValue() instanceof BigDecimal number
        && number.signum() != 0
        && Math.abs((long) number.precision() - number.scale()) > DIGITS.getPrecision();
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

  private String date(double serial) {
    // Excel counts 29 February 1900, which never was. Other writers count back from March.
    LocalDate zero =
        from1904
            ? LocalDate.of(1904, 1, 1)
            : LocalDate.of(1899, 12, serial >= 1 && serial < 60 ? 31 : 30);
    LocalDateTime time = zero.atStartOfDay().plusSeconds(Math.round(serial * SECONDS_A_DAY));

    return time.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? time.toLocalDate().toString()
        : time.toString();
  }
}
