package coref.batch.spark;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The job itself is tested on real clusters, in tests/acceptance/test_spark.py. */
final class SparkConnectionTest {
  @Test
  void onlySupportedVersionsAreAccepted() throws IOException {
    SparkConnection.requireSupported("3.5.2-amzn-1");
    SparkConnection.requireSupported("4.0.1");
    for (String version : new String[] {"3.4.4", "5.0.0"}) {
      assertThatIOException()
          .isThrownBy(() -> SparkConnection.requireSupported(version))
          .withMessageContainingAll(version, "3.5 and 4");
    }
  }
}
