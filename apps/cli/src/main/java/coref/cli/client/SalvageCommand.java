package coref.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.backup.BackupOrdersClient;
import coref.common.BadInputException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "salvage",
    description =
        "Goes on without the ledgers of which every copy is lost, and lists what did not survive.")
public final class SalvageCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  // Lets the epochs go on without waiting for those nodes. Off, since it gives up for good what
  // they may bring back. Turn it on only if their disks are destroyed. No gain was measured. See
  // journal/lost-ledgers.md and journal/bugs/salvage/salvage-outruns-consent.md.
  @Option(
      names = "--nodes-are-gone",
      description = "Also gives up ledgers that nodes which are down may still have.")
  boolean nodesAreGone;

  @Option(
      names = "--backup",
      arity = "1..*",
      paramLabel = "EXPORT",
      description =
          "Your newest export, or all of its slices. Its erasures and revocations hold, also if the service has lost them.")
  List<Path> backup = new ArrayList<>();

  // Lets the salvage go on although old erasures and revocations may be undone. Off, since erased
  // text could be served again. Turn it on only if there is no backup. No gain was measured. See
  // journal/bugs/salvage/salvage-revives-erased.md.
  @Option(
      names = "--without-backup",
      description = "Goes on even if old erasures and revocations may be undone.")
  boolean withoutBackup;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CorefClient client = service.client(TIMEOUT);
    PrintWriter progress = spec.commandLine().getErr();
    JsonNode first = nodesAreGone ? lost(client) : lostAfterRestarts(client, progress);
    JsonNode lost = first;
    if (!backup.isEmpty() && first.path("needs_salvage").asBoolean()) {
      long orders = new BackupOrdersClient(client).upload(backup);
      progress.printf("Took %d erasures and revocations from the backup.%n", orders);
    }
    String failure = "";
    // The operator has spoken of these only, and not of a node that goes down later.
    Set<String> gone = new TreeSet<>();
    first
        .path("ledgers")
        .forEach(it -> it.path("down_nodes").forEach(node -> gone.add(node.asText())));
    Set<String> archives = new TreeSet<>();
    long seen = lastSalvage(first);
    if (seen > 0 && first.path("needs_salvage").asBoolean()) {
      saveEarlierList(first.path("last_salvage"), progress);
    }
    // The consent is repeated, since the salvage itself may find further ledgers to be lost.
    for (JsonNode told = null; lost.path("needs_salvage").asBoolean(); lost = lost(client)) {
      if (lastSalvage(lost) != seen) { // The next salvage replaces its list.
        seen = lastSalvage(lost);
        printSalvage(client, lost);
      }
      consent(client, gone, seen);
      for (JsonNode ledger : lost.path("ledgers")) {
        if (ledger.path("kind").asText().equals("audit")
            && archives.add(ledger.path("id").asText())) {
          spec.commandLine().getOut().println("audit\t" + ledger.path("id").asText());
        }
      }
      if (!lost.path("ledgers").equals(told)) {
        told = lost.path("ledgers");
        progress.printf("Going on without %d ledgers...%n", told.size());
      }
      JsonNode epochs = client.get("/v1/status/epochs", "epochs").path("epochs");
      String error = epochs.path("error").asText("");
      if (!error.isEmpty()
          && !error.equals(failure)
          && !error.endsWith(lost.path("advice").asText())) {
        progress.println("The last attempt failed, and is repeated: " + error);
      }
      failure = error;
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    if (!archives.isEmpty()) {
      progress.printf(
          "Gave up %d archives of the audit trail. An entry `entries_lost` stands for each.%n",
          archives.size());
    }
    if (lastSalvage(lost) == seen) {
      if (!archives.isEmpty() || seen != lastSalvage(first)) {
        return 0;
      }
      progress.println("Nothing needs a salvage now, and nothing was given up.");
    }
    if (!lost.path("last_salvage").isNull()) {
      printSalvage(client, lost);
    }
    return 0;
  }

  /** Its epoch, or 0 if there was none. */
  private static long lastSalvage(JsonNode lost) {
    return lost.path("last_salvage").path("epoch").asLong();
  }

  static String describe(JsonNode salvage) {
    return ("The salvage at epoch %s gave up %s mentions and %s decisions of the snapshot before, and"
            + " %s that were acknowledged and in no snapshot yet. Send the sources again:"
            + " what survived is not changed by that.")
        .formatted(
            salvage.path("epoch"),
            salvage.path("mentions"),
            salvage.path("decisions"),
            salvage.path("unpublished_mentions"));
  }

  /** What is listed once no node that may have a copy is down, or they have had time to start. */
  private static JsonNode lostAfterRestarts(CorefClient client, PrintWriter progress)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + RESTART_TIMEOUT.toNanos();
    JsonNode lost = lost(client);
    if (awaitsNodes(lost)) {
      progress.println(
          "Nodes that may have a copy are down. Waiting, in case they are restarting...");
    }
    while (awaitsNodes(lost) && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL_INTERVAL.toMillis());
      lost = lost(client);
    }
    return lost;
  }

  private static boolean awaitsNodes(JsonNode lost) {
    return lost.path("needs_salvage").asBoolean()
        && lost.findValues("down_nodes").stream().anyMatch(nodes -> !nodes.isEmpty());
  }

  private static JsonNode lost(CorefClient client) throws IOException, InterruptedException {
    return client.get("/v1/salvage", "lost").path("lost");
  }

  private void consent(CorefClient client, Set<String> gone, long seen)
      throws IOException, InterruptedException {
    try {
      String path =
          "/v1/salvage?nodes_are_gone=%s&after=%s&accept_lost_orders=%s"
              .formatted(nodesAreGone, seen, withoutBackup || !backup.isEmpty());
      byte[] body = new ObjectMapper().writeValueAsBytes(Map.of("gone", gone));
      // A gateway that does not read the body then gives up no node.
      CorefClient.confirm(client.post(path + "&gone=", body), "status", "requested");
    } catch (ErrorResponseException e) {
      if (e.status() != 409) {
        throw e;
      }
      if (e.problem().path("needs_backup").asBoolean()) {
        throw new BadInputException(e.problem().path("detail").asText());
      }
      // Otherwise it has just been published.
      JsonNode lost = lost(client);
      if (lost.path("needs_salvage").asBoolean() && lastSalvage(lost) == seen) {
        throw new BadInputException(lost.path("advice").asText());
      }
    }
  }

  /** Nobody may have read it, if its command was interrupted. It may also be among what is lost. */
  private void saveEarlierList(JsonNode salvage, PrintWriter progress)
      throws IOException, InterruptedException {
    progress.printf(
        "An earlier salvage, at epoch %s, lost %s mentions. Its list will be replaced.%n",
        salvage.path("epoch"),
        salvage.path("mentions").asLong() + salvage.path("unpublished_mentions").asLong());
    CorefClient client = service.client(RESTART_TIMEOUT);
    try {
      client.sizeOf("/v1/salvage/list"); // Without a file, so that only the service can fail.
    } catch (IOException e) {
      progress.println("That list cannot be fetched: " + e.getMessage());
      return;
    }
    Path file = Files.createTempFile("coref-earlier-salvage", ".tsv.gz");
    client.download("/v1/salvage/list", file);
    progress.println("That list is saved as " + file);
  }

  private void printSalvage(CorefClient client, JsonNode lost)
      throws IOException, InterruptedException {
    spec.commandLine().getErr().println(describe(lost.path("last_salvage")));
    Path file = Files.createTempFile("coref-salvage", ".tsv.gz");
    try {
      client.download("/v1/salvage/list", file);
      try (Reader lines =
          new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8)) {
        lines.transferTo(spec.commandLine().getOut());
        spec.commandLine().getOut().flush();
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
