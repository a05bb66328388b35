package coref.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.segment.CorruptSegmentException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Any bytes as a segment, with the checksum of its list of tables forged so that the fuzzer gets
 * behind it. The rows may then be anything; but the reader must end, in bounded memory, and fail in
 * its one way.
 */
final class ForgedSegmentFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> seeds() {
    return List.of(SegmentFixtures.of(6), SegmentFixtures.of(300));
  }

  @Override
  public void read(byte[] input) {
    try {
      assertThat(SegmentFixtures.answers(forged(input))).isNotNull();
    } catch (CorruptSegmentException refused) {
      assertThat(refused).message().isNotBlank();
    }
  }

  /** A segment ends with that list, its length and its checksum. */
  private static byte[] forged(byte[] input) {
    ByteBuffer segment = ByteBuffer.wrap(input.clone()).order(ByteOrder.LITTLE_ENDIAN);
    int end = input.length - 2 * Integer.BYTES;
    int length = end < 0 ? -1 : segment.getInt(end);
    if (length >= 0 && length <= end) {
      CRC32C checksum = new CRC32C();
      checksum.update(input, end - length, length);
      segment.putInt(end + Integer.BYTES, (int) checksum.getValue());
    }
    return segment.array();
  }
}
