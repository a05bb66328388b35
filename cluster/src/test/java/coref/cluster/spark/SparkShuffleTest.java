package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.junit.jupiter.api.Test;

final class SparkShuffleTest {
  @Test
  void aBlockThatIsChangedOrCutShortAnywhereIsRefused() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SparkShuffle.writeBlock(List.of(new byte[] {1, 2}, new byte[] {3}), out);
    byte[] block = out.toByteArray();
    assertThat(read(block)).containsExactly(1, 2, 3);
    for (int at = 0; at < block.length; at++) {
      byte[] changed = block.clone();
      changed[at] ^= 1;
      byte[] cut = Arrays.copyOf(block, at);
      assertThatIOException().isThrownBy(() -> read(changed));
      assertThatIOException().isThrownBy(() -> read(cut));
    }
  }

  private static byte[] read(byte[] block) throws IOException {
    return SparkShuffle.bytesOf(new NioManagedBuffer(ByteBuffer.wrap(block)));
  }
}
