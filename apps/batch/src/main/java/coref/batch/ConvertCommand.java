package coref.batch;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.batch.formats.TableFormat;
import coref.batch.options.ExitCodes;
import coref.batch.options.InputOptions;
import coref.batch.tables.NamedFile;
import coref.batch.tables.TableMentionReader;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.FilingBoundaries;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * Writes a file's mentions as NDJSON, so that the Python client reads a file just as the commands
 * do. It prints what the file was: {@code lines}, {@code delta}, {@code table} or {@code table with
 * revisions}. A line that has to be sent in one request with the line before begins with a space.
 */
@Command(name = "convert")
public final class ConvertCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin InputOptions input;
  @Parameters Path file;

  @Option(names = "--out", required = true)
  Path out;

  /** For BODS it gets a JSON array: the ids of the mentions for {@link CheckHistoryCommand}. */
  @Option(names = "--history")
  Path historyIds;

  /** As for {@code coref ingest}: a file of BODS may lack statements that were loaded before. */
  @Option(names = "--yes")
  boolean confirmed;

  public static void main(String[] args) {
    System.exit(ExitCodes.run(ExitCodes.configure(new CommandLine(new ConvertCommand())), args));
  }

  @Override
  public Integer call() throws IOException {
    InputFile local = LocalFile.of(file);
    input.check(List.of(local));
    try (OutputStream lines = new BufferedOutputStream(Files.newOutputStream(out))) {
      FilingBoundaries filings = new FilingBoundaries();
      String kind = read(local, mention -> write(mention, filings.continuesLine(mention), lines));
      spec.commandLine().getOut().println(kind);
    }
    return 0;
  }

  private String read(InputFile given, Consumer<Mention> mentions) throws IOException {
    boolean mayBeDelta = input.formatOf(given).equals(Optional.of(TableFormat.FTM));
    InputFile local = mayBeDelta ? NamedFile.rereadable(given) : given;
    boolean isDelta = input.isDelta(local);
    Consumer<String> notes = spec.commandLine().getErr()::println;
    if (input.formatOf(local).isEmpty()) {
      input.asSource(List.of(local), notes).read(0, 1, mentions);
      return "lines";
    }
    boolean checksHistory = historyIds != null && input.readsBods() && !confirmed;
    BodsHistoryCheck history = new BodsHistoryCheck();
    try (TableMentionReader table = input.open(local, notes)) {
      while (table.next()) {
        mentions.accept(table.mention());
        if (checksHistory) {
          history.add(table.mention());
        }
      }
      if (checksHistory) {
        new ObjectMapper().writeValue(historyIds.toFile(), history.ids());
      }
      return isDelta ? "delta" : table.hasRevisions() ? "table with revisions" : "table";
    }
  }

  private static void write(Mention mention, boolean continuesLine, OutputStream lines) {
    try {
      if (continuesLine) {
        lines.write(' ');
      }
      lines.write(MentionJson.toBytes(mention));
      lines.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
