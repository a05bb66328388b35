package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.rpc.StatusServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServingVoterProviderTest {
  @TempDir Path dir;

  /** A follower whose disk hangs is stuck halfway through leaving its leader. */
  @Test
  void aVoterThatSaysItServesButTakesNoSessionIsNotTriedForEver() throws Exception {
    List<NodeAddress> seeds = freeSeeds();
    try (StatusServer own = serving(node(seeds, 0));
        StatusServer other = serving(node(seeds, 1))) {
      var provider = new ServingVoterProvider(node(seeds, 0), any -> true);

      List<InetSocketAddress> tried = IntStream.range(0, 6).mapToObj(provider::next).toList();

      assertThat(tried.subList(3, 6)).contains(seeds.get(1).socket(NodePort.VOTER_CLIENT));
    }
  }

  @Test
  void noSessionIsSentToAVoterThatDoesNotServe() throws Exception {
    List<NodeAddress> seeds = freeSeeds();
    var provider = new ServingVoterProvider(node(seeds, 0), any -> true);
    assertThat(provider.next(0).getPort()).isNotEqualTo(seeds.get(0).port(NodePort.VOTER_CLIENT));
  }

  @Test
  void eachVoterThatTakesNoSessionDoublesTheWaitOfALargeCluster() {
    assertThat(IntStream.range(0, 6).mapToLong(n -> ServingVoterProvider.maxDelay(1500, false, n)))
        .containsExactly(0L, 3000L, 6000L, 12_000L, 24_000L, 24_000L);
    assertThat(ServingVoterProvider.maxDelay(0, true, 5)).isZero();
  }

  private List<NodeAddress> freeSeeds() throws IOException {
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort() - NodePort.VOTER_STATUS.offset();
    }
    DurableFiles.replace(dir.resolve("secret"), "0123456789abcdef".repeat(4).getBytes(UTF_8));
    return Stream.of(1, 2, 3)
        .map(host -> NodeAddress.parse("127.0.0." + host + ":" + port))
        .toList();
  }

  private NodeConfig node(List<NodeAddress> seeds, int place) {
    String secret = dir.resolve("secret").toString();
    return new NodeConfig(
        "n" + place, dir.toString(), seeds.get(place), seeds, secret, 4, 1, 4096, 60, Map.of());
  }

  private static StatusServer serving(NodeConfig node) throws IOException {
    VoterStatus status =
        new VoterStatus(
            1,
            VoterEnsemble.known(node),
            VoterStatus.LogPosition.EMPTY,
            0,
            2,
            true,
            true,
            true,
            VoterStatus.DigestAgreement.SAME,
            new TreeMap<>(),
            VoterStatus.Memory.VOTERS);
    return new StatusServer(node, NodePort.VOTER_STATUS, () -> status);
  }
}
