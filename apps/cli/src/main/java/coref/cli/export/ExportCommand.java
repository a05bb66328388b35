package coref.cli.export;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.output.Destination;
import coref.cli.client.StatusCommand;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.client.backup.ExportClient;
import coref.common.BadInputException;
import coref.query.results.HandleRange;
import coref.store.export.ExportFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description =
        "Copies one snapshot into a folder, for `coref verify`; or its mentions, entities, links or changes into a table.")
public final class ExportCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description =
          "A new folder, or one with an earlier export, which is replaced. A name that ends in .parquet gets one table of the mentions and their entities instead. It may be s3://BUCKET/KEY.")
  Destination out;

  @Option(
      names = "--from",
      paramLabel = "E",
      description =
          "Writes a table of the mentions that have changed since this epoch, or since a time such as 2027-01-07T18:00Z.")
  String from;

  @Option(
      names = "--history",
      paramLabel = "H",
      description =
          "With --from: the history that the earlier export named. It fails if the service has another by now.")
  String history;

  @Option(names = "--entities", description = "Writes a table with the best record of each entity.")
  boolean entities;

  @Option(
      names = "--links",
      description = "Writes a table of all links between entities, as Parquet, .csv or .tsv.")
  boolean links;

  @Option(
      names = "--max-parties",
      paramLabel = "N",
      description =
          "With --links: leaves out the filings that name more entities. Without it, one with over 1000 is an error.")
  Integer maxParties;

  @Option(names = "--epoch", paramLabel = "E", description = "By default the newest.")
  Long epoch;

  @Option(names = "--part", paramLabel = "I", description = "Only this slice, counted from 0.")
  Integer part;

  @Option(names = "--parts", paramLabel = "N", description = "How many slices there are.")
  Integer parts;

  // Makes the export smaller (not measured), and keeps from its reader who did what. Off, since a
  // backup needs the trail. Turn it on for an export that is no backup. The journal has no entry on
  // the switch; journal/named-users.md is on the trail.
  @Option(names = "--no-audit", description = "Leaves the audit trail out.")
  boolean noAudit;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((part == null) != (parts == null)) {
      throw new BadInputException("--part and --parts go together; give both, or neither.");
    }
    if (parts != null && parts > 1 && epoch == null) {
      throw new BadInputException(
          "All slices have to be of one snapshot; give each the same --epoch. `coref status` shows the newest.");
    }
    if (epoch != null) {
      OptionChecks.check("--epoch", epoch, 0, Long.MAX_VALUE);
    }
    if (from != null && entities) {
      throw new BadInputException(
          "--from and --entities write different tables; give one of them.");
    }
    if (links && (from != null || entities || parts != null)) {
      throw new BadInputException(
          "--links writes one table of a whole snapshot; leave out --from, --entities and --parts.");
    }
    if (maxParties != null && !links) {
      throw new BadInputException("--max-parties is for --links; give that too.");
    }
    if (maxParties != null) {
      OptionChecks.check("--max-parties", maxParties, 1, LinkTable.MOST_PARTIES);
    }
    if (history != null && from == null) {
      throw new BadInputException("--history is that of the epoch in --from; give that too.");
    }
    String what = part == null ? "Exported" : "Exported part " + part + " of " + parts;
    if (part == null) {
      part = 0;
      parts = 1;
    }
    var unused = HandleRange.of(part, parts);
    CorefClient client = service.client(TIMEOUT);
    String which = epoch == null ? "latest" : epoch.toString();
    boolean isTable = from != null || entities || links || TableExport.isAskedFor(out);
    JsonNode snapshot = isTable ? exportTable(client, which) : exportFolder(client, which);
    spec.commandLine()
        .getOut()
        .println(StatusCommand.describe(snapshot) + " " + what + " to " + out);
    if (isTable && !entities && !links) {
      spec.commandLine()
          .getErr()
          .printf(
              "For the changes after this: --from %s --history %s%n",
              snapshot.path("epoch"), snapshot.path("history").asText());
    }
    return 0;
  }

  private JsonNode exportFolder(CorefClient client, String which)
      throws IOException, InterruptedException {
    try (Destination.Folder folder = out.openFolder()) {
      JsonNode snapshot =
          new ExportClient(client, folder.path(), !noAudit).write(which, part, parts);
      folder.store(ExportFolder.SNAPSHOT);
      return snapshot;
    }
  }

  private JsonNode exportTable(CorefClient client, String which)
      throws IOException, InterruptedException {
    try (HeldSnapshot snapshot = new HeldSnapshot(client, which)) {
      TableExport table = new TableExport(client, snapshot, part, parts, out);
      if (entities) {
        table.writeEntities();
      } else if (links) {
        long leftOut = table.writeLinks(maxParties);
        if (leftOut > 0) {
          spec.commandLine()
              .getErr()
              .printf("Filings left out for naming over %d entities: %d%n", maxParties, leftOut);
        }
      } else if (from != null) {
        table.writeChanges(firstEpoch(client), history == null ? table.history() : history);
      } else {
        table.writeMentions();
      }
      return snapshot.figures();
    }
  }

  private long firstEpoch(CorefClient client) throws IOException, InterruptedException {
    String known = history == null ? "" : "&history=" + CorefClient.encode(history);
    return from.matches("[0-9]{1,18}")
        ? Long.parseLong(from)
        : client
            .get("/v1/changes?limit=1&from=" + CorefClient.encode(from) + known, "from")
            .path("from")
            .asLong();
  }
}
