package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.cli.options.NodeOptions;
import coref.common.BadInputException;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.node.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void noClusterIsFoundedWithASecretThatCouldBeGuessed() throws IOException {
    Files.writeString(home.resolve("secret"), "correct horse battery");
    LocalCluster cluster = new LocalCluster(home);
    assertThatThrownBy(cluster::found).hasMessageContaining("could be guessed");
    assertThat(cluster.nodes()).noneMatch(NodeIdentity::isFounder);
  }

  @Test
  void aCopyIsRefused() throws IOException {
    Path copy = Files.createDirectory(folder.resolve("copy"));
    Files.copy(home.resolve("node0.json"), copy.resolve("node0.json"));
    assertThatThrownBy(() -> new LocalCluster(copy).nodes())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is a copy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"engine", "spark.master", "worker-java-options"})
  void aSettingOfSparksIsRefusedByNameAndNothingIsWritten(String name) {
    Path dir = folder.resolve("new");
    String node = "node --seeds 127.0.0.1:100,127.0.0.1:200,127.0.0.1:300 --secret-file none";
    for (String command : List.of("cluster up --nodes 1", node)) {
      List<String> words = new ArrayList<>(List.of(command.split(" ")));
      words.addAll(List.of("--dir", dir.toString(), "--set", name + "=x"));
      String[] arguments = words.toArray(String[]::new);
      StringWriter error = new StringWriter();

      int code = Main.commandLine(arguments).setErr(new PrintWriter(error)).execute(arguments);

      assertThat(code).isEqualTo(2);
      assertThat(error.toString()).contains("Remove " + name + " from --set");
      assertThat(dir).doesNotExist();
    }
  }

  @Test
  void storedSettingsOfSparksAreDropped() throws IOException {
    LocalCluster cluster = new LocalCluster(home);
    NodeOptions earlier = new NodeOptions();
    earlier.settings.putAll(Map.of("spark.ui.enabled", "true", "backlog", "9"));
    cluster.reconfigure(earlier::applyTo);

    assertThat(cluster.dropRemovedSettings()).containsExactly("spark.ui.enabled");
    assertThat(cluster.nodes())
        .extracting(NodeConfig::settings)
        .containsOnly(Map.of("backlog", "9"));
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
