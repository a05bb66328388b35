package coref.store.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coref.dataflow.Table;
import coref.store.BlobStore;
import coref.store.segment.DamagedSegment;
import coref.store.segment.SegmentBytes.Salt;
import coref.store.segment.SegmentTest;
import coref.store.segment.SegmentWriter;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage's view of a segment of which every copy is damaged. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
final class SegmentCopiesTest {
  private static final Table TABLE = new Table(8, "verdicts", Table.Kind.PACKED);
  private static final int ROWS = 1_000;
  private static final int ROWS_IN_A_BLOCK = 20;
  private static final int ENTRY = 16 << 10;

  /** A byte of the index, counted from the end. */
  private static final int INDEX = -500;

  /** Segments have had no salt before version 8. */
  @Parameter boolean salted;

  @TempDir Path dir;
  private int written;
  private byte[] whole;
  private Segment segment;

  @BeforeEach
  void write() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    int checksum = write(out, ROWS, "row");
    whole = out.toByteArray();
    segment =
        new Segment(
            TableFamily.RECORD,
            1,
            whole.length,
            checksum,
            lastSalt(),
            0,
            Long.MAX_VALUE,
            List.of());
  }

  @Test
  void oneBitInTheLastCopyCostsOneBlock() throws IOException {
    byte[] zeros = new byte[whole.length];
    assertThat(lost(null, zeros, flipped(5_000), zeros)).isBetween(1, ROWS_IN_A_BLOCK);
  }

  @Test
  void aBlockIsKeptIfAnyCopyHasIt() throws IOException {
    assertThat(lost(null, flipped(2_000, 8_000), flipped(5_000, 8_000), flipped(2_000, 5_000)))
        .isZero();
    assertThat(lost(flipped(2_000), flipped(5_000))).as("with the cache").isZero();
  }

  @Test
  void aBlockMayBeginInASoundEntryAndEndInADamagedOne() throws IOException {
    assertThat(lost(null, flipped(ENTRY - 1, ENTRY + 5_000), flipped(ENTRY))).isZero();
  }

  @Test
  void oneCopysIndexAndListLeadToAnothersBlocks() throws IOException {
    assertThat(lost(null, flipped(2_000, INDEX, -1), flipped(2_000, 5_000, -3_000)))
        .isBetween(1, ROWS_IN_A_BLOCK);
  }

  @Test
  void withoutAnyIndexOrListTheCopiesTakeTurns() throws IOException {
    assertThat(lost(null, flipped(2_000, 8_000, INDEX, -1), flipped(20, 5_000, 11_000, INDEX, -1)))
        .isZero();
  }

  @Test
  void anotherSegmentInThePlaceOfOneCopyDoesNotSpoilTheOthers() throws IOException {
    ByteArrayOutputStream other = new ByteArrayOutputStream();
    write(other, 2 * ROWS, "another row");
    assertThat(lost(null, other.toByteArray(), flipped(5_000))).isBetween(1, ROWS_IN_A_BLOCK);
  }

  @Test
  void anotherSegmentNeverPassesForTheLostOne() throws IOException {
    for (int rows : new int[] {1, ROWS / 2, ROWS - 1, ROWS, ROWS + 1, 2 * ROWS}) {
      byte[] other = another(rows);
      assertThat(lost(null, other)).as("%d rows on a bookie", rows).isEqualTo(ROWS);
      assertThat(lost(other)).as("%d rows in the cache", rows).isEqualTo(ROWS);
      assertThat(lost(null, other, flipped(5_000, -1)))
          .as("%d rows beside a copy", rows)
          .isBetween(1, ROWS_IN_A_BLOCK);
    }
  }

  @Test
  void norDoesOneThatWasCutShort() throws IOException {
    byte[] other = another(ROWS / 2);
    assertThat(lost(null, Arrays.copyOf(other, other.length - 1))).isEqualTo(ROWS);
  }

  @Test
  void aCopyThatItsLandmarksIdentifyGoesBeforeTheStartOfAnotherSegment() throws IOException {
    assertThat(lost(Arrays.copyOf(another(ROWS), whole.length / 2), flipped(5_000, -1)))
        .isBetween(1, ROWS_IN_A_BLOCK);
  }

  @Test
  void otherwiseTheCopyGoesFirstOfWhichMostIsSound() throws IOException {
    byte[] other = Arrays.copyOf(another(ROWS), whole.length / 2);
    assertThat(lost(other, Arrays.copyOf(flipped(0), whole.length - 200))).isZero();
  }

  @Test
  void norDoesADamagedOneOfTheSameLength() throws IOException {
    assumeTrue(salted);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(out, ROWS, "foe");
    byte[] other = out.toByteArray();
    assertThat(other).hasSameSizeAs(whole);
    other[5_000] ^= 1;
    assertThat(lost(null, other)).isEqualTo(ROWS);
    assertThat(lost(other)).isEqualTo(ROWS);
  }

  @Test
  void anotherSegmentOverTheStartOfACopyCostsWhatItCovers() throws IOException {
    byte[] other = another(ROWS / 4);
    byte[] mixed = whole.clone();
    System.arraycopy(other, 0, mixed, 0, other.length);
    assertThat(lost(null, mixed)).isBetween(ROWS / 4, ROWS / 2);
    mixed[mixed.length + INDEX] ^= 1;
    assertThat(lost(null, mixed)).isEqualTo(ROWS);
  }

  @Test
  void aCopyOfTheWrongLengthServesIfItIsNoOtherSegment() throws IOException {
    assertThat(lost(null, Arrays.copyOf(flipped(5_000), whole.length + 9)))
        .isBetween(1, ROWS_IN_A_BLOCK);
    assertThat(lost(null, Arrays.copyOf(whole, whole.length - 9))).isZero();
  }

  @Test
  void aCopyThatHasGrownAndLostItsEndKeepsItsBlocks() throws IOException {
    for (int damaged : new int[] {9, 80, 150, 500, 5_000}) {
      for (int filler : new int[] {0, 0x55}) {
        byte[] copy = Arrays.copyOf(whole, whole.length + 700);
        Arrays.fill(copy, whole.length - damaged, copy.length, (byte) filler);
        int expected = lost(Arrays.copyOf(copy, whole.length));
        assertThat(expected).isLessThan(ROWS / 10);
        assertThat(lost(copy)).as("%d bytes in the cache", damaged).isEqualTo(expected);
        if (filler == 0 || damaged == 9 || damaged == 5_000) {
          assertThat(lost(null, copy)).as("%d bytes on a bookie", damaged).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void anOrdinaryReaderRefusesAnIntactOneOfTheSameLength() throws IOException {
    assumeTrue(salted);
    ByteArrayOutputStream other = new ByteArrayOutputStream();
    write(other, ROWS, "foe");
    try (SegmentCache cache = new SegmentCache(dir, new Bookies())) {
      Files.write(cache.fileOf(segment), other.toByteArray());
      assertThatThrownBy(() -> cache.open(List.of(segment)))
          .isInstanceOf(BlobStore.UnreadableBlobException.class);
    }
  }

  /** Without a salt, it looks like the start of a longer segment. */
  @Test
  void alsoOnABookieIfALittleNoiseHasTakenItsLastLandmark() throws IOException {
    assumeTrue(salted);
    byte[] copy = Arrays.copyOf(whole, whole.length + 700);
    Arrays.fill(copy, whole.length - 80, copy.length, (byte) 0x55);
    assertThat(lost(copy)).as("in the cache").isZero();
    assertThat(lost(null, copy)).isZero();
  }

  @Test
  void aByteMoreOrLessCostsOnlyTheBlocksFromThereOn() throws IOException {
    int at = whole.length * 2 / 3;
    for (int shift : new int[] {-1, 1, 9}) {
      byte[] copy = Arrays.copyOf(whole, whole.length + shift);
      System.arraycopy(whole, at, copy, at + shift, whole.length - at);
      assertThat(lost(copy)).as("%d in the cache", shift).isBetween(ROWS / 4, ROWS / 2);
      assertThat(lost(null, copy)).as("%d on a bookie", shift).isBetween(ROWS / 4, ROWS / 2);
    }
  }

  @Test
  void noBitOutsideTheBlocksMakesACopyPassForAnotherSegment() throws IOException {
    for (int offset = -120; offset < 40; offset++) {
      assertThat(lost(flipped(offset))).as("at %d", offset).isZero();
    }
  }

  /** Its blocks lie where the lost one's do, and have other keys. */
  private byte[] another(int count) throws IOException {
    NavigableMap<Long, byte[]> rows = new TreeMap<>();
    IntStream.range(0, count).forEach(key -> rows.put(2L * key + 1, row("foe", key)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(out, rows);
    return out.toByteArray();
  }

  @Test
  void noRowIsWrongAndASecondCopyNeverCostsOne() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      byte[] one = flipped(random.ints(8, -2_000, whole.length).toArray());
      byte[] two = flipped(random.ints(8, -2_000, whole.length).toArray());
      assertThat(lost(null, one, two))
          .as("seed %d", seed)
          .isLessThanOrEqualTo(Math.min(lost(one), lost(two)));
    }
  }

  private int write(ByteArrayOutputStream out, int count, String text) throws IOException {
    NavigableMap<Long, byte[]> rows = new TreeMap<>();
    IntStream.range(0, count).forEach(key -> rows.put((long) key, row(text, key)));
    return write(out, rows);
  }

  private int write(ByteArrayOutputStream out, NavigableMap<Long, byte[]> rows) throws IOException {
    written++;
    SegmentWriter writer = new SegmentWriter(out, true, lastSalt());
    writer.addLandmarks();
    writer.write(TABLE, SegmentTest.cursor(rows));
    return writer.finish();
  }

  private int lastSalt() {
    return salted ? written : Salt.NONE;
  }

  private static byte[] row(String text, int key) {
    return (text + " " + key).repeat(10).getBytes(UTF_8);
  }

  private byte[] flipped(int... offsets) {
    byte[] copy = whole.clone();
    for (int offset : offsets) {
      copy[Math.floorMod(offset, copy.length)] ^= 1;
    }
    return copy;
  }

  /** How many rows are in holes. All others must be right. */
  private int lost(byte[] cached, byte[]... onBookies) throws IOException {
    try (SegmentCache cache = new SegmentCache(dir, new Bookies(onBookies))) {
      if (cached != null) {
        Files.write(cache.fileOf(segment), cached);
      }
      int lost = 0;
      try (DamagedSegment left = cache.openSurvivors(segment, node -> true)) {
        for (int key = 0; key < ROWS; key++) {
          if (left.isHole(TABLE.id(), key)) {
            lost++;
          } else {
            assertThat(left.get(TABLE.id(), key)).isNotNull();
            assertThat(left.get(TABLE.id(), key).row()).isEqualTo(row("row", key));
          }
        }
      }
      Files.deleteIfExists(cache.fileOf(segment));
      return lost;
    }
  }

  /** Hands over a blob as a cluster does. */
  private final class Bookies implements BlobStore {
    private final List<byte[]> copies;

    Bookies(byte[]... copies) {
      this.copies = List.of(copies);
    }

    @Override
    public void readSurvivors(long id, Predicate<String> isGone, PartConsumer parts)
        throws IOException {
      boolean anyLost = false;
      for (int at = 0; at < whole.length; at += ENTRY) {
        int from = at;
        int to = Math.min(at + ENTRY, whole.length);
        if (copies.stream()
            .anyMatch(it -> it.length >= to && Arrays.equals(it, from, to, whole, from, to))) {
          parts.accept(from, Arrays.copyOfRange(whole, from, to));
        } else {
          anyLost = true;
        }
        if (anyLost) {
          for (int i = 0; i < copies.size(); i++) {
            int end = Math.min(copies.get(i).length, to == whole.length ? to + 1 : to);
            if (from < end && !Arrays.equals(copies.get(i), from, end, whole, from, to)) {
              parts.acceptDamaged(
                  "bookie " + i, from, Arrays.copyOfRange(copies.get(i), from, end));
            }
          }
        }
      }
    }

    @Override
    public long put(Path file, long epoch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void fetch(long id, Path file) throws IOException {
      throw new IOException("no copy is intact");
    }

    @Override
    public List<ListedBlob> list() {
      return List.of();
    }

    @Override
    public void delete(long id) {}
  }
}
