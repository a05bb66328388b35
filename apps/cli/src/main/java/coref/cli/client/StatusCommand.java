package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.ClientOptions;
import coref.client.EpochFailureMonitor;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "The newest snapshot, the backlog and the nodes.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_LEDGERS_SHOWN = 20;

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  // Gives scripts all fields in a fixed form. Off, since people read the text more easily. Turn it
  // on if a program reads the output. No gain was measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints the answer of /v1/status.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode status = service.client(TIMEOUT).get("/v1/status", "snapshot");
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(status);
    } else {
      print(status, out);
    }
    return 0;
  }

  /** A snapshot in one line. */
  public static String describe(JsonNode snapshot) {
    return describe(snapshot, snapshot.path("settled").asBoolean() ? "settled" : "not settled yet");
  }

  private static String describe(JsonNode snapshot, String state) {
    long quarantined = snapshot.path("quarantined").asLong();
    String warning = " %d in quarantine, since epochs failed on them: see coref quarantine.";
    return "Epoch %s: %s mentions in %s entities, %s.%s"
        .formatted(
            snapshot.path("epoch"),
            snapshot.path("mentions"),
            snapshot.path("entities"),
            state,
            quarantined == 0 ? "" : warning.formatted(quarantined));
  }

  static void print(JsonNode status, PrintWriter out) {
    JsonNode snapshot = status.path("snapshot");
    String failure = EpochFailureMonitor.describe(status.path("epochs"));
    out.println(
        failure == null ? describe(snapshot) : describe(snapshot, "OUT OF DATE") + "\n" + failure);
    if (status.path("epochs").path("stalled").asBoolean()) {
      row(out, "STALLED", "work waits for the next epoch, and nothing moves");
    }
    if (status.path("upgrading").asBoolean()) {
      row(
          out,
          "upgrading",
          "from format "
              + status.path("format").asText()
              + "; epochs wait, and some or all queries");
    }
    row(out, "published", snapshot.path("published_at").asText());
    row(out, "score", snapshot.path("score").asText());
    String refit = snapshot.path("refitting").asBoolean() ? ", being refitted" : "";
    if (snapshot.hasNonNull("refit_given_up")) {
      refit = "; its refit was given up: " + snapshot.path("refit_given_up").asText();
    }
    row(out, "model", snapshot.path("model").asText("none yet") + refit);
    row(out, "idle search", describeIdleSearch(status.path("idle_search")));
    row(out, "conflicts", snapshot.path("conflicts").asText());
    row(out, "waiting", status.path("waiting") + " mentions, of those sent to this node");
    if (status.path("erasures_pending").asLong() > 0) {
      row(out, "erasures", PurgeCommand.describe(status));
    }
    row(out, "backup", describeBackup(status.path("backup")));
    row(out, "shards", snapshot.path("shards").asText());
    JsonNode storage = status.path("storage");
    String derived =
        storage.path("derived_copies").asInt() == 2 ? ", and 2 of the derived tables" : "";
    row(out, "copies", status.path("copies") + " of each mention" + derived);
    if (!storage.isMissingNode()) {
      row(out, "rebuilding", storage.path("short_of_copies") + " ledgers and shards lack a copy");
      row(out, "refilling", storage.path("refilling").size() + " nodes");
      row(
          out,
          "zookeeper",
          "%d voters, led from %s"
              .formatted(
                  storage.path("voters").size(),
                  storage.path("zookeeper_leader").asText("nowhere")));
    }
    printLost(status.path("lost"), out);
    JsonNode distributor = status.path("distributor");
    if (!distributor.isMissingNode()) {
      row(
          out,
          "distributor",
          distributor.isNull() ? "none is elected" : activity(distributor, snapshot));
    }
    if (failure == null && distributor.hasNonNull("last_error")) {
      row(out, "PROBLEM", distributor.path("last_error").asText());
    }
    status.path("warnings").forEach(warning -> row(out, "WARNING", warning.asText()));
    if (status.has("nodes")) {
      printDown(status, out);
      out.printf("%n%-12s %-22s %-9s %6s  %s%n", "node", "address", "state", "shards", "roles");
      status.path("nodes").forEach(node -> printNode(node, distributor, storage, out));
    }
  }

  private static void printDown(JsonNode status, PrintWriter out) {
    List<String> down =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> !node.path("live").asBoolean() && !node.path("draining").asBoolean())
            .map(node -> node.path("id").asText())
            .toList();
    if (!down.isEmpty()) {
      row(
          out,
          "NODES DOWN",
          String.join(", ", down)
              + ". Start each again. If one is gone for good, replace it, and run coref cluster drain --dir DIR --id NAME");
    }
    if (status.at("/storage/bookies").size() < status.path("copies").asInt()) {
      row(
          out,
          "READ ONLY",
          "too few nodes can write: ingest and decisions are refused, and no copy can be rebuilt");
    }
  }

  private static String describeBackup(JsonNode backup) {
    return (backup.hasNonNull("epoch")
            ? "of epoch %s, %s s old".formatted(backup.path("epoch"), backup.path("age_seconds"))
            : "none")
        + (backup.path("before_purge").asLong() > 0 ? "; one is from before the last purge" : "")
        + (backup.path("failing").asLong() > 0 ? "; FAILING, see coref backup --list" : "");
  }

  private static String describeIdleSearch(JsonNode idle) {
    if (idle.path("pass").asLong() == 0) {
      return "has not run";
    }
    return "pass %s, %s of %s slices done%s; gained %s in %s epochs"
        .formatted(
            idle.path("pass"),
            idle.path("slices_done"),
            idle.path("slices"),
            idle.path("converged").asBoolean() ? ", converged" : "",
            idle.path("gain"),
            idle.path("epochs"));
  }

  private static void printLost(JsonNode lost, PrintWriter out) {
    if (lost.hasNonNull("advice")) {
      row(out, "LOST", lost.path("advice").asText());
    }
    for (JsonNode ledger : lost.path("ledgers").valueStream().limit(MAX_LEDGERS_SHOWN).toList()) {
      String what =
          ledger.hasNonNull("mentions")
              ? ledger.path("mentions") + " mentions"
              : ledger.hasNonNull("shard") ? "shard " + ledger.path("shard") : "the model";
      row(
          out,
          "",
          "%s %s: %s".formatted(ledger.path("kind").asText(), ledger.path("id").asText(), what));
    }
    if (lost.hasNonNull("last_salvage")) {
      row(out, "salvaged", SalvageCommand.describe(lost.path("last_salvage")));
    }
  }

  static String activity(JsonNode distributor, JsonNode snapshot) {
    String leader = "on " + distributor.path("leader").asText();
    if (distributor.hasNonNull("stage")) {
      return "%s, at the stage \"%s\" with %s new mentions"
          .formatted(leader, distributor.path("stage").asText(), distributor.path("backlog"));
    }
    if (distributor.path("working").asBoolean()) {
      return leader + ", at work between two stages";
    }
    return leader + (snapshot.path("refitting").asBoolean() ? ", refitting the model" : ", idle");
  }

  private static void printNode(
      JsonNode node, JsonNode distributor, JsonNode storage, PrintWriter out) {
    JsonNode id = node.path("id");
    List<String> roles = new ArrayList<>();
    if (distributor.path("leader").equals(id)) {
      roles.add("distributor");
    }
    if (distributor.path("executors").valueStream().anyMatch(id::equals)) {
      boolean slow = distributor.path("slow").valueStream().anyMatch(id::equals);
      roles.add(slow ? "worker (slow)" : "worker");
    }
    if (storage.path("bookies").valueStream().anyMatch(node.path("address")::equals)) {
      roles.add("bookie");
    } else if (node.path("live").asBoolean() && !node.path("draining").asBoolean()) {
      roles.add("BOOKIE DOWN OR FULL");
    }
    if (node.path("voter").asBoolean()) {
      roles.add("voter");
    }
    String zone = node.hasNonNull("zone") ? "; in " + node.path("zone").asText() : "";
    String state = node.path("draining").asBoolean() ? "draining" : "up";
    out.printf(
        "%-12s %-22s %-9s %6s  %s%n",
        id.asText(),
        node.path("address").asText(),
        node.path("live").asBoolean() ? state : "DOWN",
        node.path("shards"),
        String.join(", ", roles) + zone);
  }

  private static void row(PrintWriter out, String label, String value) {
    out.printf("  %-12s %s%n", label, value);
  }
}
