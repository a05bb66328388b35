package coref.workers;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import coref.rpc.RpcMethod;
import coref.store.worker.EpochWorkers;
import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What mail costs in calls and on the disk. See journal/parcels.md. */
class MailCostsTest {
  private static final int NODES = 4;

  @TempDir Path folder;

  private int calls(SimulatedCluster cluster, RpcMethod method) {
    return cluster.network.callsByMethod.getOrDefault(method, 0);
  }

  @Test
  void allShardsOfANodeShareOneCallToEachOtherNode() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODES, 4 * NODES, folder);

    // Each node has 400 KB for each other, which do not compress.
    cluster.begin(cluster.elect()).run(new Scatter(0, 24_000, 0, false, false));

    assertThat(calls(cluster, RpcMethod.MAIL)).isEqualTo(NODES * (NODES - 1));
  }

  @Test
  void lightMailTravelsInTheOrdersAndTheirAnswersAndBetweenTheRowsLeaders() {
    int rows = 7;
    SimulatedCluster cluster = new SimulatedCluster(1, 64, 256, folder);
    EpochWorkers attempt = cluster.begin(cluster.elect());

    long sent = attempt.run(new Scatter(0, 100, 0, false, false)).get("sent");

    assertThat(attempt.run(new Scatter(1, 0, 0, false, false)).get("received")).isEqualTo(sent);
    assertThat(calls(cluster, RpcMethod.ROW_MAIL)).isEqualTo(rows * (rows - 1));
    assertThat(cluster.network.callsByMethod)
        .doesNotContainKeys(RpcMethod.MAIL, RpcMethod.RELAY, RpcMethod.FLUSH);
  }

  @Test
  void sentMailIsSpilledCompressed() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODES, NODES, folder);
    for (SimulatedCluster.Node node : cluster.nodes) {
      node.heapBytes = 0;
      node.start();
    }
    EpochWorkers attempt = cluster.begin(cluster.elect());
    attempt.run(new Scatter(0, 1000, 1000, false, false));
    attempt.run(new Scatter(1, 0, 0, false, false));

    // Of its megabyte, the quarter for its own shard is kept as it is.
    assertThat(cluster.nodes.get(0).spilled().stream().mapToLong(File::length).sum())
        .isBetween(200_000L, 350_000L);
  }

  @Test
  void withinAViewNoIdleConnectionIsCheckedBeforeMail() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODES, NODES, folder);
    EpochWorkers attempt = cluster.begin(cluster.elect());
    attempt.run(new Scatter(0, 100, 0, false, false));
    cluster.network.pass(ofSeconds(10));
    int pings = calls(cluster, RpcMethod.PING);

    attempt.run(new Scatter(1, 100, 0, false, false));

    assertThat(calls(cluster, RpcMethod.PING)).isEqualTo(pings);
  }
}
