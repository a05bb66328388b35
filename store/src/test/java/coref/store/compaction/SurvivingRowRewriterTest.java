package coref.store.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Table;
import coref.store.local.LocalStorage;
import coref.store.lsm.LayerStack;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.segment.Layer;
import coref.store.segment.RowCursor;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SurvivingRowRewriterTest {
  private static final Table TABLE = new Table(8, "verdicts", Table.Kind.PACKED);

  /** Long enough for a change to be written as a patch. */
  private static final String LONG =
      "a row that changes little from one epoch to the next, ".repeat(3);

  private final List<Segment> stack = new ArrayList<>();
  private SegmentCache folder;

  @Test
  void eachKeyGetsItsNewestRowThatNeedsNoLostSegment(@TempDir Path dir) throws IOException {
    try (LocalStorage storage = LocalStorage.open(dir, 1);
        SegmentCache segments = new SegmentCache(dir.resolve("segments"), storage.blobs())) {
      folder = segments;
      write(Map.of(1L, "old", 2L, "old", 3L, "old " + LONG + " old"));
      write(Map.of(1L, "lost", 3L, "mid " + LONG + " mid", 4L, "mid " + LONG, 5L, "lost"));
      write(Map.of(2L, "new", 3L, "new " + LONG + " mid", 4L, "new " + LONG, 6L, "one " + LONG));
      write(Map.of(6L, "two " + LONG));

      List<Segment> rewritten =
          SurvivingRowRewriter.rewrite(
              stack, Set.of(stack.get(1).blob()), Set.of(), folder, 2, new Sharding(1), 0);

      Map<Long, String> rows = new TreeMap<>();
      try (ShardView view = folder.open(rewritten)) {
        view.scan(TABLE, (key, row) -> rows.put(key, new String(row, UTF_8)) == null);
      }
      assertThat(rows)
          .isEqualTo(Map.of(1L, "old", 2L, "new", 3L, "old " + LONG + " old", 6L, "two " + LONG));
    }
  }

  /** Adds a segment to the stack, with patches where they pay. */
  private void write(Map<Long, String> rows) throws IOException {
    Segment whole = segment(writer -> writer.write(TABLE, cursor(rows)));
    try (ShardView top = folder.open(List.of(whole));
        ShardView beneath = folder.open(stack)) {
      List<Layer> older = beneath.layers();
      stack.add(
          segment(
              writer -> new LayerStack(top.layers()).mergeInto(writer, 0, Long.MAX_VALUE, older)));
    }
  }

  private Segment segment(SegmentCache.SegmentContents contents) throws IOException {
    return folder.write(1, 0, TableFamily.RECORD, 0, Long.MAX_VALUE, contents).orElseThrow();
  }

  private static RowCursor cursor(Map<Long, String> rows) {
    Iterator<Long> keys = rows.keySet().stream().sorted().iterator();
    return new RowCursor() {
      private long key;

      @Override
      public boolean next() {
        key = keys.hasNext() ? keys.next() : -1;
        return key >= 0;
      }

      @Override
      public long key() {
        return key;
      }

      @Override
      public byte[] row() {
        return rows.get(key).getBytes(UTF_8);
      }
    };
  }
}
