package coref.batch.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;

/** A file in a zip archive. It is unpacked as it is read, and never to the disk. */
record ZipMember(InputFile archive, String shortName, long size) implements InputFile {
  private static final Pattern WORKBOOK_PART =
      Pattern.compile("\\[Content_Types].xml|(xl|_rels|docProps)/.*");
  private static final Pattern NO_DATA =
      Pattern.compile("(?is)(.*/)?(readme|licen[cs]e)[^/]*|.*\\.(pdf|md|docx?|html?)");
  private static final int NAMES_SHOWN = 10;

  /** A workbook is a zip archive too. */
  static boolean isWorkbook(InputFile archive) throws IOException {
    try (ZipInputStream zip = open(archive)) {
      ZipEntry first = zip.getNextEntry();
      return first != null && WORKBOOK_PART.matcher(first.getName()).matches();
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw unreadable(e);
    }
  }

  /** The file of this name, or else the first that may hold data. It has the archive's size. */
  static ZipMember first(InputFile archive, String name) throws IOException {
    try (ZipInputStream zip = open(archive)) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (name == null ? mayHoldData(entry) && zip.read() >= 0 : entry.getName().equals(name)) {
          return new ZipMember(archive, entry.getName(), archive.size());
        }
      }
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw unreadable(e);
    }
    throw new BadInputException("the zip archive holds no table");
  }

  private static boolean mayHoldData(ZipEntry entry) {
    return !InputFile.isHidden(entry.getName()) && !NO_DATA.matcher(entry.getName()).matches();
  }

  /** The file of this name, or else the only one that holds data. Checks all their checksums. */
  static ZipMember of(InputFile archive, String name) throws IOException {
    List<ZipMember> members = new ArrayList<>();
    try (ZipInputStream zip = open(archive)) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.getName().equals("mimetype")) {
          throw new BadInputException(
              "this is an OpenDocument file; save its spreadsheet as .xlsx or CSV");
        }
        zip.closeEntry();
        ZipMember member = new ZipMember(archive, entry.getName(), entry.getSize());
        if (member.shortName.equals(name)) {
          return member;
        }
        if (member.size > 0 && mayHoldData(entry)) {
          members.add(member);
        }
      }
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw unreadable(e);
    }
    if (members.isEmpty()) {
      throw new BadInputException("the zip archive holds no table");
    }
    if (members.size() > 1) {
      throw new BadInputException(
          "the zip archive holds %d files (%s); unpack it to read them all, or choose one with --sheet NAME"
              .formatted(
                  members.size(),
                  String.join(
                      ", ", members.stream().limit(NAMES_SHOWN).map(m -> m.shortName).toList())));
    }
    return members.get(0);
  }

  TableFormat format() throws IOException {
    TableFormat format = TableFormat.of(this).orElse(TableFormat.JSON);
    // Parquet is read out of order, and each step back would unpack the archive again.
    if (format == TableFormat.ZIP || format == TableFormat.PARQUET) {
      throw new BadInputException(shortName + " cannot be read inside a zip archive; unpack it");
    }
    return format;
  }

  private static BadInputException unreadable(Exception cause) {
    return new BadInputException(
        "the zip archive cannot be read (%s); unpack it yourself, or fetch it again"
            .formatted(cause.getMessage()));
  }

  /** Names that are not marked as UTF-8 are in an unknown code page, and must not fail. */
  private static ZipInputStream open(InputFile archive) throws IOException {
    return new ZipInputStream(new BufferedInputStream(archive.open(0), 1 << 16), ISO_8859_1);
  }

  @Override
  public boolean inFolder() {
    return false;
  }

  @Override
  public InputStream open(long position) throws IOException {
    ZipInputStream zip = open(archive);
    for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
      if (entry.getName().equals(shortName)) {
        zip.skipNBytes(position);
        return zip;
      }
    }
    zip.close();
    throw new EOFException(archive + " has changed while it was read");
  }
}
