package coref.inference.blocking;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.blocking.Postings.Posting;
import coref.inference.schema.Ids;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BlockTest {
  private static final long SHORT_ID = Ids.mint(Long.MAX_VALUE, 1, id -> true);

  @Test
  void aKeyOfOneSmallEntityTakesEightBytes() {
    assertThat(new Block(1, List.of(Posting.stored(SHORT_ID, 0, 0xABCDEF))).toRow())
        .hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void aRowKeepsIdsOfAnyLengthTheirRanksAndSignaturesAndTheUnlistedHolders() {
    List<Posting> listed =
        List.of(
            Posting.stored(Long.MAX_VALUE, 7, 0xFFFFFF),
            Posting.stored(SHORT_ID, 1, 0x800001),
            Posting.stored(0, 0, 0),
            Posting.stored(1, 0, 5));
    for (Block block :
        List.of(new Block(4, listed), new Block(1_000_000, listed), new Block(3, List.of()))) {
      assertThat(Block.of(block.toRow(), List.of())).isEqualTo(block);
    }
  }
}
