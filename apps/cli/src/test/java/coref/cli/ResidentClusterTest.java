package coref.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.client.CorefClient;
import coref.node.LocalCluster.NodeEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with real processes. */
@Timeout(600)
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class ResidentClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private RunningCluster cluster;

  @Test
  void daysAreResolvedWhileWorkersDieAndHangAndShardsAreSplit() throws Throwable {
    cluster = new RunningCluster(dir.resolve("cluster"));
    cluster.coref(
        "generate",
        "--mentions",
        4000,
        "--days",
        3,
        "--day-mentions",
        1000,
        "--out",
        dir.resolve("corpus"));
    Path leftover = Files.createDirectories(dir.resolve("cluster/node0/spark/local/blockmgr-1"));
    try {
      cluster.up("--nodes", 3, "--shards", 6);
      assertThat(leftover).doesNotExist();
      ingest("base");
      cluster.attackEveryPort(UnauthenticatedClient::speakItsProtocol);

      client().ingest(PurgeTest.BODIES.getBytes(UTF_8));
      ProcessHandle paused = signalDuring("day1", "STOP", cluster.nodes().get(1));
      assertThat(cluster.coref("cluster", "split")).contains("12 shards");
      signalDuring("day2", "KILL", cluster.nodes().get(2));

      assertThat(cluster.coref("cluster", "split")).contains("24 shards");
      cluster.coref("erase", PurgeTest.ID);
      cluster.coref("purge", "--wait");
      for (NodeEntry node : cluster.nodes()) {
        assertThat(DecodedFiles.search(Path.of(node.data()), PurgeTest.WORD)).isEmpty();
      }
      ingest("day3");
      cluster.coref("export", "--out", dir.resolve("export"));
      assertThat(cluster.coref("verify", dir.resolve("export"))).contains("7000 mentions");

      // Its supervisor replaces the worker that hangs.
      paused.onExit().get();
      PurgeTest.await(() -> client().get("/v1/status").findPath("executors").size() == 3);
    } finally {
      cluster.down();
    }
  }

  private CorefClient client() {
    return cluster.client(cluster.nodes().get(0));
  }

  private String ingest(String file) throws Exception {
    return cluster.coref("ingest", dir.resolve("corpus/" + file + ".ndjson"), "--wait");
  }

  /** Signals the node's worker once a stage is seen to run, and waits for the file's epoch. */
  private ProcessHandle signalDuring(String file, String signal, NodeEntry node) throws Exception {
    FutureTask<String> ingest = new FutureTask<>(() -> ingest(file));
    new Thread(ingest).start();
    CorefClient client = client();
    while (!ingest.isDone()
        && !client.get("/v1/status").findPath("distributor").hasNonNull("stage")) {
      Thread.sleep(20);
    }
    ProcessHandle worker = cluster.signal(signal, node, "executor");
    ingest.get();
    return worker;
  }
}
