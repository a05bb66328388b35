package coref.batch.tables;

import coref.inference.batch.InputFile;
import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** A Parquet file, read one row group at a time. */
final class ParquetTable implements InputTable {
  private static final String NOT_PARQUET = "this is not Parquet, or is cut short; fetch it again";

  private final ParquetFileReader file;
  private final MessageType schema;
  private RecordReader<Group> rows;
  private long left;
  private long number;

  ParquetTable(InputFile input) throws IOException {
    try {
      file =
          ParquetFileReader.open(
              new ParquetInput(input),
              ParquetReadOptions.builder(new PlainParquetConfiguration())
                  .usePageChecksumVerification(true)
                  .build());
    } catch (IOException | RuntimeException e) {
      throw new BadInputException(NOT_PARQUET);
    }
    schema = file.getFileMetaData().getSchema();
    if (!fits(file.getRowGroups(), input.size())) {
      file.close();
      throw new BadInputException(NOT_PARQUET);
    }
  }

  /** The library would allocate whatever the footer claims that the columns take. */
  private static boolean fits(List<BlockMetaData> groups, long fileBytes) {
    return groups.stream()
            .flatMap(group -> group.getColumns().stream())
            .mapToDouble(column -> Math.abs((double) column.getTotalSize()))
            .sum()
        <= fileBytes;
  }

  @Override
  public List<String> columns() {
    return schema.getFields().stream().map(Type::getName).toList();
  }

  @Override
  public InputRow next() {
    try {
      while (left == 0) {
        PageReadStore group = file.readNextRowGroup();
        if (group == null) {
          return null;
        }
        left = group.getRowCount();
        rows =
            new ColumnIOFactory()
                .getColumnIO(schema)
                .getRecordReader(group, new GroupRecordConverter(schema));
      }
      left--;
      number++;
      return row(rows.read());
    } catch (IOException | RuntimeException e) {
      // The library has no one exception for a damaged file.
      throw new BadInputException("unreadable Parquet (" + e.getMessage() + "); write it again");
    }
  }

  private InputRow row(Group values) {
    List<String> cells = new ArrayList<>();
    Map<Integer, Map<String, String>> pairs = new HashMap<>();
    for (int column = 0; column < schema.getFieldCount(); column++) {
      if (ParquetText.isMap(schema.getType(column))) {
        pairs.put(column, ParquetText.pairs(values, column));
      }
      cells.add(pairs.containsKey(column) ? "" : ParquetText.of(values, column));
    }
    return new InputRow(cells, pairs);
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
