package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.rpc.RpcMethod;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostVotersTest {
  @TempDir Path dir;

  @Test
  void neitherTheFolderNorASettingCarriesADeclarationOverAStart() throws Exception {
    List<NodeAddress> seeds =
        Stream.of(7700, 7716, 7732).map(port -> NodeAddress.parse("127.0.0.1:" + port)).toList();
    String lost = seeds.get(2).toString();
    Path secret = dir.resolve("secret");
    DurableFiles.replace(secret, "0123456789abcdef".repeat(4).getBytes(UTF_8));
    Map<String, String> settings = Map.of("lost-voters", lost);
    NodeConfig node =
        new NodeConfig(
            "a", dir.toString(), seeds.get(0), seeds, secret.toString(), 4, 1, 4096, 60, settings);

    new ClusterDiscovery(node, Optional.empty())
        .before(null)
        .answer(RpcMethod.DECLARE_LOST, lost.getBytes(UTF_8))
        .join();
    assertThat(LostVoters.inForce(node)).containsExactly(seeds.get(2));

    var unused = new ClusterDiscovery(node, Optional.empty());
    assertThat(LostVoters.inForce(node)).isEmpty();
  }
}
