package coref.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import coref.dataflow.Table;
import coref.store.segment.CorruptSegmentException;
import coref.store.segment.RowCursor;
import coref.store.segment.SegmentReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Searches a folder for a word as someone would who knows the formats. Whatever a file is called,
 * it decodes every segment in it row by row, also the replaced rows, and every frame of Zstandard
 * (the cluster's log, dictionaries) and gzip (manifests).
 */
final class DecodedFiles {
  /**
   * The word is in this file, relative to the folder, in this form: a table's name, or a codec's.
   */
  record Hit(String file, String form) {}

  static final String PLAIN = "plain";
  static final String ZSTANDARD = "zstandard";

  private static final String SEGMENT_MAGIC = "corefseg";

  /** What a bookie puts before a payload. The entry's length comes before that. */
  private static final int ENTRY_HEADER_BYTES = 36;

  private interface Codec {
    InputStream open(InputStream compressed) throws IOException;
  }

  private final String word;
  private final Set<Hit> hits = new LinkedHashSet<>();
  private String file;

  private DecodedFiles(String word) {
    this.word = word.toLowerCase(Locale.ROOT);
  }

  /** The word is of ASCII letters, and is found in either case. */
  static Set<Hit> search(Path folder, String word) throws IOException {
    DecodedFiles search = new DecodedFiles(word);
    for (Path path : filesIn(folder.toFile()).toList()) {
      try {
        search.file = folder.relativize(path).toString();
        search.searchFile(Files.readAllBytes(path));
      } catch (NoSuchFileException e) {
        // The service has deleted it meanwhile.
      }
    }
    return search.hits;
  }

  private static Stream<Path> filesIn(File folder) {
    return Stream.ofNullable(folder.listFiles())
        .flatMap(Stream::of)
        .filter(entry -> !entry.getName().endsWith(".so")) // Libraries that a JVM has unpacked.
        .flatMap(entry -> entry.isDirectory() ? filesIn(entry) : Stream.of(entry.toPath()));
  }

  private void searchFile(byte[] bytes) {
    look(bytes, PLAIN);
    String text = new String(bytes, ISO_8859_1);
    searchFrames(
        bytes, offsetsOf("\u0028\u00b5\u002f\u00fd", text), ZSTANDARD, ZstdInputStream::new);
    searchFrames(bytes, offsetsOf("\u001f\u008b\u0008", text), "gzip", GZIPInputStream::new);
    offsetsOf(SEGMENT_MAGIC, text).forEach(at -> searchSegment(segmentAt(at, bytes)));
  }

  private static IntStream offsetsOf(String magic, String text) {
    return IntStream.iterate(text.indexOf(magic), at -> at >= 0, at -> text.indexOf(magic, at + 1));
  }

  private void searchFrames(byte[] bytes, IntStream offsets, String form, Codec codec) {
    offsets.forEach(
        at -> {
          ByteArrayOutputStream plain = new ByteArrayOutputStream();
          try (InputStream in =
              codec.open(new ByteArrayInputStream(bytes, at, bytes.length - at))) {
            // Byte by byte, since a larger read loses the frame's end to the error that follows it.
            for (int next; (next = in.read()) >= 0; ) {
              plain.write(next);
            }
          } catch (IOException | RuntimeException e) {
            // The frame has ended, or it is a block that needs its segment's dictionary.
          }
          look(plain.toByteArray(), form);
        });
  }

  /** A segment is a file of its own, or an entry of a bookie's journal. */
  private static byte[] segmentAt(int at, byte[] bytes) {
    int lengthAt = at - ENTRY_HEADER_BYTES - Integer.BYTES;
    if (lengthAt < 0) {
      return bytes;
    }
    int length = ByteBuffer.wrap(bytes).getInt(lengthAt) - ENTRY_HEADER_BYTES;
    return Arrays.copyOfRange(bytes, at, at + Math.max(0, Math.min(length, bytes.length - at)));
  }

  private void searchSegment(byte[] bytes) {
    SegmentReader segment;
    try {
      segment = SegmentReader.of(bytes);
    } catch (CorruptSegmentException e) {
      return; // Only a part of one. Its dictionary is searched as a frame, if it is in that part.
    }
    for (Table table : segment.tables()) {
      for (RowCursor rows = segment.cursor(table.id(), 0, Long.MAX_VALUE); rows.next(); ) {
        look(rows.row(), table.name());
      }
    }
    segment.close();
  }

  private void look(byte[] decoded, String form) {
    if (new String(decoded, ISO_8859_1).toLowerCase(Locale.ROOT).contains(word)) {
      hits.add(new Hit(file, form));
    }
  }
}
