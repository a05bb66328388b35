package coref.batch.formats;

import static coref.model.features.MentionAttributes.keyOf;
import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.registers.Edge;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A file with the columns that Hive, Spark and Arrow keep in its folders' names: country=GB/. */
public final class PartitionedTable implements InputTable {
  private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

  private final InputTable file;
  private final List<String> columns;
  private final List<String> values;

  public PartitionedTable(InputTable file, Map<String, String> partition) {
    this.file = file;
    columns = withPartition(file.columns(), partition);
    values = columns.stream().skip(file.columns().size()).map(partition::get).toList();
  }

  /** By column, the values in the folders between the one that the user named and this file. */
  public static Map<String, String> partitionOf(InputFile file) {
    Map<String, String> partition = new LinkedHashMap<>();
    String[] path = file.shortName().split("/", -1);
    for (int i = 0; file.inFolder() && i < path.length - 1; i++) {
      String[] pair = path[i].split("=", 2);
      if (pair.length == 2) {
        partition.put(unescaped(pair[0]), NULLS.contains(pair[1]) ? "" : unescaped(pair[1]));
      }
    }
    return partition;
  }

  private static String unescaped(String name) {
    return URLDecoder.decode(
        name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  /** Some writers keep the column in the file as well. */
  public static List<String> withPartition(List<String> header, Map<String, String> partition) {
    List<String> columns = new ArrayList<>(header);
    for (String column : partition.keySet()) {
      if (header.stream().noneMatch(own -> keyOf(own).equals(keyOf(column)))) {
        columns.add(column);
      }
    }
    return columns;
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public InputRow next() throws IOException {
    InputRow row = file.next();
    return row == null ? null : extended(row);
  }

  private InputRow extended(InputRow row) {
    List<String> own = row.cells();
    List<String> cells =
        new LazyCells(
            own.size() + values.size(),
            column -> column < own.size() ? own.get(column) : values.get(column - own.size()));
    return new InputRow(cells, row.pairs(), reading -> extended(row.reread().apply(reading)));
  }

  @Override
  public long number() {
    return file.number();
  }

  @Override
  public boolean isComputed() {
    return file.isComputed();
  }

  @Override
  public boolean hasOtherKinds() {
    return file.hasOtherKinds();
  }

  @Override
  public Optional<String> flaw(boolean hasDefaultType) {
    return file.flaw(hasDefaultType);
  }

  @Override
  public Optional<String> deletedId() {
    return file.deletedId();
  }

  @Override
  public boolean isDelta() throws IOException {
    return file.isDelta();
  }

  @Override
  public Map<String, List<Edge>> changedRelations() throws IOException {
    return file.changedRelations();
  }

  @Override
  public List<String> omissions() throws IOException {
    return file.omissions();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
