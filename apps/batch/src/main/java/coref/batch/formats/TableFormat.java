package coref.batch.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.ZipException;
import org.apache.commons.io.IOUtils;

/** The kinds of table. CSV stands for text with any of the usual separators. */
public enum TableFormat {
  CSV,
  PARQUET,
  XLSX,
  /** Objects, one after another or in an array. Plain NDJSON of mentions is no table. */
  JSON,
  /** FollowTheMoney's entities. */
  FTM,
  /** Senzing's records. */
  SENZING,
  /** Statements of the Beneficial Ownership Data Standard. */
  BODS,
  /** An archive that holds one table. */
  ZIP;

  private static final int HEAD_CHARS = 512;
  private static final int TAR_MAGIC_OFFSET = 257;
  private static final Pattern JSON_NAME = Pattern.compile("(?is).*\\.(nd)?jsonl?(\\.gz)?");
  private static final Pattern ARRAY_OR_INDENTED =
      Pattern.compile("\\s*(\\[\\s*\\{|\\{\\s*\n\\s*\")");

  /** From the first bytes of the files that cannot be read, to what the user can do. */
  private static final Map<String, String> REFUSED =
      Map.of(
          "\u00d0\u00cf\u0011\u00e0",
          "an old Excel workbook (.xls), or one with a password; save it as .xlsx without one",
          "%PDF-",
          "a PDF; export its table as CSV",
          "SQLite format 3",
          "an SQLite database; export its table as CSV",
          "ARROW1",
          "an Arrow or Feather file; write it as Parquet",
          "Obj\u0001",
          "an Avro file; write it as Parquet",
          "BZh91AY",
          "compressed with bzip2; unpack it, or use gzip",
          "\u00fd7zXZ",
          "compressed with xz; unpack it, or use gzip",
          "(\u00b5/\u00fd",
          "compressed with zstd; unpack it, or use gzip",
          "7z\u00bc\u00af",
          "a 7z archive; unpack it",
          "Rar!\u001a",
          "a RAR archive; unpack it");

  /** Whether it is another program's records of parties and their relations. */
  public boolean isRegister() {
    return this == FTM || this == SENZING || this == BODS;
  }

  /** What the file's name says it is, if that is a table. */
  public static Optional<TableFormat> of(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    if (name.endsWith(".parquet")) {
      return Optional.of(PARQUET);
    }
    if (name.endsWith(".xlsx") || name.endsWith(".xlsm")) {
      return Optional.of(XLSX);
    }
    return name.matches("(?s).*\\.[ct]sv(\\.gz)?") ? Optional.of(CSV) : Optional.empty();
  }

  /**
   * What the file's first bytes and its name say it is, or nothing for NDJSON in UTF-8.
   *
   * @throws BadInputException if it is of a known kind that cannot be read
   */
  public static Optional<TableFormat> of(InputFile file) throws IOException {
    Optional<TableFormat> named = of(file.shortName());
    boolean namedJson = JSON_NAME.matcher(file.shortName()).matches();
    // A pipe can be read only once, and a folder may have thousands of files on a remote store.
    if (file.size() == InputFile.UNKNOWN_SIZE
        || (file.inFolder() && (named.isPresent() || namedJson))) {
      return named;
    }
    String bytes;
    try (InputStream in = file.open(0)) {
      bytes = new String(in.readNBytes(HEAD_CHARS), ISO_8859_1);
    }
    REFUSED.forEach(
        (start, cause) -> {
          if (bytes.startsWith(start)) {
            throw new BadInputException("this is " + cause);
          }
        });
    if (bytes.startsWith("PK\u0003\u0004")) {
      return Optional.of(
          named.equals(Optional.of(XLSX)) || ZipMember.isWorkbook(file) ? XLSX : ZIP);
    }
    if (bytes.startsWith("PAR1")) {
      return Optional.of(PARQUET);
    }
    String text = head(file);
    if (text.stripLeading().matches("(?is)<(\\?xml|!doctype|html|table).*")) {
      throw new BadInputException("this is XML or HTML; save its table as CSV or .xlsx");
    }
    if (text.startsWith("ustar", TAR_MAGIC_OFFSET) && text.indexOf(0) >= 0) {
      throw new BadInputException("this is a tar archive; unpack it");
    }
    if (named.isPresent()) {
      return named;
    }
    if (!namedJson && !text.isBlank() && !text.stripLeading().matches("(?s)\\{.*|\\[\\s*\\{.*")) {
      return Optional.of(CSV);
    }
    // Only plain lines of UTF-8 can be cut into ranges, and sent as they are.
    boolean wide = bytes.startsWith("\u00ff\u00fe") || bytes.startsWith("\u00fe\u00ff");
    boolean gzippedUnderOtherName =
        bytes.startsWith("\u001f\u008b") && !file.shortName().matches("(?is).*\\.gz");
    return wide || gzippedUnderOtherName || ARRAY_OR_INDENTED.matcher(text).lookingAt()
        ? Optional.of(JSON)
        : Optional.empty();
  }

  private static String head(InputFile file) throws IOException {
    StringWriter head = new StringWriter();
    try (Reader text = TextFile.open(file, ISO_8859_1).text()) {
      IOUtils.copyLarge(text, head, 0, HEAD_CHARS);
    } catch (CharacterCodingException | ZipException | EOFException | BadInputException e) {
      // Whatever reads the file meets the same fault, and can name its line.
    }
    return head.toString();
  }
}
