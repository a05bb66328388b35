package coref.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.Table;
import coref.store.segment.Layer;
import coref.store.segment.LayerRow;
import coref.store.segment.RowCursor;
import coref.store.segment.SegmentReader;
import coref.store.segment.SegmentWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes segments, and reads them in every way. */
final class SegmentFixtures {
  private static final long KEY_STEP = 1L << 50;
  private static final int LOOKUPS = 8;

  private SegmentFixtures() {}

  /** A table of text and a packed one, each with so many rows and tombstones. */
  static byte[] of(int rows) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      SegmentWriter writer = new SegmentWriter(bytes, true);
      writer.write(new Table(0, "text", Table.Kind.TEXT), counting(rows));
      writer.write(new Table(1, "packed", Table.Kind.PACKED), counting(rows));
      writer.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** All that the segment answers to scans and lookups. */
  static List<String> answers(byte[] segment) {
    SegmentReader reader = SegmentReader.of(segment);
    List<String> answers = new ArrayList<>();
    for (Table table : reader.tables()) {
      answers.add(table + " " + reader.cleared() + " " + reader.bytes(table.id(), 1, KEY_STEP));
      for (RowCursor rows = reader.cursor(table.id(), 0, Long.MAX_VALUE); rows.next(); ) {
        answers.add(rows.key() + " " + Arrays.hashCode(rows.row()));
      }
      for (int i = 0; i < LOOKUPS; i++) {
        LayerRow found = reader.get(table.id(), KEY_STEP * i * i);
        answers.add(Arrays.toString(found == null ? null : found.row()));
      }
    }
    return answers;
  }

  private static RowCursor counting(int rows) {
    return new RowCursor() {
      private int row;

      @Override
      public boolean next() {
        return ++row <= rows;
      }

      @Override
      public long key() {
        return row * KEY_STEP;
      }

      @Override
      public byte[] row() {
        return row % 5 == 0 ? Layer.TOMBSTONE : ("director of company " + row).getBytes(UTF_8);
      }
    };
  }
}
