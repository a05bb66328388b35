package coref.store.export;

import coref.common.BadInputException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Collectors;

/** A line of {@link ExportFile#BINDINGS}. */
@SuppressWarnings("ArrayRecordComponent")
public record BindingLine(String mention, long[] ends) {
  public static BindingLine parse(byte[] line) {
    String[] columns = ExportFolder.columns(new String(line, StandardCharsets.UTF_8));
    try {
      return new BindingLine(
          columns[0],
          Arrays.stream(columns[1].split(",", -1))
              .mapToLong(end -> Long.parseUnsignedLong(end, 16))
              .toArray());
    } catch (NumberFormatException e) {
      throw new BadInputException("expected a mention id, a tab and hexadecimal numbers");
    }
  }

  public byte[] toBytes() {
    return Arrays.stream(ends)
        .mapToObj(HexFormat.of()::toHexDigits)
        .collect(Collectors.joining(",", mention + '\t', ""))
        .getBytes(StandardCharsets.UTF_8);
  }
}
