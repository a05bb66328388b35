package coref.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.options.InputOptions;
import coref.batch.output.Destination;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.cli.options.SourceFilter;
import coref.client.CorefClient;
import coref.client.MatchClient;
import coref.client.ParallelTasks;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.query.screening.Screener;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "match",
    description = "Screens a list against the service's entities, and stores nothing.")
public final class MatchCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin InputOptions input;
  @Mixin SourceFilter filter;

  @Parameters(paramLabel = "FILE", description = InputOptions.FILES)
  Path file;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description =
          "Gets a line of NDJSON for each row or, if its name ends in .csv or .tsv, a table.")
  Destination out;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most matches of a row. By default 5, or up to 20 with strong evidence.")
  Integer limit;

  private MatchWriter writer;

  @Override
  public Integer call() throws IOException {
    if (limit != null) {
      OptionChecks.check("--limit", limit, 1, Screener.MAX_MATCHES);
    }
    if (out.toString().toLowerCase(Locale.ROOT).matches(".*\\.(parquet|xlsx|gz|zip)")) {
      throw new BadInputException(
          "--out cannot be written in that format; end its name in .ndjson, .csv or .tsv.");
    }
    CorefClient client = service.client(TIMEOUT);
    List<InputFile> files = List.of(LocalFile.of(file));
    input.check(files);
    Destination.check(List.of(out), files);
    out.writePrivate(stream -> screen(files, client, stream));
    spec.commandLine().getErr().println(writer.summary());
    return 0;
  }

  private void screen(List<InputFile> files, CorefClient client, OutputStream stream)
      throws IOException {
    Writer text = new BufferedWriter(new OutputStreamWriter(stream, UTF_8));
    writer = new MatchWriter(text, out.toString());
    MatchClient matcher = new MatchClient(client, limit, filter.sources(), writer);
    try {
      input
          .asSource(files, spec.commandLine().getErr()::println)
          .read(0, 1, row -> unchecked(() -> matcher.add(row)));
      unchecked(matcher::flush);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    text.flush();
  }

  private static void unchecked(ParallelTasks.Task request) {
    try {
      request.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new IOException("The screening was interrupted.", e));
    }
  }
}
