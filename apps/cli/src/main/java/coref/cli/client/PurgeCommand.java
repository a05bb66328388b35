package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "purge", description = "Removes the bytes of erased mentions from every disk now.")
public final class PurgeCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long POLL_MILLIS = 1000;

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  // Shows that the bytes are gone. Off, since a purge rewrites the data and waits for nodes that
  // are down. Turn it on before you confirm that no disk has them. No gain was measured. See
  // journal/erasure.md and journal/bugs/erasure/purge-waits-for-weeks.md.
  @Option(names = "--wait", description = "Returns once the erasures so far have left every disk.")
  boolean wait;

  @Option(
      names = "--gone",
      paramLabel = "NODE",
      description = "Stops waiting for this node. Say so only if its disk is wiped or destroyed.")
  String gone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CorefClient client = service.client(TIMEOUT);
    client.request(gone == null ? "/v1/purge" : "/v1/purge?gone=" + CorefClient.encode(gone));
    if (wait) {
      awaitPurge(client);
    }
    spec.commandLine()
        .getOut()
        .println(
            wait
                ? "No disk holds bytes of a mention that was erased before this command."
                : "A purge is requested. `coref status` shows the erasures that are still pending.");
    return 0;
  }

  private void awaitPurge(CorefClient client) throws IOException, InterruptedException {
    JsonNode purge = client.get("/v1/status", "erasures_pending").path("purge");
    if (!purge.has("erasures_purged")) {
      throw new IOException(
          "The purge is requested, but the service is of an older version that does not say when it"
              + " is done. Upgrade the service, or wait with the command of its version.");
    }
    long request = purge.path("requests").asLong();
    long wanted = Long.MAX_VALUE;
    for (String said = ""; ; Thread.sleep(POLL_MILLIS)) {
      JsonNode status = client.get("/v1/status", "erasures_pending");
      // Until then the log may hold an erased mention's line that was sent again, and is not
      // counted.
      if (status.at("/purge/requests_taken").asLong() >= request) {
        wanted = Math.min(wanted, status.at("/purge/erasures_wanted").asLong());
        if (status.at("/purge/erasures_purged").asLong(-1) >= wanted) {
          return;
        }
      }
      String failure = EpochFailureMonitor.describe(status.path("epochs"));
      String progress = failure == null ? "Erasures: " + describe(status) : failure;
      if (!progress.equals(said)) {
        spec.commandLine().getErr().println(progress);
        said = progress;
      }
    }
  }

  /** The pending erasures of a status, in one line. */
  static String describe(JsonNode status) {
    List<String> nodes =
        status.path("purge_waiting_for").valueStream().map(JsonNode::asText).toList();
    return status.path("erasures_pending")
        + " may still have bytes on a disk"
        + (nodes.isEmpty() ? "" : "; the purge waits for " + String.join(", ", nodes));
  }
}
