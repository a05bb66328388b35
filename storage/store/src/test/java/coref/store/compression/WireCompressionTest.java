package coref.store.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireCompressionTest {
  @Test
  void textShrinks() {
    byte[] text = "appointed director of the company ".repeat(1000).getBytes(UTF_8);

    assertThat(sizeOfRoundTrip(text)).isLessThan(text.length / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4095, 4096, 200_000})
  void hashesHardlyGrow(int length) {
    byte[] hashes = new byte[length];
    new Random(length).nextBytes(hashes);

    assertThat(sizeOfRoundTrip(hashes)).isLessThanOrEqualTo(length + 4);
  }

  private static int sizeOfRoundTrip(byte[] plain) {
    byte[] written = WireCompression.write(plain, new ByteWriter()).toBytes();
    ByteReader in = new ByteReader(written);
    assertThat(WireCompression.read(in)).isEqualTo(plain);
    assertThat(in.hasMore()).isFalse();
    return written.length;
  }
}
