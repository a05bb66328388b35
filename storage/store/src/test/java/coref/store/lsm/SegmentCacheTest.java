package coref.store.lsm;

import static coref.store.segment.SegmentTest.PACKED;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.BlobStore;
import coref.store.segment.Layer;
import coref.store.segment.SegmentTest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentCacheTest {
  private static final int ROWS = 5000;

  /** Holds the one blob of each test. */
  private static final class OneBlob implements BlobStore {
    final AtomicInteger fetches = new AtomicInteger();
    final AtomicInteger suspicions = new AtomicInteger();
    byte[] bytes;
    Path here;

    @Override
    public Optional<Path> folderOnThisNode() {
      return Optional.ofNullable(here);
    }

    @Override
    public void reportCorrupt(long id, FileCheck check) {
      suspicions.incrementAndGet();
    }

    @Override
    public long put(Path file, long epoch) throws IOException {
      bytes = Files.readAllBytes(file);
      return 1;
    }

    @Override
    public void fetch(long id, Path file) throws IOException {
      fetches.incrementAndGet();
      Files.write(file, bytes);
    }

    @Override
    public List<ListedBlob> list() {
      return List.of(new ListedBlob(1, 1));
    }

    @Override
    public void delete(long id) {
      bytes = null;
    }
  }

  @TempDir Path path;
  private final OneBlob blobs = new OneBlob();
  private SegmentCache folder;
  private List<Segment> stack;
  private Path file;

  @BeforeEach
  void write() throws IOException {
    NavigableMap<Long, byte[]> rows = new TreeMap<>();
    LongStream.range(0, ROWS).forEach(key -> rows.put(key, new byte[] {(byte) key}));
    folder = new SegmentCache(path, blobs);
    Segment segment =
        folder
            .write(
                1,
                0,
                TableFamily.DIRECTORY,
                0,
                Long.MAX_VALUE,
                writer -> writer.write(PACKED, SegmentTest.cursor(rows)))
            .orElseThrow();
    stack = List.of(segment);
    file = folder.fileOf(segment);
  }

  @AfterEach
  void close() {
    folder.close();
  }

  private static void requireEveryRow(ShardView view) {
    LongStream.range(0, ROWS)
        .parallel()
        .forEach(key -> assertThat(view.get(PACKED, key)).containsExactly((byte) key));
  }

  private void overwriteTheMiddle() throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.write(ByteBuffer.allocate(100), channel.size() / 3);
    }
  }

  private void requireEveryRowAfterFetches(int fetches) throws IOException {
    try (ShardView view = folder.open(stack)) {
      requireEveryRow(view);
    }
    assertThat(blobs.fetches).hasValue(fetches);
    assertThat(file).hasBinaryContent(blobs.bytes);
  }

  @Test
  void theWriterNeedsNoFetch() throws IOException {
    requireEveryRowAfterFetches(0);
  }

  @Test
  void aMissingFileIsFetched() throws IOException {
    Files.delete(file);
    requireEveryRowAfterFetches(1);
  }

  @Test
  void aCorruptFileIsFetched() throws IOException {
    overwriteTheMiddle();
    requireEveryRowAfterFetches(1);
  }

  @Test
  void aStageReadsOnThroughAFileThatWentBad() throws IOException {
    try (ShardView view = folder.open(stack)) {
      LayerStack.PointReader reader = new LayerStack(view.layers()).reader(PACKED);
      assertThat(reader.get(0)).containsExactly(0);
      overwriteTheMiddle();
      for (long key = 0; key < ROWS; key++) {
        assertThat(reader.get(key)).containsExactly((byte) key);
        assertThat(reader.get(key / 2)).containsExactly((byte) (key / 2));
      }
    }
    assertThat(blobs.fetches).hasValue(1);
  }

  @Test
  void aFileThatGoesBadWhileOpenIsFetchedOnceUnderItsReaders() throws IOException {
    folder.open(stack).close();
    overwriteTheMiddle();
    requireEveryRowAfterFetches(1);
  }

  @Test
  void aFileThatIsCutShortWhileOpenIsFetched() throws IOException {
    try (ShardView view = folder.open(stack)) {
      for (int warmUp = 0; warmUp < 50; warmUp++) {
        requireEveryRow(view);
      }
    }
    Files.write(file, new byte[10]);
    requireEveryRowAfterFetches(1);
  }

  @Test
  void anEstimateOfSizeOutlastsAFileThatIsCutShort() throws IOException {
    try (ShardView view = folder.open(stack)) {
      Layer layer = view.layers().get(0);
      long bytes = estimates(layer, 8);
      for (int cuts = 1; cuts <= 10; cuts++) {
        var unused = estimates(layer, 1_000_000);
        Files.write(file, new byte[10]);
        assertThat(estimates(layer, 8)).isEqualTo(bytes);
        requireEveryRow(view);
        assertThat(blobs.fetches).hasValue(cuts);
      }
    }
  }

  /** A hot loop, since compiled code may meet a fault differently. */
  private static long estimates(Layer layer, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += layer.bytes(PACKED.id(), 1000 + i % 8, 4000);
    }
    return sum;
  }

  @Test
  void aBlobOnThisNodeIsReadInPlaceAndACopyStandsInOnlyWhileItIsBad(@TempDir Path here)
      throws IOException {
    blobs.here = here;
    Path blob = Files.copy(file, here.resolve("1"));
    try (ShardView view = folder.open(stack)) {
      requireEveryRow(view);
      sweep(folder);
      assertThat(path).isEmptyDirectory();

      Files.setLastModifiedTime(Files.write(blob, new byte[10]), FileTime.fromMillis(1000));
      requireEveryRow(view);
      folder.sweep();
      assertThat(file).exists();
      assertThat(blobs.suspicions).hasValue(1);

      Files.write(blob, blobs.bytes);
      List<Long> keys = new ArrayList<>();
      view.scan(
          PACKED,
          (key, row) -> {
            if (key == ROWS / 2) {
              folder.sweep();
            }
            return keys.add(key);
          });
      assertThat(keys).hasSize(ROWS);
      assertThat(path).isEmptyDirectory();
    }
    assertThat(blobs.fetches).hasValue(1);
  }

  @Test
  void aBlobThatIsReadInPlaceStaysOpenBetweenEpochsUntilItIsDeleted(@TempDir Path here)
      throws IOException {
    blobs.here = here;
    Path blob = Files.copy(file, here.resolve("1"));
    LocalSegment first = copyInUse();
    for (int sweeps = 0; sweeps < 30; sweeps++) {
      folder.sweep();
    }
    assertThat(copyInUse()).isSameAs(first);

    Files.delete(blob);
    folder.sweep();
    assertThat(copyInUse()).isNotSameAs(first);
  }

  private LocalSegment copyInUse() throws IOException {
    try (ShardView view = folder.open(stack)) {
      return ((StoredLayer) view.layers().get(0)).copy();
    }
  }

  @Test
  void anInterruptedReaderSpoilsNothingForOthers() throws IOException {
    try (ShardView view = folder.open(stack)) {
      Files.delete(file);
      Thread.currentThread().interrupt();
      assertThat(view.get(PACKED, 7)).containsExactly(7);
      assertThat(Thread.interrupted()).isTrue();
      requireEveryRow(view);
    }
    assertThat(blobs.fetches).hasValue(0);
  }

  @Test
  void aScanThatMeetsCorruptionGoesOnWhereItWas() throws IOException {
    List<Long> keys = new ArrayList<>();
    try (ShardView view = folder.open(stack)) {
      overwriteTheMiddle();
      view.scan(PACKED, (key, row) -> keys.add(key));
    }
    assertThat(keys).isEqualTo(LongStream.range(0, ROWS).boxed().toList());
    assertThat(blobs.fetches).hasValue(1);
  }

  @Test
  void soDoesOneThatMeetsItInALargeRow() throws IOException {
    byte[] large = new byte[2 << 20];
    new Random(1).nextBytes(large);
    NavigableMap<Long, byte[]> rows =
        new TreeMap<>(Map.of(1L, new byte[] {1}, 2L, large, 3L, new byte[] {3}));
    Segment segment =
        folder
            .write(
                1,
                0,
                TableFamily.DIRECTORY,
                0,
                Long.MAX_VALUE,
                writer -> writer.write(PACKED, SegmentTest.cursor(rows)))
            .orElseThrow();
    file = folder.fileOf(segment);
    List<Integer> lengths = new ArrayList<>();
    try (ShardView view = folder.open(List.of(segment))) {
      overwriteTheMiddle();
      view.scan(PACKED, (key, row) -> lengths.add(row.length));
    }
    assertThat(lengths).containsExactly(1, large.length, 1);
    assertThat(blobs.fetches).hasValue(1);
  }

  @Test
  void aCorruptBlobIsAnErrorAndLeavesNothingBehind() throws IOException {
    Files.delete(file);
    blobs.bytes[50] ^= 1;
    assertThatThrownBy(() -> folder.open(stack)).isInstanceOf(IOException.class);
    assertThat(path).isEmptyDirectory();
  }

  @Test
  void aFileStaysWhileAnyProcessHasAViewAndGoesAfterwards() throws IOException {
    Path abandoned = Files.createFile(folder.temporary());
    try (SegmentCache other = new SegmentCache(path, blobs)) {
      folder.open(stack).close();
      try (ShardView view = other.open(stack)) {
        sweep(folder, other);
        assertThat(file).exists();
        assertThat(abandoned).doesNotExist();
        requireEveryRow(view);
      }
      sweep(folder, other);
      assertThat(path).isEmptyDirectory();
    }
  }

  @Test
  void theServerSoonDeletesWhatItHasReleasedAndNothingElse() throws IOException {
    folder.deleteReleased();
    folder.deleteReleased();
    assertThat(file).as("written, and not yet loaded").exists();
    try (SegmentCache executor = new SegmentCache(path, blobs);
        ShardView task = executor.open(stack)) {
      for (int attempt = 0; attempt < 3; attempt++) {
        folder.open(stack).close();
        folder.deleteReleased();
        assertThat(file).exists();
      }
      folder.deleteReleased();
      assertThat(path).isEmptyDirectory();
      requireEveryRow(task);
    }
    requireEveryRowAfterFetches(1);
  }

  @Test
  void aScanUnderWayOutlivesItsViewAndItsFile() throws IOException {
    ShardView view = folder.open(stack);
    List<Long> keys = new ArrayList<>();
    view.scan(
        PACKED,
        (key, row) -> {
          if (key == 0) {
            view.close();
            sweep(folder);
          }
          return keys.add(key);
        });
    assertThat(keys).hasSize(ROWS);
    assertThatThrownBy(() -> view.get(PACKED, 1)).isInstanceOf(IllegalStateException.class);
    sweep(folder);
    assertThat(path).isEmptyDirectory();
  }

  private static void sweep(SegmentCache... folders) {
    for (int i = 0; i < 3 * UnusedFileSweeper.SWEEPS_UNTIL_DELETED; i++) {
      List.of(folders).forEach(SegmentCache::sweep);
    }
  }
}
