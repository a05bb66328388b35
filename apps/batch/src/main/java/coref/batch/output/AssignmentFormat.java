package coref.batch.output;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import coref.batch.tables.ParquetOutput;
import coref.common.BadInputException;
import coref.inference.batch.BatchJob.RowConsumer;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How an assignment is written: a mention's id and its entity's id in each row, and if wanted its
 * confidence.
 */
public enum AssignmentFormat {
  /** The contract's format, with no header. Ids have no control characters, so none is quoted. */
  TSV,
  CSV,
  NDJSON,
  PARQUET;

  /** Gives each mention's row. */
  public interface AssignmentSupplier {
    void forEach(RowConsumer consumer) throws IOException;
  }

  /**
   * What the name ends in, and otherwise TSV. It refuses the name of a format that it cannot write.
   */
  public static AssignmentFormat of(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT).replaceFirst("/+$", "");
    if (name.matches("(?s).*\\.(json|xls[xmb]?|ods|arrow|feather|avro|orc|gz|bz2|xz|zst|zip)")) {
      throw new BadInputException(
          "--out cannot be written in that format; end its name in .tsv, .csv, .ndjson or .parquet.");
    }
    if (name.endsWith(".jsonl")) {
      return NDJSON;
    }
    return Stream.of(values()).filter(f -> name.endsWith(f.extension())).findAny().orElse(TSV);
  }

  public String extension() {
    return "." + name().toLowerCase(Locale.ROOT);
  }

  /** Leaves the stream open. */
  public void write(AssignmentSupplier rows, boolean withConfidence, OutputStream out)
      throws IOException {
    if (this == PARQUET) {
      try (ParquetOutput table = ParquetOutput.ofAssignments(out, withConfidence)) {
        rows.forEach(table::add);
      }
      return;
    }
    Writer lines = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8));
    if (this == CSV) {
      lines.write(withConfidence ? "id,entity,confidence\n" : "id,entity\n");
    }
    rows.forEach(
        (id, entity, confidence) -> {
          try {
            lines.write(line(id, entity, withConfidence ? lastCell(confidence) : ""));
          } catch (IOException e) {
            throw new UncheckedIOException("could not write the assignment: " + e.getMessage(), e);
          }
        });
    lines.flush();
  }

  private String lastCell(Double confidence) {
    return switch (this) {
      case NDJSON -> ",\"confidence\":" + confidence;
      default -> (this == CSV ? "," : "\t") + Objects.toString(confidence, "");
    };
  }

  private String line(String id, String entity, String rest) {
    return switch (this) {
      case CSV -> quoted(id) + ',' + entity + rest + '\n';
      case NDJSON ->
          "{\"id\":\"%s\",\"entity\":\"%s\"%s}\n"
              .formatted(
                  new String(JsonStringEncoder.getInstance().quoteAsString(id)), entity, rest);
      default -> id + '\t' + entity + rest + '\n';
    };
  }

  private static String quoted(String id) {
    return id.contains(",") || id.contains("\"") ? '"' + id.replace("\"", "\"\"") + '"' : id;
  }
}
