package coref.batch.formats;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.RelationJson;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** A Parquet file, read one row group at a time. */
final class ParquetTable implements InputTable {
  private static final String NOT_PARQUET = "this is not Parquet, or is cut short; fetch it again";

  private final ParquetFileReader file;
  private final MessageType schema;
  private final Map<Type, ZoneId> zones;
  private final Set<String> coded = new HashSet<>();
  private final List<String> columns = new ArrayList<>();

  /**
   * Pandas keeps an index of evenly spaced numbers in the metadata, and not as a column. It is read
   * only if a field needs it.
   */
  private final JsonNode index;

  private RecordReader<Group> rows;
  private long left;
  private long number;

  ParquetTable(InputFile input, Predicate<List<String>> isHeader) throws IOException {
    try {
      file =
          ParquetFileReader.open(
              new ParquetInput(input),
              ParquetReadOptions.builder(new PlainParquetConfiguration())
                  .withCodecFactory(new ParquetCodecs())
                  .usePageChecksumVerification(true)
                  .build());
    } catch (IOException | RuntimeException e) {
      ParquetInput.rethrowReadFailure(e);
      throw new BadInputException(NOT_PARQUET);
    }
    schema = file.getFileMetaData().getSchema();
    if (!fits(file.getRowGroups(), input.size())) {
      file.close();
      throw new BadInputException(NOT_PARQUET);
    }
    Map<String, String> metadata = file.getFileMetaData().getKeyValueMetaData();
    JsonNode pandas = pandasMetadata(metadata.getOrDefault("pandas", "{}"));
    JsonNode pandasColumns = pandas.path("columns");
    index = pandas.path("index_columns").path(0);
    schema.getFields().forEach(field -> columns.add(field.getName()));
    if (isNamedRange(index, file.getRecordCount())
        && !isHeader.test(columns)
        && !columns.contains(index.path("name").asText())) {
      columns.add(index.path("name").asText());
    }
    try {
      ArrowZones arrow = ArrowZones.of(metadata.get("ARROW:schema"), pandasColumns);
      zones = arrow.zones(schema);
      coded.addAll(arrow.coded());
    } catch (RuntimeException e) {
      file.close();
      throw new BadInputException(
          "its time zones cannot be read (" + e.getMessage() + "); write it again");
    }
    // Pandas stores its periods, durations and intervals as numbers that only it can read back.
    for (JsonNode column : pandasColumns) {
      if (column.path("numpy_type").asText().matches("(period|timedelta|duration|interval).*")) {
        coded.add(column.path("field_name").asText());
      }
    }
  }

  /** A program that has dropped rows since leaves a range that no longer fits them. */
  private static boolean isNamedRange(JsonNode index, long rows) {
    double length =
        (index.path("stop").asLong() - index.path("start").asLong())
            / index.path("step").asDouble();
    return index.path("name").isTextual() && (long) Math.ceil(length) == rows;
  }

  private static JsonNode pandasMetadata(String description) {
    try {
      return new ObjectMapper().readTree(description);
    } catch (JacksonException notFromPandas) {
      return MissingNode.getInstance(); // Then the columns are what the schema says.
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
    return columns;
  }

  @Override
  public InputRow next() throws IOException {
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
                .getRecordReader(new ParquetPages(group), new GroupRecordConverter(schema));
      }
      left--;
      number++;
      return row(rows.read(), Reading.VALUE);
    } catch (IOException | RuntimeException e) {
      ParquetInput.rethrowReadFailure(e);
      if (hasOldLz4()) {
        throw new BadInputException(
            "its compression is Parquet's older LZ4, on which writers disagree; write it with Snappy, zstd or LZ4_RAW");
      }
      // The library has no one exception for a damaged file.
      throw new BadInputException("unreadable Parquet (" + e.getMessage() + "); write it again");
    } catch (OutOfMemoryError e) {
      // The library allocates whatever a page's header claims.
      throw new BadInputException(
          "a page needs more memory than is left. Either the file is damaged, or the heap is too small: raise it, as in COREF_JAVA_OPTS=-Xmx8g");
    }
  }

  private boolean hasOldLz4() {
    return file.getRowGroups().stream()
        .flatMap(group -> group.getColumns().stream())
        .anyMatch(column -> column.getCodec() == CompressionCodecName.LZ4);
  }

  private InputRow row(Group values, Reading reading) {
    Map<Integer, NestedCell> pairs = new HashMap<>();
    for (int i = 0; i < schema.getFieldCount(); i++) {
      int column = i;
      Type type = schema.getType(column);
      if (ParquetText.holdsPairs(type)) {
        pairs.put(
            column,
            new NestedCell(
                ParquetText.isStruct(type),
                () -> convert(column, reading, text -> text.pairs(values, column))));
      }
    }
    long position = number - 1;
    List<String> cells =
        new LazyCells(
            columns.size(),
            column ->
                column < schema.getFieldCount()
                    ? convert(column, reading, text -> cell(text, values, column))
                    : Long.toString(
                        index.path("start").asLong() + position * index.path("step").asLong()));
    return new InputRow(cells, pairs, other -> row(values, other));
  }

  private String cell(ParquetText text, Group values, int column) {
    return columns.get(column).equalsIgnoreCase(RelationJson.FIELD)
        ? text.keepingObjects(values, column)
        : text.of(values, column);
  }

  private <T> T convert(int column, Reading reading, Function<ParquetText, T> conversion) {
    String name = schema.getFieldName(column);
    try {
      if (coded.contains(name)) {
        throw new BadInputException("it is stored as bare numbers");
      }
      return conversion.apply(new ParquetText(zones, reading));
    } catch (RuntimeException e) {
      throw new BadInputException(
          "the column \"%s\" cannot be read as text (%s); convert it%s"
              .formatted(name, e.getMessage(), reading.isKey() ? "" : ", or --ignore it"));
    }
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
