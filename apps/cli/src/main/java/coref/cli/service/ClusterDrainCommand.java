package coref.cli.service;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.replication.storage.NodeDrain;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "drain",
    description = "Moves a node's data and duties to the others. Returns when it may be stopped.")
final class ClusterDrainCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 2_000;

  /** Time for a voter that was declared lost to be replaced, or for one that restarts to return. */
  private static final Duration ABSENT_VOTER_TIMEOUT = Duration.ofSeconds(45);

  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, description = "The folder of a node on this machine.")
  Path dir;

  @Option(names = "--id", description = "The node to drain. Default: the one in DIR.")
  String id;

  // Keeps a node and its disk in the cluster. Off, since it is the opposite of this command. Turn
  // it on if a drain was a mistake or the repair is done. No gain was measured, and the journal has
  // no entry on the switch; journal/three-copies.md is on where copies go.
  @Option(names = "--undo", description = "Puts the node back in service.")
  boolean undo;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig via = NodeConfig.load(dir);
    String node = id == null ? via.id() : id;
    String outcome;
    try (NodeDrain drain = new NodeDrain(via, node)) {
      if (undo) {
        outcome = drain.undo() ? " is in service." : " is in service once it is started.";
      } else {
        drain.begin();
        await(drain, node);
        outcome = " may be stopped.";
      }
    }
    spec.commandLine().getOut().println(node + outcome);
    return 0;
  }

  private void await(NodeDrain drain, String node) throws IOException, InterruptedException {
    PrintWriter progress = spec.commandLine().getErr();
    ProgressDeadline deadline = new ProgressDeadline(Ticker.systemTicker());
    Stopwatch voterIsAbsent = Stopwatch.createStarted();
    while (true) {
      Optional<NodeAddress> awaited = drain.awaitedVoter();
      if (awaited.isEmpty()) {
        voterIsAbsent.reset().start();
      } else if (voterIsAbsent.elapsed().compareTo(ABSENT_VOTER_TIMEOUT) > 0) {
        throw new IOException(
            "%s is down, and is one of three voters, so no drain can move its vote. %s Then run this again."
                .formatted(node, VoterEnsemble.adviceWhileAwaiting(List.of(awaited.get()))));
      }
      String cause;
      try {
        List<String> duties = drain.remainingWork();
        if (drain.isCancelled()) {
          break;
        }
        if (duties.isEmpty()) {
          drain.finish();
          return;
        }
        deadline.reached(duties);
        cause = node + " is still needed for: " + String.join(", ", duties);
      } catch (IOException e) {
        // To be expected when the node was ZooKeeper's leader.
        cause = "Waiting for the cluster: " + e.getMessage();
      }
      deadline.check(cause);
      progress.println(
          awaited.map(it -> VoterEnsemble.adviceWhileAwaiting(List.of(it))).orElse(cause));
      progress.flush();
      Thread.sleep(POLL_MILLIS);
    }
    throw new IOException(
        node
            + " is back in service, and must not be stopped: the drain was undone, or the node was"
            + " away for longer than --lost-after. To drain it, run this command again.");
  }
}
