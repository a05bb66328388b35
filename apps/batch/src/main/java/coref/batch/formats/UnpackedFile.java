package coref.batch.formats;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.zip.ZipException;

/** The text of a file that is zipped, gzipped or in UTF-16, as plain UTF-8. */
public record UnpackedFile(InputFile packed, String path) implements InputFile {
  /**
   * The file unpacked, if it would then be NDJSON.
   *
   * @param format what the file is as it is stored
   * @param member the file of a zip, or null if there is only one
   */
  public static Optional<InputFile> ifLines(InputFile file, TableFormat format, String member)
      throws IOException {
    try {
      if (format == TableFormat.JSON && holdsLines(file)) {
        return Optional.of(new UnpackedFile(file, file.toString()));
      }
      // Only the second look reads the whole archive.
      if (format == TableFormat.ZIP && holdsLines(ZipMember.first(file, member))) {
        return Optional.of(new UnpackedFile(ZipMember.of(file, member), file.toString()));
      }
    } catch (BadInputException | ZipException | EOFException unreadable) {
      // The reader of tables meets the same fault, and reports it.
    }
    return Optional.empty();
  }

  private static boolean holdsLines(InputFile packed) throws IOException {
    return TableFormat.of(new UnpackedFile(packed, "")).isEmpty();
  }

  @Override
  public String shortName() {
    return packed.shortName().replaceFirst("(?i)\\.gz$", "");
  }

  @Override
  public boolean inFolder() {
    return packed.inFolder();
  }

  /** Only a guide to the amount of work. */
  @Override
  public long size() {
    return packed.size();
  }

  @Override
  public boolean isSeekable() {
    return false;
  }

  @Override
  public InputStream open(long position) throws IOException {
    InputStream text = TextFile.openAsUtf8(packed);
    text.skipNBytes(position);
    return text;
  }

  @Override
  public String toString() {
    return path;
  }
}
