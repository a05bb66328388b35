package coref.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.segment.CorruptSegmentException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A segment that a disk has damaged gives the right answers, or none. An input is a list of harms,
 * each of which flips bits, zeroes a stretch, or cuts off the end.
 */
final class DamagedSegmentFuzzTarget implements FuzzTarget {
  private static final int HARM_BYTES = 6;

  private final byte[] intact = SegmentFixtures.of(2000);
  private final List<String> answers = SegmentFixtures.answers(intact);

  @Override
  public List<byte[]> seeds() {
    return List.of(new byte[0], new byte[] {0, 0, 1, 0, 0, 1});
  }

  @Override
  public void read(byte[] input) {
    byte[] segment = intact.clone();
    for (ByteBuffer harms = ByteBuffer.wrap(input);
        harms.remaining() >= HARM_BYTES && segment.length > 0; ) {
      int at = Math.floorMod(harms.getInt(), segment.length);
      int kind = Math.floorMod(harms.get(), 3);
      byte size = harms.get();
      switch (kind) {
        case 0 -> segment[at] ^= size;
        case 1 -> Arrays.fill(segment, at, Math.min(segment.length, at + size * size), (byte) 0);
        default -> segment = Arrays.copyOf(segment, at);
      }
    }
    try {
      assertThat(SegmentFixtures.answers(segment)).isEqualTo(answers);
    } catch (CorruptSegmentException refused) {
      assertThat(segment).isNotEqualTo(intact);
    }
  }
}
