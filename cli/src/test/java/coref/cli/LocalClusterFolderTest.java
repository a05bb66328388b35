package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.cli.options.NodeOptions;
import coref.cluster.config.NodeConfig;
import coref.cluster.node.LocalCluster;
import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cluster up} and {@code down} make of their folder. No node is started. */
final class LocalClusterFolderTest {
  @TempDir Path folder;
  private Path home;

  @BeforeEach
  void plan() throws IOException {
    home = folder.resolve("cluster");
    new LocalCluster(home).plan(new NodeOptions().plan(3, Optional.empty()));
  }

  @Test
  void aCopyIsRefused() throws IOException {
    Path copy = Files.createDirectory(folder.resolve("copy"));
    Files.copy(home.resolve("node0.json"), copy.resolve("node0.json"));
    assertThatThrownBy(() -> new LocalCluster(copy).nodes())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is a copy");
  }

  @Test
  void aLinkLeadsToTheSameNodes() throws IOException {
    LocalCluster linked = new LocalCluster(Files.createSymbolicLink(folder.resolve("link"), home));
    linked.plan(new NodeOptions().plan(4, Optional.empty()));
    assertThat(linked.nodes().get(3).dir()).isEqualTo(home.resolve("node3").toString());
  }

  @Test
  void givenSettingsChangeTheExistingNodes() throws IOException {
    NodeOptions options = new NodeOptions();
    options.settings.put("retention-seconds", "1");
    new LocalCluster(home).reconfigure(options::applyTo);
    assertThat(new LocalCluster(home).nodes())
        .map(NodeConfig::settings)
        .allSatisfy(settings -> assertThat(settings).containsEntry("retention-seconds", "1"));
  }

  @Test
  void aCommaIsRefusedBeforeAnythingIsWritten() {
    Path odd = folder.resolve("cases,2027");
    assertThatThrownBy(
            () -> new LocalCluster(odd).plan(new NodeOptions().plan(3, Optional.empty())))
        .hasMessageContaining("comma");
    assertThat(odd).doesNotExist();
  }
}
