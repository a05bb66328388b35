package coref.store.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.TestSeeds;
import java.io.ByteArrayOutputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RowPatchTest {
  private final Random random = TestSeeds.random();

  @Test
  void joinedPatchesLeadFromTheFirstRowToTheLast() {
    for (int trial = 0; trial < 5000; trial++) {
      byte[] first = remixed(new byte[0]);
      byte[] second = remixed(first);
      byte[] third = remixed(second);
      byte[] both = RowPatch.compose(RowPatch.diff(first, second), RowPatch.diff(second, third));
      assertThat(RowPatch.apply(first, both)).isEqualTo(third);
    }
  }

  @Test
  void aPatchRefusesARowOfAnotherLength() {
    byte[] patch = RowPatch.diff(new byte[9], new byte[10]);
    assertThatThrownBy(() -> RowPatch.apply(new byte[10], patch))
        .isInstanceOf(IllegalStateException.class);
  }

  /** Stretches of the row in any order, among new bytes that may repeat much or little. */
  private byte[] remixed(byte[] row) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    int alphabet = 1 << random.nextInt(9);
    for (int pieces = random.nextInt(6); pieces > 0; pieces--) {
      int from = random.nextInt(row.length + 1);
      out.write(row, from, random.nextInt(row.length - from + 1));
      random.ints(random.nextInt(40), 0, alphabet).forEach(out::write);
    }
    return out.toByteArray();
  }
}
