package coref.store.patch;

import static java.nio.charset.StandardCharsets.US_ASCII;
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
  void aStepFromBeforeFormat10IsJoinedWithANewOne() {
    byte[] first = "abcdefgh".getBytes(US_ASCII);
    // From 8 bytes to 9: copy 4 of them, insert one, and copy the rest.
    byte[] older = {8, 9, 0, 2 * 4, 1, 'X', 2 * 4 + 1, 1};
    byte[] second = "abcdXefgh".getBytes(US_ASCII);
    byte[] third = "abcdXefghij".getBytes(US_ASCII);

    RowPatch.Patched patched =
        RowPatch.applyAndCount(first, RowPatch.compose(older, RowPatch.diff(second, third)));

    assertThat(RowPatch.apply(first, older)).isEqualTo(second);
    assertThat(patched.row()).isEqualTo(third);
    assertThat(patched.steps()).isEqualTo(2);
  }

  @Test
  void aRowWithManySmallEditsIsRebuilt() {
    for (int trial = 0; trial < 5000; trial++) {
      byte[] before = new byte[random.nextInt(600)];
      random.nextBytes(before);
      ByteArrayOutputStream after = new ByteArrayOutputStream();
      for (int at = 0; at < before.length; at += random.nextInt(3) * random.nextInt(6)) {
        int kept = Math.min(before.length - at, random.nextInt(40));
        after.write(before, at, kept);
        at += kept;
        random.ints(random.nextInt(3) * random.nextInt(10)).forEach(after::write);
      }
      assertThat(RowPatch.apply(before, RowPatch.diff(before, after.toByteArray())))
          .isEqualTo(after.toByteArray());
    }
  }

  @Test
  void aChangedByteTakesTwo() {
    byte[] before = new byte[400];
    random.nextBytes(before);
    byte[] after = before.clone();
    for (int at = 0; at < after.length; at += 20) {
      after[at]++;
    }
    assertThat(RowPatch.diff(before, after)).hasSizeLessThanOrEqualTo(3 + 2 * 20);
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
