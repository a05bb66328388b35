package coref.store.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.store.local.LocalStorage;
import coref.store.lsm.LayerStack;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.segment.DamagedSegment;
import coref.store.segment.FileBytes;
import coref.store.segment.Layer;
import coref.store.segment.RowCursor;
import coref.store.segment.SegmentBytes.Salt;
import coref.store.segment.SegmentWriter;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SurvivingRowRewriterTest {
  private static final Table TABLE = new Table(8, "verdicts", Table.Kind.PACKED);

  /** Long enough for a change to be written as a patch. */
  private static final String LONG =
      "a row that changes little from one epoch to the next, ".repeat(3);

  private static final String DELETED = "deleted";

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

      Segment lost = stack.get(1);
      storage.blobs().delete(lost.blob());
      assertThat(salvage(lost, List.of())).containsEntry(1L, "lost").containsEntry(5L, "lost");

      Files.delete(cachedCopyOf(lost, dir));
      assertThat(salvage(lost, List.of()))
          .isEqualTo(Map.of(1L, "old", 2L, "new", 3L, "old " + LONG + " old", 6L, "two " + LONG));
    }
  }

  @Test
  void aRowThatAnOlderSnapshotHadDeletedIsAbsent(@TempDir Path dir) throws IOException {
    try (LocalStorage storage = LocalStorage.open(dir, 1);
        SegmentCache segments = new SegmentCache(dir.resolve("segments"), storage.blobs())) {
      folder = segments;
      write(Map.of(1L, "old", 2L, "kept"));
      stack.add(segment(writer -> writer.write(TABLE, cursor(Map.of(1L, DELETED)))));

      try (SurvivingRows rows = new SurvivingRows(stack, Map.of(), Set.of(), folder)) {
        assertThat(rows.rowIn(stack, TABLE, 1)).isNull();
        assertThat(rows.rowIn(stack, TABLE, 2)).asString().isEqualTo("kept");
      }
    }
  }

  @Test
  void aFlippedBitCostsOneBlockAndTheSnapshotBeforeFillsThat(@TempDir Path dir) throws IOException {
    try (LocalStorage storage = LocalStorage.open(dir, 1);
        SegmentCache segments = new SegmentCache(dir.resolve("segments"), storage.blobs())) {
      folder = segments;
      Map<Long, String> rows = new TreeMap<>();
      LongStream.range(0, 2_000).forEach(key -> rows.put(key, key + LONG));
      write(rows);
      List<Segment> before = List.copyOf(stack);
      stack.clear();
      rows.remove(0L);
      write(rows); // As a merge does, which has dropped a deleted row.
      Segment merged = stack.get(0);
      byte[] bytes = Files.readAllBytes(cachedCopyOf(merged, dir));
      bytes[0] ^= 1;
      bytes[bytes.length / 2] ^= 1;
      Files.write(cachedCopyOf(merged, dir), bytes);

      Map<Long, String> left = salvage(merged, List.of());
      assertThat(left).hasSizeBetween(1_900, rows.size() - 1);
      assertThat(rows).containsAllEntriesOf(left);
      assertThat(salvage(merged, before)).isEqualTo(rows);

      bytes[bytes.length - 500] ^= 1; // In the index.
      Files.write(cachedCopyOf(merged, dir), bytes);
      left = salvage(merged, List.of());
      assertThat(left).hasSizeBetween(900, 1_100);
      assertThat(rows).containsAllEntriesOf(left);
      bytes[bytes.length / 2] ^= 1;
      Files.write(cachedCopyOf(merged, dir), bytes);
      assertThat(salvage(merged, List.of())).isEqualTo(rows);
    }
  }

  /** As version 0.1 wrote it. Its end is zeros or noise, or one bit of its last bytes flips. */
  @Test
  void aSegmentWithoutLandmarksKeepsTheTablesThatAreStillListedAndNoWrongRow(@TempDir Path dir)
      throws IOException {
    Table text = new Table(0, "mentions", Table.Kind.TEXT);
    Table older = new Table(1, "superseded", Table.Kind.TEXT);
    Map<Long, String> rows = new TreeMap<>();
    LongStream.range(5, 15).forEach(key -> rows.put(key * key, "the row of " + key * 7919));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentWriter writer = new SegmentWriter(out, true);
    writer.write(text, cursor(rows));
    writer.write(older, cursor(rows));
    writer.finish();

    Random random = new Random(1);
    for (int from = 0; from < out.size(); from++) {
      for (String damage : List.of("zeros", "noise", "bit")) {
        byte[] bytes = out.toByteArray();
        for (int at = from; at < (damage.equals("bit") ? from : bytes.length); at++) {
          bytes[at] = damage.equals("zeros") ? 0 : (byte) random.nextInt();
        }
        bytes[from] ^= (byte) (damage.equals("bit") ? 1 : 0);
        Path file = Files.write(dir.resolve("damaged"), bytes);
        try (DamagedSegment left =
            new DamagedSegment(new FileBytes(file), Salt.NONE, 0, Long.MAX_VALUE)) {
          for (Table table : List.of(text, older)) {
            for (long key : rows.keySet()) {
              if (!left.isHole(table.id(), key)) {
                assertThat(left.get(table.id(), key).row()).asString().isEqualTo(rows.get(key));
              }
            }
          }
          if (damage.equals("zeros") && from > bytes.length - 50) {
            assertThat(left.holes(text.id())).isEmpty();
          }
        }
      }
    }
  }

  @Test
  void aSegmentThatIsCutShortKeepsEveryBlockBeforeTheCut(@TempDir Path dir) throws IOException {
    try (LocalStorage storage = LocalStorage.open(dir, 1);
        SegmentCache segments = new SegmentCache(dir.resolve("segments"), storage.blobs())) {
      folder = segments;
      Table text = new Table(0, "mentions", Table.Kind.TEXT);
      Table absent = new Table(3, "redirects", Table.Kind.PACKED);
      Map<Long, String> rows = new TreeMap<>();
      LongStream.range(5, 505).forEach(key -> rows.put(key * key, key + LONG));
      Segment cut =
          segment(
              writer -> {
                writer.clear(TableSet.NONE.with(20));
                writer.write(text, cursor(rows));
                writer.write(TABLE, cursor(rows));
              });
      Path file = cachedCopyOf(cut, dir);
      byte[] bytes = Files.readAllBytes(file);

      int most = 2 * rows.size();
      for (int length = bytes.length - 1; length > 0; length -= 211) {
        Files.write(file, Arrays.copyOf(bytes, length));
        try (DamagedSegment left = folder.openSurvivors(cut, node -> true)) {
          int found = 0;
          for (Table table : List.of(text, TABLE)) {
            for (long key : rows.keySet()) {
              if (!left.isHole(table.id(), key)) {
                assertThat(left.get(table.id(), key).row()).asString().isEqualTo(rows.get(key));
                found++;
              }
            }
          }
          assertThat(found).isLessThanOrEqualTo(most);
          most = found;
          if (length == bytes.length - 1) {
            assertThat(found).isEqualTo(2 * rows.size());
            assertThat(left.holes(absent.id())).isEmpty();
            assertThat(left.cleared()).isEqualTo(TableSet.NONE.with(20));
          } else if (length < bytes.length / 2) {
            assertThat(left.holes(absent.id())).as("it may have come later").isNotEmpty();
          } else {
            assertThat(found).isGreaterThan(rows.size() * 4 / 3);
          }
        }
      }

      // Its end is zeros, and a block is damaged too. The index leads past that.
      Arrays.fill(bytes, bytes.length - 100, bytes.length, (byte) 0);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
      stack.add(cut);
      Map<Long, String> left = salvage(cut, List.of());
      assertThat(left).hasSizeBetween(rows.size() - 10, rows.size() - 1);
      assertThat(rows).containsAllEntriesOf(left);
    }
  }

  @Test
  void theStartOfAnotherSegmentHidesNoRowAndLeavesAllInDoubt(@TempDir Path dir) throws IOException {
    try (LocalStorage storage = LocalStorage.open(dir, 1);
        SegmentCache segments = new SegmentCache(dir.resolve("segments"), storage.blobs())) {
      folder = segments;
      Segment unknown = segment(writer -> writer.write(TABLE, cursor(rows(2_000, "unknown"))));
      write(rows(2_000, "first"));
      write(rows(10, "second"));
      write(rows(1_000, "lost"));
      write(rows(1, "last"));
      Segment lost = stack.get(2);
      Path file = cachedCopyOf(lost, dir);
      byte[] own = Files.readAllBytes(file);

      Files.write(file, Arrays.copyOf(own, own.length - 1));
      assertThat(inDoubt(lost)).as("its landmarks identify it").isEmpty();

      byte[] other = Files.readAllBytes(cachedCopyOf(unknown, dir));
      Files.write(file, Arrays.copyOf(other, own.length));
      assertThat(inDoubt(lost)).hasSize(1_999).doesNotContain(0L);

      other = Files.readAllBytes(cachedCopyOf(stack.get(0), dir));
      Files.write(file, Arrays.copyOf(other, own.length));
      assertThat(inDoubt(lost)).hasSize(1_999).doesNotContain(0L);
      assertThat(salvage(lost, List.of())).containsEntry(5L, "second 5");

      List<Segment> before = List.copyOf(stack.subList(0, 2));
      stack.removeAll(before); // As if the lost one had been merged with them.
      assertThat(salvage(lost, before)).hasSize(2_000).containsEntry(5L, "second 5");
    }
  }

  private static Map<Long, String> rows(int count, String text) {
    Map<Long, String> rows = new TreeMap<>();
    LongStream.range(0, count).forEach(key -> rows.put(key, text + " " + key));
    return rows;
  }

  private List<Long> inDoubt(Segment lost) throws IOException {
    Map<Long, LostSegment> loss = Map.of(lost.blob(), new LostSegment(List.of(), List.of()));
    List<Long> keys = new ArrayList<>();
    try (SurvivingRows left = new SurvivingRows(stack, loss, Set.of(), folder)) {
      left.scanInDoubt(TABLE, (key, row) -> keys.add(key));
    }
    return keys;
  }

  private static Path cachedCopyOf(Segment segment, Path dir) {
    return dir.resolve("segments/%d-%x.segment".formatted(segment.blob(), segment.checksum()));
  }

  private Map<Long, String> salvage(Segment lost, List<Segment> before) throws IOException {
    Map<Long, LostSegment> loss = Map.of(lost.blob(), new LostSegment(List.of(), before));
    Map<Long, String> rows = new TreeMap<>();
    try (SurvivingRows left = new SurvivingRows(stack, loss, Set.of(), folder);
        ShardView view =
            folder.open(
                SurvivingRowRewriter.rewrite(
                    left, TableFamily.RECORD, folder, 2, new Sharding(1), 0))) {
      view.scan(TABLE, (key, row) -> rows.put(key, new String(row, UTF_8)) == null);
    }
    return rows;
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
        return rows.get(key).equals(DELETED) ? Layer.TOMBSTONE : rows.get(key).getBytes(UTF_8);
      }
    };
  }
}
