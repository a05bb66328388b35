package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import coref.dataflow.Counters;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.store.TestSeeds;
import coref.store.compaction.CompactionLimits;
import coref.store.compaction.Compactor;
import coref.store.log.Cut;
import coref.store.lsm.LayerStack;
import coref.store.lsm.PreparedMerges;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochWorkers;
import coref.store.worker.ShardTask;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard of three through stages, epochs and compaction, with tiny files. */
@Tag("slow")
final class ShardTest {
  private static final Table TEXT = new Table(0, "text", Table.Kind.TEXT);
  private static final Table PACKED = new Table(63, "packed", Table.Kind.PACKED);
  private static final Table SCRATCH = new Table(5, "scratch", Table.Kind.SCRATCH);
  private static final List<Table> TABLES =
      List.of(
          TEXT,
          PACKED,
          SCRATCH,
          InferenceTables.REDIRECTS,
          InferenceTables.of(0).keys(),
          InferenceTables.of(0).entities());
  private static final Sharding SHARDING = new Sharding(3);
  private static final int SHARD = 2;

  @TempDir Path folder;
  private final Random random = TestSeeds.random();
  private final Map<Table, NavigableMap<Long, String>> expected = new HashMap<>();
  private LocalTestEnvironment local;
  private Manifest manifest = Manifest.empty(SHARDING.shards(), 0);
  private long compactedBytes;

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, SHARDING.shards());
    TABLES.forEach(table -> expected.put(table, new TreeMap<>()));
  }

  @AfterEach
  void close() {
    local.close();
  }

  private void epoch(int stages, CompactionLimits limits, Consumer<Shard> work) throws IOException {
    try (EpochWorkers workers = local.workers.begin(manifest, 0)) {
      for (int stage = 0; stage < stages; stage++) {
        workers.run(
            (shard, exchange, counters) -> {
              if (shard.index() == SHARD) {
                work.accept(shard);
              }
            });
      }
      Counters written = workers.run(new WriteSegmentsStage(manifest.epoch() + 1, limits));
      compactedBytes += written.get(WriteSegmentsStage.COMPACTED_BYTES);
      Manifest next =
          new Manifest(
              manifest.epoch() + 1,
              0,
              Cut.EMPTY,
              ResolutionState.EMPTY,
              WriteSegmentsStage.stacks(written, manifest.segments()),
              EpochReport.NONE);
      manifest = Manifest.fromBytes(next.toBytes());
      assertThat(manifest).isEqualTo(next);
    }
  }

  @Test
  void aSmallEpochAdoptsTheMergesThatWerePreparedAndARerunMakesThemItself() throws Exception {
    CompactionLimits limits = limits(8 << 10, 16 << 10);
    PreparedMerges prepared = local.environment.segments().preparedMerges();
    long[] keys = LongStream.generate(this::freshKey).limit(500).toArray();
    int adoptions = 0;
    for (int epoch = 0; adoptions < 5; epoch++) {
      assertThat(epoch).isLessThan(1_000);
      Map<Long, byte[]> rows = new HashMap<>();
      for (int i = 0; i < (epoch < 3 ? 500 : 10); i++) {
        rows.put(keys[random.nextInt(keys.length)], row(100));
      }
      rows.forEach((key, row) -> expected.get(PACKED).put(key, show(row)));
      Consumer<Shard> work = shard -> rows.forEach((key, row) -> shard.put(PACKED, key, row));
      prepared.whenIdle().get();
      if (prepared.size() == 0) {
        epoch(1, limits, work);
        continue;
      }
      adoptions++;
      Manifest before = manifest;
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      prepared.forecast(Long.MAX_VALUE, resumed::join);
      epoch(1, limits, work);
      assertThat(prepared.size()).isZero();
      Manifest adopted = manifest;
      try (ShardView view = local.environment.segments().open(adopted, SHARD)) {
        requireScan(view, PACKED, SHARDING.firstKey(SHARD), SHARDING.lastKey(SHARD));
      }

      prepared.onWriting(Long.MAX_VALUE); // Drops the forecast for the stack that is thrown away.
      resumed.complete(null);
      prepared.whenIdle().get();
      manifest = before;
      epoch(1, limits, work);
      assertThat(manifest.segments().get(SHARD))
          .usingRecursiveFieldByFieldElementComparatorOnFields("bytes", "firstKey", "lastKey")
          .isEqualTo(adopted.segments().get(SHARD));
    }
  }

  @Test
  void aSmallEpochLeavesLargeMergesOfYoungSegmentsToTheBackground() throws Exception {
    CompactionLimits limits = limits(64 << 10, 1 << 20);
    PreparedMerges prepared = local.environment.segments().preparedMerges();
    int large = 0;
    for (int epoch = 0; epoch < 40; epoch++) {
      prepared.whenIdle().get();
      long ready = prepared.size();
      Set<Segment> before = Set.copyOf(manifest.segments().get(SHARD));
      epoch(1, limits, shard -> addRows(shard, 10));
      long added =
          manifest.segments().get(SHARD).stream()
              .filter(it -> !before.contains(it) && it.bytes() > 10 << 10)
              .count();
      assertThat(added).isLessThanOrEqualTo(ready);
      large += (int) added;
    }
    assertThat(large).isPositive();
    try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
      requireScan(view, PACKED, 0, Long.MAX_VALUE);
    }
  }

  @Test
  void withTwiceTheShardsADayDoesNotWriteTheLastOneAgain() throws IOException {
    CompactionLimits day = limits(32 << 10, 1 << 20).forShards(8, 1).forDay();
    Set<Segment> written = new HashSet<>();
    for (int days = 0; days < 6; days++) {
      epoch(1, day, shard -> addRows(shard, 200));
      written.addAll(manifest.segments().get(SHARD));
    }
    assertThat(manifest.segments().get(SHARD)).containsAll(written);
  }

  private void addRows(Shard shard, int count) {
    for (int i = 0; i < count; i++) {
      long key = freshKey();
      byte[] row = row(100);
      shard.put(PACKED, key, row);
      expected.get(PACKED).put(key, show(row));
    }
  }

  private static CompactionLimits limits(long youngBytes, long fileBytes) {
    CompactionLimits usual = CompactionLimits.DEFAULT;
    return new CompactionLimits(youngBytes, fileBytes, usual.ratio(), usual.maxGarbage());
  }

  private long freshKey() {
    long first = SHARDING.firstKey(SHARD);
    return first + random.nextLong(SHARDING.lastKey(SHARD) - first);
  }

  /** New and old keys, clustered ones, and the shard's two ends. */
  private long anyKey(Table table) {
    return switch (random.nextInt(10)) {
      case 0 -> SHARDING.firstKey(SHARD) + random.nextInt(50);
      case 1 -> SHARDING.lastKey(SHARD) - random.nextInt(50);
      case 2, 3, 4, 5 -> freshKey();
      default -> {
        Long old = expected.get(table).ceilingKey(freshKey());
        yield old == null ? freshKey() : old;
      }
    };
  }

  private byte[] row(int size) {
    byte[] row = new byte[size];
    random.nextBytes(row);
    return row;
  }

  /** With a few bytes in the place of a few others, so that it is stored as a patch. */
  private byte[] edited(byte[] row) {
    int from = random.nextInt(row.length + 1);
    int to = Math.min(row.length, from + random.nextInt(8));
    byte[] between = row(random.nextInt(8));
    return ByteBuffer.allocate(row.length - (to - from) + between.length)
        .put(row, 0, from)
        .put(between)
        .put(row, to, row.length - to)
        .array();
  }

  private static String show(byte[] row) {
    return row == null ? null : HexFormat.of().formatHex(row);
  }

  private static byte[] rest(ChunkReader row) {
    ByteWriter out = new ByteWriter();
    row.copyRest(out);
    return out.toBytes();
  }

  private void requireScan(RowReader rows, Table table, long first, long last) {
    List<Map.Entry<Long, String>> found = new ArrayList<>();
    rows.scan(table, first, last, (key, row) -> found.add(Map.entry(key, show(row))));
    assertThat(found)
        .isEqualTo(List.copyOf(expected.get(table).subMap(first, true, last, true).entrySet()));
  }

  private void randomOperation(Shard shard) {
    Table table = TABLES.get(random.nextInt(TABLES.size()));
    NavigableMap<Long, String> rows = expected.get(table);
    long key = anyKey(table);
    int choice = random.nextInt(10_000);
    if (choice < 2) {
      shard.clear(table);
      rows.clear();
    } else if (choice < 100) {
      requireScan(shard, table, key, Math.max(key, anyKey(table)));
    } else if (choice < 1500) {
      shard.delete(table, key);
      rows.remove(key);
    } else if (choice < 4000) {
      assertThat(show(shard.get(table, key))).isEqualTo(rows.get(key));
    } else {
      byte[] old = shard.get(table, key);
      byte[] row = old == null || random.nextInt(4) == 0 ? row(random.nextInt(160)) : edited(old);
      shard.put(table, key, row);
      rows.put(key, show(row));
    }
  }

  @Test
  void aShardAgreesWithATreeMapThroughStagesEpochsAndCompaction() throws IOException {
    CompactionLimits limits = new CompactionLimits(3000, 20_000, 4, 0.3);
    for (int i = 0; i < 120; i++) {
      int operations = random.nextInt(3) == 0 ? random.nextInt(1200) : random.nextInt(40);
      epoch(
          1 + random.nextInt(3),
          limits,
          shard -> {
            for (int done = 0; done < operations; done++) {
              randomOperation(shard);
            }
          });
      expected.get(SCRATCH).clear();
      try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
        for (Table table : TABLES) {
          requireScan(view, table, 0, Long.MAX_VALUE);
          expected
              .get(table)
              .forEach(
                  (key, row) -> {
                    assertThat(show(view.get(table, key))).isEqualTo(row);
                    assertThat(show(view.parse(table, key, ShardTest::rest))).isEqualTo(row);
                  });
        }
      }
    }
    assertThat(compactedBytes).isPositive();
  }

  /** The policy draws lots by the epoch, so each first epoch gives other ones. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, 2_000, 3_000})
  void churnLeavesTheStackShallowAndTheGarbageBounded(long firstEpoch) throws IOException {
    manifest =
        new Manifest(
            firstEpoch, 0, Cut.EMPTY, ResolutionState.EMPTY, manifest.segments(), EpochReport.NONE);
    random.setSeed(1);
    CompactionLimits limits = limits(16_000, 200_000).withUnknownFreeSpace();
    long[] keys = new long[10_000];
    epoch(
        1,
        limits,
        shard -> {
          for (int i = 0; i < keys.length; i++) {
            keys[i] = freshKey();
            shard.put(PACKED, keys[i], row(100));
          }
        });
    long live = storedBytes();
    // The bottom layer, the deepest tier that may wait for its budget, and a tier of young ones.
    int maxDepth =
        (int) (1 + Compactor.deepestTier(limits.ratio()) + Math.ceil(Compactor.YOUNG_RATIO));
    for (int i = 0; i < 200; i++) {
      epoch(
          1,
          limits,
          shard ->
              random.ints(150, 0, keys.length).forEach(k -> shard.put(PACKED, keys[k], row(100))));
      assertThat(storedBytes()).isLessThan(2 * live);
      try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
        LayerStack stack = new LayerStack(view.layers());
        LongStream.concat(LongStream.of(freshKey()), LongStream.of(keys).limit(200))
            .forEach(
                key -> assertThat(stack.column(PACKED, key)).hasSizeLessThanOrEqualTo(maxDepth));
      }
    }
    long written = 3 * live;
    assertThat(compactedBytes).isLessThan(3 * written);
  }

  @Test
  void smallChangesToLargeRowsWriteLittleAndLeaveEachRowInFewPieces() throws IOException {
    CompactionLimits unmerged = new CompactionLimits(1, 1 << 30, 1e9, 9);
    long[] keys = LongStream.generate(this::freshKey).limit(200).toArray();
    epoch(1, unmerged, shard -> LongStream.of(keys).forEach(k -> shard.put(PACKED, k, row(1000))));
    long whole = storedBytes();
    Consumer<Shard> edit =
        shard ->
            LongStream.of(keys).forEach(k -> shard.put(PACKED, k, edited(shard.get(PACKED, k))));
    for (int steps = 1; steps <= 7; steps++) {
      epoch(1, unmerged, edit);
    }
    assertThat(storedBytes()).isLessThan(whole * 13 / 10);
    epoch(1, unmerged, edit);
    assertThat(storedBytes()).as("with the rows written anew").isGreaterThan(2 * whole);
  }

  @Test
  void aSmallLayerBeneathFewLargeOnesIsNotMerged() throws IOException {
    for (int rows : new int[] {20, 2000, 2000}) {
      epoch(
          1,
          limits(1, 1 << 30),
          shard -> LongStream.range(0, rows).forEach(i -> shard.put(PACKED, freshKey(), row(100))));
    }
    assertThat(compactedBytes).isZero();
  }

  @Test
  void onAFullDiskTheRecordIsNotRewrittenForALittleGarbageAndOtherFamiliesAre() throws IOException {
    CompactionLimits cramped = limits(1, 1 << 30).within(1 << 30, 0);
    long[] keys = LongStream.generate(this::freshKey).limit(4000).toArray();
    for (Table table : List.of(InferenceTables.REDIRECTS, PACKED)) {
      for (int rows : new int[] {keys.length, keys.length / 4, 0}) {
        epoch(
            1,
            cramped,
            shard -> LongStream.of(keys).limit(rows).forEach(k -> shard.put(table, k, row(100))));
      }
      assertThat(compactedBytes > 0).isEqualTo(table.equals(PACKED));
    }
  }

  @Test
  void anEpochWithoutWritesMergesOnlyIfItIsUnhurried() throws IOException {
    CompactionLimits unmerged = new CompactionLimits(1, 1 << 30, 1e9, 9);
    long[] keys = LongStream.generate(this::freshKey).limit(2000).toArray();
    for (int i = 0; i < 3; i++) {
      epoch(1, unmerged, shard -> LongStream.of(keys).forEach(k -> shard.put(PACKED, k, row(100))));
    }
    long before = storedBytes();
    epoch(0, limits(1, 1 << 20), shard -> {});
    assertThat(storedBytes()).isEqualTo(before);
    epoch(0, limits(1, 1 << 20).forIdleEpoch(), shard -> {});
    assertThat(storedBytes()).isLessThan(before / 2);
  }

  @Test
  void onAFullDiskADayMergesOnlyOnceThatFreesMuch() throws IOException {
    CompactionLimits day = limits(1, 1 << 16).within(1 << 30, 0.1).forDay();
    long[] keys = LongStream.generate(this::freshKey).limit(8000).toArray();
    epoch(1, day, shard -> LongStream.of(keys).forEach(k -> shard.put(PACKED, k, row(100))));
    long live = storedBytes();
    Consumer<Shard> replace =
        shard ->
            random.ints(400, 0, keys.length).forEach(i -> shard.put(PACKED, keys[i], row(100)));
    for (int days = 0; days < 3; days++) {
      epoch(1, day, replace);
    }
    assertThat(compactedBytes).isZero();

    for (int days = 0; days < 40; days++) {
      epoch(1, day, replace);
    }
    assertThat(storedBytes()).as("after days without a pause").isLessThan(live * 5 / 2);
  }

  @Test
  void aTierOfTheRecordIsMergedOnlyWithTheRoomForAllOfIt() throws IOException {
    addLayers(InferenceTables.REDIRECTS, 50);
    CompactionLimits limits = limits(1, storedBytes() / 16);

    epoch(0, limits.within(storedBytes() / 4, 0.1).betweenDays(), shard -> {});
    assertThat(compactedBytes).isZero();
    epoch(0, limits.within(storedBytes(), 0.1).betweenDays(), shard -> {});
    assertThat(compactedBytes).isPositive();
  }

  @Test
  void smallEpochsDoNotMakeTheMergesThatDaysHaveLeft() throws IOException {
    addLayers(PACKED, 20);
    long stored = storedBytes();

    for (int i = 0; i < 8; i++) {
      epoch(1, limits(10_000, stored / 16), shard -> shard.put(PACKED, freshKey(), row(1)));
    }

    assertThat(compactedBytes).isLessThan(stored / 4);
  }

  private void addLayers(Table table, int layers) throws IOException {
    CompactionLimits unmerged = new CompactionLimits(1, 1 << 30, 1e9, 9);
    for (int i = 0; i < layers; i++) {
      epoch(
          1,
          unmerged,
          shard -> LongStream.range(0, 2000).forEach(k -> shard.put(table, freshKey(), row(100))));
    }
  }

  @Test
  void tablesBeyondTheFirstWordAreStoredInTheirFamiliesAndClearedOneByOne() throws IOException {
    List<Table> tables =
        IntStream.of(64, 127, 128, 160, 222, 223)
            .mapToObj(id -> new Table(id, "table " + id, Table.Kind.PACKED))
            .toList();
    long key = freshKey();
    byte[] row = row(100);
    epoch(1, limits(1, 1 << 20), shard -> tables.forEach(table -> shard.put(table, key, row)));
    assertThat(manifest.segments().get(SHARD))
        .extracting(Segment::family)
        .containsExactlyInAnyOrder(TableFamily.values());

    epoch(1, limits(1, 1 << 20), shard -> List.of(1, 5).forEach(i -> shard.clear(tables.get(i))));
    epoch(
        1,
        limits(1, 1 << 20),
        shard ->
            assertThat(tables.stream().map(table -> shard.get(table, key)))
                .containsExactly(row, null, row, row, row, null));
  }

  @Test
  void aGenerationThatIsClearedIsDroppedWithoutWritingAnything() throws IOException {
    Table keys = InferenceTables.of(0).keys();
    for (int i = 0; i < 2; i++) {
      epoch(
          1,
          limits(1, 1 << 20),
          shard -> {
            for (int rows = 0; rows < 2000; rows++) {
              List.of(InferenceTables.REDIRECTS, PACKED, keys)
                  .forEach(table -> shard.put(table, freshKey(), row(100)));
            }
          });
    }
    List<Segment> before = manifest.segments().get(SHARD);
    epoch(1, limits(1, 1 << 20), shard -> shard.clear(keys));
    assertThat(manifest.segments().get(SHARD))
        .hasSize(4)
        .isEqualTo(
            before.stream().filter(one -> one.family() != TableFamily.GENERATION_0).toList());
  }

  @Test
  void aClearedTablesSegmentStaysWhileASegmentAboveItHoldsPatchesOnIt() throws IOException {
    Table entities = InferenceTables.of(0).entities();
    CompactionLimits unmerged = new CompactionLimits(1, 1 << 30, 1e9, 9);
    long[] keys = LongStream.generate(this::freshKey).limit(200).toArray();
    epoch(
        1, unmerged, shard -> LongStream.of(keys).forEach(k -> shard.put(entities, k, row(1000))));
    epoch(
        1,
        unmerged,
        shard -> {
          for (long key : keys) {
            shard.put(entities, key, edited(shard.get(entities, key)));
            shard.put(InferenceTables.of(0).keys(), key, row(100));
          }
        });
    epoch(1, unmerged, shard -> shard.clear(entities));

    // A merge may take any of the oldest layers without the one that clears.
    try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
      for (int layers = 1; layers <= view.layers().size(); layers++) {
        LayerStack oldest = new LayerStack(view.layers().subList(0, layers));
        assertThatCode(() -> oldest.scan(entities, (key, row) -> true)).doesNotThrowAnyException();
      }
      assertThat(view.get(entities, keys[0])).isNull();
    }
  }

  @Test
  void aRowThatIsEditedAndThenReplacedInOneStageLosesItsPatch() throws IOException {
    CompactionLimits unmerged = new CompactionLimits(1, 1 << 30, 1e9, 9);
    Table cleared = InferenceTables.of(0).entities();
    long replaced = freshKey();
    long deleted = freshKey();
    byte[] last = row(10);
    for (boolean edits : List.of(false, true)) {
      epoch(
          1,
          unmerged,
          shard -> {
            for (Table table : List.of(PACKED, cleared)) {
              for (long key : List.of(replaced, deleted)) {
                shard.put(table, key, edits ? edited(shard.get(table, key)) : row(1000));
              }
            }
            if (edits) {
              shard.delete(PACKED, deleted);
              shard.put(PACKED, replaced, last);
              shard.clear(cleared);
              shard.put(cleared, replaced, last);
            }
          });
    }

    try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
      for (Table table : List.of(PACKED, cleared)) {
        expected.get(table).put(replaced, show(last));
        requireScan(view, table, 0, Long.MAX_VALUE);
      }
    }
  }

  @Test
  void aHugeRowIsParsedInLittleMemoryAlsoOnceItHasBeenEdited() throws IOException {
    CompactionLimits unmerged = new CompactionLimits(1, 1 << 30, 1e9, 9);
    long key = freshKey();
    byte[] huge = row(16 << 20);
    for (byte first = 1; first <= 2; first++) {
      huge[0] = first;
      epoch(1, unmerged, shard -> shard.put(PACKED, key, huge.clone()));
      try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        long[] allocatedAtStart = {0};
        long parsed =
            view.parse(
                PACKED,
                key,
                row -> {
                  allocatedAtStart[0] = threads.getCurrentThreadAllocatedBytes() - before;
                  return row.varint();
                });
        assertThat(parsed).isEqualTo(first);
        assertThat(allocatedAtStart[0]).isLessThan(huge.length / 4);
      }
    }
    epoch(1, unmerged, shard -> shard.delete(PACKED, key));
    try (ShardView view = local.environment.segments().open(manifest, SHARD)) {
      assertThat(view.parse(PACKED, key, ChunkReader::varint)).isNull();
    }
  }

  private long storedBytes() {
    return Segment.bytesOf(manifest.segments().get(SHARD));
  }

  @Test
  void aTaskThatIsRunAgainStartsWithoutItsWritesAndGivesTheSameBytes() {
    long key = freshKey();
    Stage stage =
        (shard, exchange, counters) -> {
          assertThat(shard.get(PACKED, key)).isNull();
          shard.put(PACKED, key, new byte[] {1});
        };
    ShardTask task = new ShardTask(stage, SHARDING, SHARD, List.of());
    assertThat(task.run(local.environment, List.of(), List.of()).writes().bytes())
        .isNotEmpty()
        .isEqualTo(task.run(local.environment, List.of(), List.of()).writes().bytes());
  }

  @Test
  void aKeyOfAnotherShardIsRefused() {
    assertThatThrownBy(
            () -> epoch(1, CompactionLimits.DEFAULT, shard -> shard.put(PACKED, 0, row(1))))
        .hasMessageContaining("not on shard 2");
  }
}
