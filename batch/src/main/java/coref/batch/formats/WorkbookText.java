package coref.batch.formats;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;

/** A workbook's cells as text. Only its format tells a date, or a code's zeros, from a number. */
final class WorkbookText {
  /** Excel keeps so many digits. */
  private static final MathContext DIGITS = new MathContext(15);

  /** Quoted text, escaped characters, colours and locales. */
  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*+\"|[\\\\_*].|\\[[^]\\[]*+]");

  private static final int LAST_SERIAL = 2_958_465;
  private static final int SECONDS_A_DAY = 86_400;

  private final boolean from1904;
  private final Map<String, String> codes = new HashMap<>();

  WorkbookText(boolean from1904) {
    this.from1904 = from1904;
  }

  /** Of a formula, its last result. An error such as #N/A is empty. */
  String of(Cell cell) {
    if (cell.getType() == CellType.ERROR) {
      return "";
    }
    if (!(cell.getValue() instanceof BigDecimal number)) {
      return cell.getText();
    }
    String code =
        codes.computeIfAbsent(
            Objects.requireNonNullElse(cell.getDataFormatString(), ""),
            format -> LITERALS.matcher(format).replaceAll(""));
    if (isDate(cell.getDataFormatId(), code) && Math.abs(number.doubleValue()) <= LAST_SERIAL) {
      return date(number.doubleValue());
    }
    BigDecimal shown = number.round(DIGITS).stripTrailingZeros();
    // A longer number has lost digits, and its exponent lets the model see that.
    if (Math.abs((long) shown.precision() - shown.scale()) > DIGITS.getPrecision()) {
      return shown.toString();
    }
    String text = shown.toPlainString();
    boolean padded = code.startsWith("00") && code.matches("[0 -]+") && text.matches("\\d+");
    int zeros = padded ? code.replaceAll("[ -]", "").length() - text.length() : 0;
    return "0".repeat(Math.max(0, zeros)) + text;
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
