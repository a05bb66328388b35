package coref.coordination.patches;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.coordination.zookeeper.VoterEnsemble;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterFolderTest {
  private static final List<NodeAddress> SEEDS =
      Stream.of(7700, 7716, 7732).map(port -> new NodeAddress("127.0.0.1", port)).toList();

  @TempDir Path dir;
  private VoterFolder folder;

  private static VoterEnsemble list(long version) {
    VoterEnsemble founders = VoterEnsemble.initial(SEEDS);
    return new VoterEnsemble(version, founders.byId(), founders.joining());
  }

  @BeforeEach
  void startOnce() throws Exception {
    Path secret = dir.resolve("secret");
    DurableFiles.replace(secret, "0123456789abcdef".repeat(4).getBytes(UTF_8));
    Map<String, String> settings = Map.of("node-tls", "off");
    NodeConfig node =
        new NodeConfig(
            "a", dir.toString(), SEEDS.get(0), SEEDS, secret.toString(), 4, 1, 4096, 60, settings);
    NodeIdentity.found(node, "cluster");
    folder = new VoterFolder(node, 1);
    folder.configure(list(20));
  }

  @Test
  void damagedSettingsLoseNeitherTheCommittedNorTheAcceptedList() throws Exception {
    Files.writeString(dir.resolve("voter/1/zoo.cfg.dynamic.next"), list(30).text());
    Files.writeString(dir.resolve("voter/1/zoo.cfg"), "damaged");

    var config = folder.configure(list(10));
    assertThat(config.getQuorumVerifier().getVersion()).isEqualTo(20);
    assertThat(config.getLastSeenQuorumVerifier().getVersion()).isEqualTo(30);
  }

  @Test
  void aDamagedAcceptedListDoesNotKeepTheVoterFromStarting() throws Exception {
    Files.writeString(dir.resolve("voter/1/zoo.cfg.dynamic.next"), "damaged");

    assertThat(folder.configure(list(20)).getQuorumVerifier().getVersion()).isEqualTo(20);
  }
}
