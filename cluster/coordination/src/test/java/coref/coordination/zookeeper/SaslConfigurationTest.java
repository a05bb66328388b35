package coref.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.ClusterSecret;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaslConfigurationTest {
  @ParameterizedTest
  @ValueSource(strings = {"Server", "QuorumServer", "Bookie"})
  void noServerTakesThePasswordOfTheLastRelease(String server, @TempDir Path folder)
      throws IOException {
    ClusterSecret secret = ClusterSecret.readOrCreate(folder.resolve("secret"));
    var login = new SaslConfiguration(secret, "cluster").getAppConfigurationEntry(server)[0];

    assertThat((String) login.getOptions().get("user_bookkeeper"))
        .isNotEmpty()
        .isNotEqualTo(secret.derive("sasl-2/cluster"));
  }
}
