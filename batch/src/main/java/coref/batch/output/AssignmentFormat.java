package coref.batch.output;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import coref.batch.tables.ParquetOutput;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** How an assignment is written: a mention's id and its entity's id in each row. */
public enum AssignmentFormat {
  /** The contract's format, with no header. Ids have no control characters, so none is quoted. */
  TSV,
  CSV,
  NDJSON,
  PARQUET;

  /** Gives each mention's id and its entity's id. */
  public interface AssignmentSupplier {
    void forEach(BiConsumer<String, String> consumer) throws IOException;
  }

  /** What the name ends in, and otherwise TSV. */
  public static AssignmentFormat of(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    return Stream.of(values()).filter(f -> name.endsWith(f.extension())).findAny().orElse(TSV);
  }

  public String extension() {
    return "." + name().toLowerCase(Locale.ROOT);
  }

  /** Leaves the stream open. */
  public void write(AssignmentSupplier rows, OutputStream out) throws IOException {
    if (this == PARQUET) {
      try (ParquetOutput table = ParquetOutput.ofAssignments(out)) {
        rows.forEach(table::add);
      }
      return;
    }
    Writer lines = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8));
    lines.write(this == CSV ? "id,entity\n" : "");
    rows.forEach(
        (id, entity) -> {
          try {
            lines.write(line(id, entity));
          } catch (IOException e) {
            throw new UncheckedIOException("could not write the assignment: " + e.getMessage(), e);
          }
        });
    lines.flush();
  }

  private String line(String id, String entity) {
    return switch (this) {
      case CSV -> quoted(id) + ',' + entity + '\n';
      case NDJSON ->
          "{\"id\":\"%s\",\"entity\":\"%s\"}\n"
              .formatted(new String(JsonStringEncoder.getInstance().quoteAsString(id)), entity);
      default -> id + '\t' + entity + '\n';
    };
  }

  private static String quoted(String id) {
    return id.contains(",") || id.contains("\"") ? '"' + id.replace("\"", "\"\"") + '"' : id;
  }
}
