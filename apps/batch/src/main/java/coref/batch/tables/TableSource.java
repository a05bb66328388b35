package coref.batch.tables;

import coref.batch.formats.InputTable;
import coref.batch.formats.PartitionedTable;
import coref.batch.formats.TableFormat;
import coref.batch.formats.TableSyntax;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.RelationJson;
import coref.model.mentions.Source;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A file, and all that is needed to read it as a table of mentions.
 *
 * @param idPrefix what stands in front of its ids, if the mapping asks for that
 * @param mapping what the user has said about a table with this header
 */
public record TableSource(
    InputFile file,
    Source idPrefix,
    TableSyntax syntax,
    Function<ColumnNames, ColumnMapping> mapping) {

  public static TableSource of(InputFile file, TableSyntax syntax, ColumnMapping mapping) {
    return new TableSource(
        file, new Source(file.shortName(), /* sharesDocs= */ true), syntax, header -> mapping);
  }

  /** Reads no more than is needed to tell its columns. */
  public ColumnNames header() throws IOException {
    try (InputTable table = open()) {
      return new ColumnNames(table.columns());
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }

  /** As {@link InputTable#isDelta}. */
  public boolean isDelta() throws IOException {
    try (InputTable table = open()) {
      return table.isDelta();
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }

  InputTable open() throws IOException {
    Map<String, String> partition = PartitionedTable.partitionOf(file);
    InputTable table =
        syntax.open(
            syntax.readsTwice() ? NamedFile.rereadable(file) : file,
            row -> isHeader(PartitionedTable.withPartition(row, partition)));
    return partition.isEmpty() ? table : new PartitionedTable(table, partition);
  }

  ColumnLayout layout(List<String> columns) {
    ColumnNames header = new ColumnNames(columns);
    ColumnMapping given = mapping.apply(header);
    if (syntax.format().isRegister() && (given.numbered() || given.columns().containsKey("id"))) {
      given = given.ignoring(RelationJson.FIELD); // They name the records' own ids.
    }
    boolean hasOwnTypes =
        syntax.format() == TableFormat.SENZING && !given.ignored().contains("type");
    return new ColumnLayout(header, hasOwnTypes ? given.withTypeAsDefault() : given);
  }

  private boolean isHeader(List<String> row) {
    try {
      layout(row);
      return true;
    } catch (BadInputException lacksAColumn) {
      return false;
    }
  }
}
