package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.output.ProgressReporter;
import coref.cli.options.ClientOptions;
import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.HeldSnapshot;
import coref.client.TableLoad;
import coref.client.removal.SourceSelection;
import coref.common.BadInputException;
import coref.model.mentions.Source;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "source", description = "Lists the sources, and withdraws all mentions of one.")
public final class SourceCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FAILURE_TIMEOUT = Duration.ofMinutes(10);

  @Spec CommandSpec spec;

  @Command(
      name = "list",
      description = "Prints each source's name and how many mentions it has, as TSV.")
  void list(@Mixin ClientOptions service) throws IOException, InterruptedException {
    CorefClient client = service.client(LIST_TIMEOUT);
    Map<String, Long> sources = new TreeMap<>();
    for (String query = ""; query != null; ) {
      JsonNode page = client.get("/v1/sources" + query, "sources");
      page.get("sources")
          .forEach(it -> sources.put(it.path("name").asText(), it.path("mentions").asLong()));
      query = page.hasNonNull("next") ? "?cursor=" + page.get("next").asText() : null;
    }
    sources.forEach(
        (name, mentions) -> spec.commandLine().getOut().println(name + "\t" + mentions));
  }

  @Command(
      name = "drop",
      description = "Withdraws all mentions of a source. A later load brings them back.")
  void drop(
      @Mixin ClientOptions service,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--yes", description = "Without it, the mentions are only counted.")
          boolean confirmed,
      @Option(names = "--wait", description = "Returns when a settled snapshot has none of them.")
          boolean await)
      throws IOException, InterruptedException {
    Source.checkName(name);
    CorefClient client = service.client(TIMEOUT);
    EpochFailureMonitor failures = new EpochFailureMonitor(client, FAILURE_TIMEOUT);
    PrintWriter out = spec.commandLine().getOut();
    try (TableLoad load = TableLoad.begin(client, /* sharedIds= */ false);
        ProgressReporter progress = new ProgressReporter(spec.commandLine().getErr())) {
      long before = confirmed ? load.beginListing(name, null) : 0;
      progress.setActivity("listing what the source has");
      try (SourceSelection all = selectAll(name, before, client, failures)) {
        if (all.size() == 0) {
          throw new BadInputException(
              "No mention is of the source \"%s\"; see `coref source list`.".formatted(name));
        }
        if (!confirmed) {
          throw new BadInputException(
              "%s has %d mentions. Pass --yes to withdraw them all.".formatted(name, all.size()));
        }
        progress.setActivity("withdrawing its mentions");
        all.withdraw(load);
        out.printf("%d mentions of %s withdrawn.%n", all.size(), name);
      }
      if (await) {
        progress.setActivity("waiting for a settled snapshot without them");
        out.println(StatusCommand.describe(Barrier.awaitSettled(client, failures)));
      }
    }
  }

  private static SourceSelection selectAll(
      String name, long before, CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    try (HeldSnapshot snapshot = HeldSnapshot.ofAllAcknowledged(client, failures)) {
      return SourceSelection.of(name, before, id -> true, client, snapshot);
    }
  }
}
