package coref.batch.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.csv.CsvQuotes;
import coref.batch.registers.BodsRegister;
import coref.batch.registers.FollowTheMoneyRegister;
import coref.batch.registers.SenzingRegister;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.function.Predicate;

/**
 * How a file's bytes become rows.
 *
 * @param sheet the sheet of a workbook or the file of an archive, or null if there is only one
 */
public record TableSyntax(TableFormat format, Charset encoding, CsvQuotes quotes, String sheet) {
  public static TableSyntax of(TableFormat format) {
    return new TableSyntax(format, UTF_8, CsvQuotes.AUTO, null);
  }

  /** Whether a pipe has to be copied to a file first. */
  public boolean readsTwice() {
    return format == TableFormat.JSON || format == TableFormat.ZIP || format.isRegister();
  }

  /** The test tells the header from a title above it. */
  public InputTable open(InputFile file, Predicate<List<String>> isHeader) throws IOException {
    return switch (format) {
      case CSV -> CsvTable.open(TextFile.open(file, encoding), quotes, isHeader);
      case PARQUET -> new ParquetTable(file, isHeader);
      case XLSX -> new WorkbookTable(file, sheet, isHeader);
      case JSON -> new JsonTable(file, encoding, isHeader);
      case FTM -> new PartyTable(file, encoding, new FollowTheMoneyRegister());
      case SENZING -> new PartyTable(file, encoding, new SenzingRegister());
      case BODS -> new PartyTable(file, encoding, new BodsRegister());
      case ZIP -> {
        ZipMember member = ZipMember.of(file, sheet);
        String inner = member.shortName().equals(sheet) ? null : sheet;
        yield new TableSyntax(member.format(), encoding, quotes, inner).open(member, isHeader);
      }
    };
  }
}
