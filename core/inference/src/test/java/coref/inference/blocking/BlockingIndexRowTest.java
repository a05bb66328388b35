package coref.inference.blocking;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteWriter;
import coref.inference.blocking.BlockingKeyUpdates.KeyUpdate;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.schema.EntityIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BlockingIndexRowTest {
  private static final long SHORT_ID = EntityIds.allocate(Long.MAX_VALUE, 1, id -> true);

  private record Posting(long entity, int rank, int signature) {
    KeyUpdate update(Operation operation) {
      return new KeyUpdate(entity, rank << 5 | operation.ordinal(), signature, 0);
    }
  }

  /** The row that lists these, and counts so many further holders. */
  private static byte[] row(long unlisted, List<Posting> postings) {
    byte[] counted = new ByteWriter().varint(unlisted << 1 | 1).varint(0).toBytes();
    List<KeyUpdate> updates = new ArrayList<>();
    postings.forEach(posting -> updates.add(posting.update(Operation.ADD)));
    byte[] row = new BlockingIndexRow().read(counted).apply(updates).changedRow();
    return row == null ? counted : row;
  }

  private static List<Posting> postings(BlockingIndexRow block) {
    return IntStream.range(0, block.listed())
        .mapToObj(at -> new Posting(block.entity(at), block.rank(at), block.signature(at)))
        .toList();
  }

  @Test
  void aKeyOfOneSmallEntityTakesEightBytes() {
    assertThat(row(0, List.of(new Posting(SHORT_ID, 0, 0xABCDEF)))).hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void theStoredLayoutIsUnchanged() {
    List<Posting> listed = List.of(new Posting(1L << 40, 2, 0xABCDEF), new Posting(1L << 50, 0, 5));
    assertThat(HexFormat.of().formatHex(row(28, listed)))
        .as("if the layout has to change, raise FormatVersions.TABLES too")
        .isEqualTo("8180800402efcdab80400500003900");
  }

  @Test
  void aRowKeepsIdsOfAnyLengthTheirRanksAndSignaturesAndTheUnlistedHolders() {
    List<Posting> listed =
        List.of(
            new Posting(Long.MAX_VALUE, 7, 0xFFFFFF),
            new Posting(SHORT_ID, 1, 0x800001),
            new Posting(0, 0, 0),
            new Posting(1, 0, 5));
    BlockingIndexRow block = new BlockingIndexRow();
    for (long unlisted : new long[] {0, 999_996}) {
      assertThat(postings(block.read(row(unlisted, listed)))).isEqualTo(listed);
      assertThat(block.holders()).isEqualTo(unlisted + 4);
    }
    assertThat(postings(block.read(row(3, List.of())))).isEmpty();
    assertThat(block.holders()).isEqualTo(3);
  }

  @Test
  void anUpdateThatChangesNothingGivesNoRow() {
    Posting posting = new Posting(SHORT_ID, 1, 7);
    BlockingIndexRow block = new BlockingIndexRow().read(row(0, List.of(posting)));

    assertThat(block.apply(List.of(posting.update(Operation.UPSERT))).changedRow()).isNull();
    assertThat(block.apply(List.of(posting.update(Operation.REMOVE))).changedRow()).isEmpty();
  }

  @Test
  void afterAnyUpdatesTheLargestHoldersAreListedInOrder() {
    Random random = new Random(1);
    BlockingIndexRow block = new BlockingIndexRow();
    byte[] row = null;
    for (int stage = 0; stage < 500; stage++) {
      Map<Long, Posting> expected = new HashMap<>();
      postings(block.read(row)).forEach(posting -> expected.put(posting.entity, posting));
      List<KeyUpdate> updates = new ArrayList<>();
      for (long entity : random.longs(random.nextInt(120), 0, 100).distinct().toArray()) {
        Posting posting = new Posting(entity, random.nextInt(4), random.nextInt(1 << 24));
        Operation operation = Operation.values()[random.nextInt(3)];
        updates.add(posting.update(operation));
        expected.compute(entity, (id, old) -> operation == Operation.REMOVE ? null : posting);
      }

      byte[] changed = block.apply(updates).changedRow();

      row = changed == null ? row : changed;
      List<Posting> largestFirst =
          expected.values().stream()
              .sorted(Comparator.comparing(Posting::rank).reversed().thenComparing(Posting::entity))
              .toList();
      assertThat(postings(block)).isEqualTo(largestFirst);
      assertThat(postings(block.read(row)))
          .isEqualTo(largestFirst.stream().limit(BlockingIndexRow.MAX_LISTED).toList());
    }
  }
}
