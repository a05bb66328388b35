package coref.store.backup;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of the backup with a stream's entries from {@code first} up to {@code end}. It is one
 * Zstandard frame with a checksum. Each entry is its number of mentions, its length and its bytes.
 *
 * @param point the number of the point that it belongs to
 * @param mentions an estimate
 */
public record LogPiece(long point, long stream, long first, long end, long mentions)
    implements Serializable {
  public static final String FOLDER = "log/";

  static final Pattern FILE =
      Pattern.compile(FOLDER + "([1-9][0-9]{0,17})(?:-(?:0|[1-9][0-9]*)){2}");

  private static final int MAX_ENTRIES = 256;
  private static final int TARGET_MENTIONS = 50_000;

  /** Gives entries of the log, in order. */
  public interface EntrySource {
    void forEach(Consumer<LogEntry> consumer) throws IOException;
  }

  /** The pieces for all that the later cut adds. */
  public static List<LogPiece> between(long point, Cut earlier, Cut later) {
    List<LogPiece> pieces = new ArrayList<>();
    for (long stream : later.streams().keySet()) {
      Cut.StreamPosition from = earlier.of(stream);
      Cut.StreamPosition to = later.of(stream);
      long perEntry =
          Math.max(
              1, (to.mentions() - from.mentions()) / Math.max(1, to.entries() - from.entries()));
      long step = Math.min(MAX_ENTRIES, TARGET_MENTIONS / perEntry + 1);
      for (long first = from.entries(); first < to.entries(); first += step) {
        long end = Math.min(to.entries(), first + step);
        pieces.add(new LogPiece(point, stream, first, end, perEntry * (end - first)));
      }
    }
    return pieces;
  }

  String file() {
    return FOLDER + point + "-" + stream + "-" + first;
  }

  /** The point that a file belongs to, or -1 if it is no piece of the log. */
  public static long pointOf(String file) {
    Matcher parts = FILE.matcher(file);
    return parts.matches() ? Long.parseLong(parts.group(1)) : -1;
  }

  /** The start of the same file, as far as the cut covers it. */
  public Optional<LogPiece> within(Cut cut) {
    long last = Math.min(end, cut.of(stream).entries());
    return last <= first
        ? Optional.empty()
        : Optional.of(
            new LogPiece(point, stream, first, last, mentions * (last - first) / (end - first)));
  }

  static void write(EntrySource entries, Path file) throws IOException {
    try (DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(
                new ZstdOutputStream(Files.newOutputStream(file)).setChecksum(true)))) {
      entries.forEach(entry -> write(entry, out));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void write(LogEntry entry, DataOutputStream out) {
    try {
      out.writeInt(entry.mentions());
      out.writeInt(entry.bytes().length);
      out.write(entry.bytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a file's entries, counted from its start. */
  static void read(Path file, long first, long end, Consumer<LogEntry> consumer)
      throws IOException {
    try (DataInputStream in = open(Files.newInputStream(file))) {
      for (long at = 0; at < end; at++) {
        int mentions = in.readInt();
        int length = in.readInt();
        if (at < first) {
          in.skipNBytes(length);
        } else {
          consumer.accept(new LogEntry(mentions, in.readNBytes(length)));
        }
      }
    }
  }

  /** Fails unless this copy of the file has the piece's entries, and passes its checksum. */
  void requireIntact(Path copy) throws IOException {
    requireIntact(Files.newInputStream(copy));
  }

  private void requireIntact(InputStream copy) throws IOException {
    try (DataInputStream in = open(copy)) {
      for (long at = first; at < end; at++) {
        in.skipNBytes(Integer.BYTES);
        in.skipNBytes(in.readInt());
      }
      in.transferTo(OutputStream.nullOutputStream());
    } catch (ZstdIOException | EOFException e) {
      throw DamagedFileException.corrupt(file(), e);
    }
  }

  /** The file is fetched first, so that a download which breaks off is not taken for damage. */
  void requireIntactIn(Backup backup) throws IOException {
    requireIntact(new ByteArrayInputStream(backup.read(file())));
  }

  private static DataInputStream open(InputStream file) throws IOException {
    return new DataInputStream(new BufferedInputStream(new ZstdInputStream(file)));
  }
}
