package coref.cli.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Ticker;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "split",
    description =
        "Doubles the shards of a cluster or of `coref serve` while all goes on. It cannot be undone.")
final class ClusterSplitCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long POLL_MILLIS = 250;

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "How many there are to be, which makes the command safe to repeat. Default: twice as many as now.")
  Integer shards;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CorefClient client = service.client(TIMEOUT);
    int wanted = shards == null ? 2 * client.latest().path("shards").asInt() : shards;
    client.request("/v1/split?shards=" + wanted);
    PrintWriter progress = spec.commandLine().getErr();
    progress.printf(
        "%d shards are requested. The request stands if this command is stopped.%n", wanted);
    JsonNode snapshot = await(client, wanted, progress);
    spec.commandLine()
        .getOut()
        .printf("Epoch %s has %s shards.%n", snapshot.path("epoch"), snapshot.path("shards"));
    return 0;
  }

  /**
   * Whether one attempt, such as a rebuild, has been making progress since the earlier status. The
   * first time, it is enough that one is running.
   */
  static boolean isAtWork(JsonNode earlier, JsonNode now) {
    JsonNode epochs = now.path("epochs");
    boolean hasFailedAgain =
        epochs.path("next").equals(earlier.at("/epochs/next"))
            && epochs.path("failures").asInt() > earlier.at("/epochs/failures").asInt();
    // `coref serve` has no such field, and always has its loop.
    return (!now.has("distributor") || now.at("/distributor/working").asBoolean())
        && !epochs.path("stalled").asBoolean()
        && (!epochs.path("failing").asBoolean() || epochs.path("running").asBoolean())
        && !hasFailedAgain;
  }

  private static JsonNode await(CorefClient client, int wanted, PrintWriter progress)
      throws IOException, InterruptedException {
    ProgressDeadline deadline = new ProgressDeadline(Ticker.systemTicker());
    JsonNode statusAtLastDeadline = MissingNode.getInstance();
    for (String said = null; ; Thread.sleep(POLL_MILLIS)) {
      JsonNode snapshot = client.latest();
      if (snapshot.path("shards").asInt() >= wanted) {
        return snapshot;
      }
      String failure =
          EpochFailureMonitor.describe(client.get("/v1/status/epochs", "epochs").path("epochs"));
      if (failure != null && !failure.equals(said)) {
        progress.println(failure);
      }
      said = failure;
      deadline.reached(snapshot.path("epoch"));
      if (deadline.hasPassed()) {
        JsonNode now = client.get("/v1/status", "epochs");
        if (isAtWork(statusAtLastDeadline, now)) {
          deadline.restart();
        }
        statusAtLastDeadline = now;
        deadline.check(Objects.requireNonNullElse(failure, "No epoch has split the shards yet."));
      }
    }
  }
}
