package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.output.AtomicOutputFile;
import coref.batch.tables.ParquetOutput;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.model.mentions.BadInputException;
import coref.server.client.ExportClient;
import coref.store.ScratchPath;
import coref.store.export.ExportFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Copies one snapshot into a folder, for `coref verify`.")
public final class ExportCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description =
          "A new folder, or one with an earlier export, which is replaced. A name that ends in .parquet gets one table of the mentions and their entities instead.")
  Path out;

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
    JsonNode snapshot = ParquetOutput.isAskedFor(out) ? exportTable() : export(out);
    String what = part == null ? "Exported" : "Exported part " + part + " of " + parts;
    spec.commandLine()
        .getOut()
        .println(StatusCommand.describe(snapshot) + " " + what + " to " + out);
    return 0;
  }

  private JsonNode export(Path folder) throws IOException, InterruptedException {
    ExportClient exporter =
        new ExportClient(
            service.client(TIMEOUT), folder, !noAudit && !ParquetOutput.isAskedFor(out));
    String which = epoch == null ? "latest" : epoch.toString();
    return part == null ? exporter.write(which, 0, 1) : exporter.write(which, part, parts);
  }

  /** By way of an ordinary export, which knows how to outlast a broken stream. */
  private JsonNode exportTable() throws IOException, InterruptedException {
    AtomicOutputFile.check(List.of(out), List.of());
    Path beside = out.toAbsolutePath().getParent();
    try (ScratchPath scratch =
        ScratchPath.of(() -> Files.createTempDirectory(beside, ".coref-export"))) {
      Path folder = scratch.path();
      JsonNode snapshot = export(folder);
      AtomicOutputFile.writePrivate(
          out,
          stream -> {
            try (ParquetOutput table =
                ParquetOutput.ofMentions(stream, snapshot.path("epoch").asLong())) {
              new ExportFolder(folder).forEachResolved(table::add);
            }
          });
      return snapshot;
    }
  }
}
