package coref.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import coref.store.TestSeeds;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

public final class SegmentTest {
  static final Table TEXT = new Table(0, "text", Table.Kind.TEXT);
  static final Table GROUPED = new Table(1, "grouped", Table.Kind.GROUPED_TEXT);
  public static final Table PACKED = new Table(63, "packed", Table.Kind.PACKED);

  private final Random random = TestSeeds.random();

  public static RowCursor cursor(NavigableMap<Long, byte[]> rows) {
    Iterator<Map.Entry<Long, byte[]>> entries = rows.entrySet().iterator();
    return new RowCursor() {
      private Map.Entry<Long, byte[]> entry;

      @Override
      public boolean next() {
        entry = entries.hasNext() ? entries.next() : null;
        return entry != null;
      }

      @Override
      public long key() {
        return entry.getKey();
      }

      @Override
      public byte[] row() {
        return entry.getValue();
      }
    };
  }

  /** A segment with these rows in both tables. */
  private static byte[] write(NavigableMap<Long, byte[]> rows) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentWriter writer = new SegmentWriter(out, true);
    writer.write(TEXT, cursor(rows));
    writer.write(PACKED, cursor(rows));
    writer.finish();
    return out.toByteArray();
  }

  private NavigableMap<Long, byte[]> rows(int count, LongSupplier keys) {
    NavigableMap<Long, byte[]> rows = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      byte[] text =
          ("director of company " + random.nextInt(999)).repeat(random.nextInt(4)).getBytes(UTF_8);
      rows.put(keys.getAsLong(), random.nextInt(10) == 0 ? Layer.TOMBSTONE : text);
    }
    return rows;
  }

  private long uniform() {
    return random.nextLong() >>> 1;
  }

  private static String show(byte[] row) {
    return row == null ? "absent" : Layer.isTombstone(row) ? "tombstone" : Arrays.toString(row);
  }

  private static List<String> show(RowCursor cursor) {
    List<String> rows = new ArrayList<>();
    while (cursor.next()) {
      rows.add(cursor.key() + show(cursor.row()));
    }
    return rows;
  }

  @Test
  void readsAgreeWithATreeMapHoweverTheKeysLie() throws IOException {
    List<LongSupplier> distributions =
        List.of(
            this::uniform,
            () -> Sharding.shortKey(uniform()) + (random.nextInt(20) == 0 ? 1 : 0),
            () -> random.nextBoolean() ? 0 : Long.MAX_VALUE,
            () -> random.nextInt(5000),
            () -> Long.MAX_VALUE - random.nextInt(5000),
            () -> uniform() >>> random.nextInt(63),
            () -> random.nextInt(100) == 0 ? uniform() : (1L << 60) + random.nextInt(1 << 20));
    for (LongSupplier keys : distributions) {
      for (int count : new int[] {0, 1, 30, 4000}) {
        NavigableMap<Long, byte[]> rows = rows(count, keys);
        SegmentReader reader = SegmentReader.of(write(rows));
        for (Table table : List.of(TEXT, PACKED)) {
          for (long key : rows.keySet()) {
            assertThat(show(get(reader, table.id(), key))).isEqualTo(show(rows.get(key)));
            assertThat(show(get(reader, table.id(), key ^ 1))).isEqualTo(show(rows.get(key ^ 1)));
          }
          assertThat(show(reader.cursor(table.id(), 0, Long.MAX_VALUE)))
              .isEqualTo(show(cursor(rows)));
          for (int i = 0; i < 10; i++) {
            long first = keys.getAsLong();
            long last = Math.max(first, keys.getAsLong());
            assertThat(show(reader.cursor(table.id(), first, last)))
                .isEqualTo(show(cursor(rows.subMap(first, true, last, true))));
          }
        }
      }
    }
  }

  @Test
  void aScanOfAGroupFindsItsRowsAndReadsNoBlockWithoutAny() throws IOException {
    long within = (1L << Table.GROUP_BITS) - 1;
    LongSupplier evenGroups =
        () -> (2L * random.nextInt(50)) << Table.GROUP_BITS | (uniform() & within);
    NavigableMap<Long, byte[]> rows = rows(400, evenGroups);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentWriter writer = new SegmentWriter(out, true);
    writer.write(GROUPED, cursor(rows));
    writer.finish();
    SegmentReader reader = SegmentReader.of(out.toByteArray());
    for (long first = 0; first < 100L << Table.GROUP_BITS; first += within + 1) {
      assertThat(show(reader.cursor(GROUPED.id(), first, first + within)))
          .isEqualTo(show(cursor(rows.subMap(first, true, first + within, true))));
    }

    // One block with groups 0 and 2, and then a wrong byte in it.
    out.reset();
    writer = new SegmentWriter(out, true);
    writer.write(
        GROUPED, cursor(new TreeMap<>(Map.of(0L, new byte[1], 2 * (within + 1), new byte[1]))));
    writer.finish();
    byte[] damaged = out.toByteArray();
    damaged[Long.BYTES + Integer.BYTES] ^= 1;
    SegmentReader unread = SegmentReader.of(damaged);
    assertThat(show(unread.cursor(GROUPED.id(), within + 1, 2 * within + 1))).isEmpty();
    assertThatThrownBy(() -> show(unread.cursor(GROUPED.id(), 0, within)))
        .isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void aFilterFollowsTheOrderOfEvenKeysAndStillFiltersClusteredOnes() {
    LongSupplier clustered = () -> uniform() >>> random.nextInt(30);
    for (LongSupplier keys : List.of(this::uniform, clustered)) {
      long[] held = LongStream.generate(keys).limit(20_000).sorted().toArray();
      KeyBloomFilter filter = KeyBloomFilter.of(LongList.of(held), Table.Kind.PACKED);
      assertThat(filter.keysPerLine() == KeyBloomFilter.HASHED).isEqualTo(keys == clustered);
      assertThat(LongStream.of(held).mapToObj(HashedKey::new).allMatch(filter::mightContain))
          .isTrue();
      assertThat(
              LongStream.of(held)
                  .skip(1)
                  .filter(key -> filter.mightContain(new HashedKey(key - 1)))
                  .count())
          .isLessThan(held.length / 25);
    }
  }

  @Test
  void theFilterOfTextLetsHardlyAnyAbsentKeyPass() {
    long[] held = LongStream.generate(this::uniform).limit(100_000).sorted().toArray();
    KeyBloomFilter filter = KeyBloomFilter.of(LongList.of(held), Table.Kind.TEXT);

    LongStream absent = LongStream.of(held).skip(1).map(key -> key - 1);

    assertThat(absent.mapToObj(HashedKey::new).filter(filter::mightContain).count())
        .isLessThan(held.length / 300);
  }

  @Test
  void aHugeRowIsReadBackAmongSmallOnes() throws IOException {
    NavigableMap<Long, byte[]> rows = rows(100, this::uniform);
    byte[] huge = new byte[20_000_000];
    random.nextBytes(huge);
    rows.put(1L << 62, huge);
    SegmentReader reader = SegmentReader.of(write(rows));
    rows.forEach(
        (key, row) -> {
          assertThat(Arrays.equals(get(reader, TEXT.id(), key), row)).isTrue();
          assertThat(Arrays.equals(get(reader, PACKED.id(), key), row)).isTrue();
        });
  }

  @Test
  void aLargeRowIsStreamedWholeAndDamageBeyondWhatTheParserReadsIsNoticed() throws IOException {
    byte[] large = new byte[3 * LargeRowReader.MIN_BYTES];
    random.nextBytes(large);
    byte[] segment = write(new TreeMap<>(Map.of(5L, new byte[9], 7L, large)));
    SegmentReader reader = SegmentReader.of(segment);
    ByteWriter streamed = new ByteWriter();
    reader.parseIfLarge(
        PACKED.id(),
        7,
        row -> {
          row.copyRest(streamed);
          return true;
        });
    assertThat(Arrays.equals(streamed.toBytes(), large)).isTrue();
    assertThat(reader.parseIfLarge(PACKED.id(), 5, ChunkReader::hasMore)).isNull();
    assertThat(reader.parseIfLarge(PACKED.id(), 6, ChunkReader::hasMore)).isNull();

    // The row is in both tables, and takes half of the file in each.
    segment[segment.length / 4] ^= 1;
    segment[segment.length / 4 * 3] ^= 1;
    assertThatThrownBy(() -> reader.parseIfLarge(PACKED.id(), 7, ChunkReader::hasMore))
        .isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void theSameRowsGiveTheSameBytesWithATrainedDictionaryOrWithout() throws IOException {
    for (int count : new int[] {5000, TextCodec.LARGE_BYTES / 30}) {
      NavigableMap<Long, byte[]> rows = rows(count, this::uniform);
      byte[] segment = write(rows);
      assertThat(Arrays.equals(write(rows), segment)).isTrue();
      RowCursor read = SegmentReader.of(segment).cursor(TEXT.id(), 0, Long.MAX_VALUE);
      rows.forEach(
          (key, row) -> requireSame(read.next() && read.key() == key ? read.row() : null, row));
    }
  }

  @Test
  void aTrainedDictionaryIsBorrowedAndARawOneIsNot() throws IOException {
    SegmentReader small = SegmentReader.of(write(rows(5000, this::uniform)));
    SegmentReader large = SegmentReader.of(write(rows(TextCodec.LARGE_BYTES / 30, this::uniform)));
    NavigableMap<Long, byte[]> rows =
        rows(TextCodec.MIN_DICTIONARY_TABLE_BYTES / 20, this::uniform);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentWriter writer = new SegmentWriter(out, true);
    writer.reuseDictionaries(large);
    writer.reuseDictionaries(small);
    writer.write(TEXT, cursor(rows));
    writer.finish();

    SegmentReader borrower = SegmentReader.of(out.toByteArray());
    assertThat(borrower.trainedDictionary(TEXT.id()).orElseThrow())
        .isEqualTo(large.trainedDictionary(TEXT.id()).orElseThrow());
    rows.forEach((key, row) -> requireSame(get(borrower, TEXT.id(), key), row));
  }

  @Test
  void keysOutOfOrderAreRefused() {
    assertThatThrownBy(() -> write(rows(5, this::uniform).descendingMap()))
        .hasMessageContaining("ascending");
  }

  @Test
  void damageToAnyByteGivesAnErrorOrTheRightAnswer() throws IOException {
    NavigableMap<Long, byte[]> rows = rows(70, this::uniform);
    byte[] intact = write(rows);
    for (int at = 0; at < intact.length; at++) {
      byte[] flipped = intact.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(8));
      requireNoWrongAnswer(flipped, rows);
    }
    for (int at = 0; at < intact.length; at += 8) {
      byte[] zeroed = intact.clone();
      Arrays.fill(zeroed, at, Math.min(at + 64, intact.length), (byte) 0);
      requireNoWrongAnswer(zeroed, rows);
      requireNoWrongAnswer(Arrays.copyOf(intact, at), rows);
    }
  }

  private static void requireNoWrongAnswer(byte[] damaged, NavigableMap<Long, byte[]> rows) {
    unlessCorrupt(
        () -> {
          SegmentReader reader = SegmentReader.of(damaged);
          for (Table table : List.of(TEXT, PACKED)) {
            rows.forEach(
                (key, row) -> unlessCorrupt(() -> requireSame(get(reader, table.id(), key), row)));
            unlessCorrupt(
                () -> {
                  RowCursor cursor = reader.cursor(table.id(), 0, Long.MAX_VALUE);
                  rows.forEach(
                      (key, row) ->
                          requireSame(
                              cursor.next() && cursor.key() == key ? cursor.row() : null, row));
                });
          }
        });
  }

  private static void requireSame(byte[] found, byte[] expected) {
    if (!Arrays.equals(found, expected)
        || Layer.isTombstone(found) != Layer.isTombstone(expected)) {
      throw new AssertionError("read " + show(found) + " in place of " + show(expected));
    }
  }

  private static void unlessCorrupt(Runnable check) {
    try {
      check.run();
    } catch (CorruptSegmentException expected) {
      // An error is a fair outcome.
    }
  }

  private static byte[] get(SegmentReader reader, int table, long key) {
    LayerRow found = reader.get(table, key);
    return found == null ? null : found.row();
  }
}
