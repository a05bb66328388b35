package coref.cli.client;

import coref.batch.options.InputOptions;
import coref.batch.output.ProgressReporter;
import coref.batch.tables.TableMentionReader;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.BadInputException;
import coref.server.client.CorefClient;
import coref.server.client.EpochFailureMonitor;
import coref.server.client.IngestClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "ingest", description = "Sends files of mentions to a running service.")
public final class IngestCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin InputOptions input;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = InputOptions.FILES)
  List<Path> files;

  @Option(names = "--wait", description = "Returns when a settled snapshot holds them all.")
  boolean await;

  @Option(
      names = "--failure-timeout",
      paramLabel = "SECONDS",
      defaultValue = "600",
      description = "With --wait, exits 1 once an epoch has kept failing for so long.")
  int failureTimeout;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Requests under way at once. By default two for each URL, and at least four.")
  Integer parallel;

  @Option(
      names = "--no-check",
      description = "Sends at once. The lines before a bad one may then be stored.")
  boolean unchecked;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int requests = parallel == null ? Math.max(4, 2 * service.urls.size()) : parallel;
    OptionChecks.check("--parallel", requests, 1, 4096);
    OptionChecks.check("--failure-timeout", failureTimeout, 0, Integer.MAX_VALUE);
    input.check(inputs());
    CorefClient client = service.client(TIMEOUT);
    IngestClient ingestClient = new IngestClient(client, requests);
    PrintWriter out = spec.commandLine().getOut();
    try (ProgressReporter progress = new ProgressReporter(spec.commandLine().getErr())) {
      if (!unchecked) {
        progress.setActivity("checking the files");
        check();
      }
      progress.setActivity(() -> ingestClient.acknowledged() + " mentions acknowledged so far");
      send(ingestClient);
      out.println(ingestClient.acknowledged() + " mentions acknowledged.");
      if (await) {
        EpochFailureMonitor failures =
            new EpochFailureMonitor(client, Duration.ofSeconds(failureTimeout));
        progress.setActivity(
            () ->
                Objects.requireNonNullElse(
                    failures.failure(), "waiting for a settled snapshot that holds them"));
        out.println(StatusCommand.describe(ingestClient.awaitSettled(failures)));
      }
    }
    return 0;
  }

  private void check() throws IOException, InterruptedException {
    try {
      IngestClient.check(files, asLines(note -> {}));
      input.requireDistinctIds(inputs());
    } catch (BadInputException e) {
      throw new BadInputException(e.getMessage() + ". Nothing was stored.");
    }
  }

  private void send(IngestClient ingestClient) throws IOException, InterruptedException {
    try {
      ingestClient.send(files, asLines(spec.commandLine().getErr()::println));
    } catch (BadInputException e) {
      throw new BadInputException(
          e.getMessage() + ". Other lines may be stored; sending them again does no harm.");
    }
  }

  private List<InputFile> inputs() {
    return files.stream().<InputFile>map(LocalFile::of).toList();
  }

  /** The files as they are sent. The notes tell the user how tables were read. */
  private IngestClient.LineFormat asLines(Consumer<String> notes) {
    return (file, lines) -> {
      InputFile local = LocalFile.of(file);
      if (input.formatOf(local).isEmpty()) {
        IngestClient.LineFormat.NDJSON.read(file, lines);
        return;
      }
      try (TableMentionReader table = input.open(local, notes)) {
        while (table.next()) {
          lines.accept(table.line(), table.number());
        }
      }
    };
  }
}
