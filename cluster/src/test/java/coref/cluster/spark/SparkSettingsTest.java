package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodeIdentity;
import coref.cluster.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparkSettingsTest {
  private static final String SECRET = "spark.authenticate.secret";

  @Test
  void noWorkerOfAnotherClusterOrOfTheOlderVersionIsLetIn(@TempDir Path folder) throws IOException {
    LocalCluster cluster = new LocalCluster(folder);
    cluster.plan(new LocalCluster.Settings(3, Optional.empty(), 2, 1, 1024, 600, Map.of()));
    cluster.found();
    List<NodeConfig> nodes = cluster.nodes();
    NodeIdentity.found(nodes.get(2), "another");

    Map<String, String> driver = SparkSettings.forDriver(nodes.get(0));

    assertThat(driver.get(SECRET))
        .isEqualTo(SparkSettings.forDaemon(nodes.get(1)).get(SECRET))
        .isNotEqualTo(SparkSettings.forDaemon(nodes.get(2)).get(SECRET))
        .isNotEqualTo(nodes.get(0).secret().derive("spark"));
    assertThat(driver)
        .as("what an older executor needs")
        .doesNotContainKey("spark.coref.nodeFolder");
  }
}
