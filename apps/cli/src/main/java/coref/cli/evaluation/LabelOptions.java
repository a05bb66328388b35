package coref.cli.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.csv.CsvQuotes;
import coref.batch.formats.TableFormat;
import coref.batch.formats.TableSyntax;
import coref.batch.labels.LabelTable;
import coref.batch.tables.NamedFile;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names a table of labels, and says how it was saved. */
public final class LabelOptions {
  @Option(
      names = "--labels",
      paramLabel = "FILE",
      description =
          "A table of some mentions, with the columns id and entity, or first_id, second_id and same.")
  public Path file;

  @Option(names = "--encoding", paramLabel = "NAME", description = "Of the labels. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Option(names = "--quotes", paramLabel = "auto|on|off", description = "Of labels in CSV.")
  CsvQuotes quotes = CsvQuotes.AUTO;

  @Option(names = "--sheet", paramLabel = "NAME", description = "Of labels in a workbook.")
  String sheet;

  public LabelTable read() throws IOException {
    InputFile input = NamedFile.rereadable(LocalFile.of(file));
    return LabelTable.read(input, new TableSyntax(formatOf(input), encoding, quotes, sheet));
  }

  private TableFormat formatOf(InputFile input) throws IOException {
    try {
      return TableFormat.of(input).orElse(TableFormat.JSON);
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }
}
