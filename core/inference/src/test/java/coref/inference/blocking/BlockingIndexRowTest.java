package coref.inference.blocking;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.blocking.BlockingKeyUpdates.KeyUpdate;
import coref.inference.schema.EntityIds;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BlockingIndexRowTest {
  private static final long SHORT_ID = EntityIds.allocate(Long.MAX_VALUE, 1, id -> true);

  @Test
  void aKeyOfOneSmallEntityTakesEightBytes() {
    assertThat(new BlockingIndexRow(1, List.of(KeyUpdate.stored(SHORT_ID, 0, 0xABCDEF))).toRow())
        .hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void theStoredLayoutIsUnchanged() {
    List<KeyUpdate> listed =
        List.of(KeyUpdate.stored(1L << 40, 2, 0xABCDEF), KeyUpdate.stored(1L << 50, 0, 5));
    assertThat(HexFormat.of().formatHex(new BlockingIndexRow(30, listed).toRow()))
        .as("if the layout has to change, raise FormatVersions.TABLES too")
        .isEqualTo("8180800402efcdab80400500003900");
  }

  @Test
  void aRowKeepsIdsOfAnyLengthTheirRanksAndSignaturesAndTheUnlistedHolders() {
    List<KeyUpdate> listed =
        List.of(
            KeyUpdate.stored(Long.MAX_VALUE, 7, 0xFFFFFF),
            KeyUpdate.stored(SHORT_ID, 1, 0x800001),
            KeyUpdate.stored(0, 0, 0),
            KeyUpdate.stored(1, 0, 5));
    for (BlockingIndexRow block :
        List.of(
            new BlockingIndexRow(4, listed),
            new BlockingIndexRow(1_000_000, listed),
            new BlockingIndexRow(3, List.of()))) {
      assertThat(BlockingIndexRow.of(block.toRow(), List.of())).isEqualTo(block);
    }
  }
}
