package coref.cluster.shifts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FramesTest {
  @Test
  void aBlockThatIsChangedOrCutShortAnywhereIsRefused() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Frames frames = new Frames(out);
    frames.write(4, List.of(new byte[] {1, 2}, new byte[] {3}));
    frames.write(6, List.of(new byte[10_000]));
    byte[] block = out.toByteArray();
    assertThat(block).hasSizeLessThan(100);
    assertThat(read(block)).containsExactly(new byte[] {1, 2, 3}, new byte[10_000]);
    for (int at = 0; at < block.length; at++) {
      byte[] changed = block.clone();
      changed[at] ^= 1;
      byte[] head = Arrays.copyOf(block, at);
      byte[] tail = Arrays.copyOfRange(block, at + 1, block.length);
      assertThatIOException().isThrownBy(() -> read(changed));
      assertThatIOException().isThrownBy(() -> read(head));
      assertThatIOException().isThrownBy(() -> read(tail));
    }
  }

  private static List<byte[]> read(byte[] bytes) throws IOException {
    List<byte[]> partitions = new ArrayList<>();
    Frames.read(new Block(null, 0, 4, 6), bytes, partitions::add);
    return partitions;
  }
}
