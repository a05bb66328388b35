package coref.batch.options;

import coref.batch.tables.ColumnMapping;
import coref.batch.tables.IdCollisionDetector;
import coref.batch.tables.TableFormat;
import coref.batch.tables.TableMentionReader;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.BadInputException;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** How files become mentions: NDJSON as it is, and CSV or Parquet through a mapping. */
public final class InputOptions implements Serializable {
  private static final long serialVersionUID = 1L;

  public static final String FILES =
      "Mentions: NDJSON, or a table (.csv, .tsv, either with .gz, .parquet).";

  @Option(
      names = "--map",
      paramLabel = "FIELD=COLUMN",
      description =
          "Which column of a table holds id, type, name, doc, context, revision or an attribute."
              + " name=first+last joins columns. Other columns are taken by their own names.")
  Map<String, String> columns = new LinkedHashMap<>();

  @Option(
      names = "--type",
      paramLabel = "person|company",
      description = "The type of every row of a table.")
  Mention.Type type;

  @Option(
      names = "--ignore",
      paramLabel = "COLUMN",
      split = ",",
      description = "Columns that are no evidence.")
  List<String> ignored = List.of();

  @Option(names = "--number-rows", description = "For a table without ids: uses FILE:LINE.")
  boolean numbered;

  @Option(names = "--id-prefix", description = "For tables whose ids overlap: uses FILE:ID.")
  boolean prefixed;

  @Option(
      names = "--shared-ids",
      description =
          "An id means the same mention in every table, so rows that differ under it are conflicts.")
  boolean sharedIds;

  @Option(
      names = "--skip-bad-rows",
      description = "Leaves out, and reports, rows that make no mention, such as nameless ones.")
  boolean lenient;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of CSV, such as windows-1252. Default: UTF-8.")
  void setEncoding(Charset charset) {
    encoding = charset.name();
  }

  private String encoding = "UTF-8";

  @Option(
      names = "--format",
      paramLabel = "csv|parquet",
      description = "For a table whose name does not tell, such as a pipe.")
  TableFormat format;

  /** An option that would change nothing is a mistake. */
  public void check(List<InputFile> files) {
    boolean mapped = !columns.isEmpty() || type != null || !ignored.isEmpty() || numbered;
    if ((mapped || prefixed || lenient)
        && files.stream().allMatch(file -> formatOf(file).isEmpty())) {
      throw new BadInputException(
          "--map, --type, --ignore, --number-rows, --id-prefix and --skip-bad-rows are for tables, and %s is read as NDJSON; add --format csv if it is CSV."
              .formatted(files.get(0)));
    }
  }

  /**
   * Refuses tables that use the same ids for different rows. It reads them all, unless there is
   * only one; a pipe cannot be read twice, and is left out.
   */
  public void requireDistinctIds(List<InputFile> files) {
    List<InputFile> tables =
        files.stream()
            .filter(f -> formatOf(f).isPresent() && f.size() != InputFile.UNKNOWN_SIZE)
            .toList();
    if (sharedIds || tables.size() < 2) {
      return;
    }
    IdCollisionDetector collisions = new IdCollisionDetector(tables);
    IntStream.range(0, tables.size())
        .parallel()
        .forEach(i -> read(tables.get(i), note -> {}, mention -> collisions.add(i, mention)));
    requireNoCollisions(collisions);
  }

  /** Refuses what was found, unless the user has said that the tables share their ids. */
  public void requireNoCollisions(IdCollisionDetector collisions) {
    Optional<String> found = collisions.describe();
    if (found.isPresent() && !sharedIds) {
      throw new BadInputException(
          "%s. %s to keep them all, or pass --shared-ids if they are versions of the same mentions"
              .formatted(
                  found.get(),
                  numbered || prefixed ? "Give the files different names" : "Pass --id-prefix"));
    }
  }

  /** The files as {@code resolve} reads them. A table cannot be cut, so one part reads it all. */
  public MentionInput asSource(List<InputFile> files, Consumer<String> notes) {
    MentionInput ndjson =
        new FileMentionInput(files.stream().filter(f -> formatOf(f).isEmpty()).toList());
    List<InputFile> tables = files.stream().filter(f -> formatOf(f).isPresent()).toList();
    return (part, parts, consumer) -> {
      ndjson.read(part, parts, consumer);
      for (int i = part; i < tables.size(); i += parts) {
        read(tables.get(i), notes, consumer);
      }
    };
  }

  private void read(InputFile file, Consumer<String> notes, Consumer<Mention> consumer) {
    try (TableMentionReader table = open(file, notes)) {
      while (table.next()) {
        consumer.accept(table.mention());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The kind of table that the file is, or nothing for NDJSON. */
  public Optional<TableFormat> formatOf(InputFile file) {
    return Optional.ofNullable(format).or(() -> TableFormat.of(file.shortName()));
  }

  /** Opens a table. The notes tell the user how it is read. */
  public TableMentionReader open(InputFile file, Consumer<String> notes) throws IOException {
    ColumnMapping mapping = new ColumnMapping(columns, type, ignored, numbered, prefixed);
    return TableMentionReader.open(
        file, formatOf(file).orElseThrow(), Charset.forName(encoding), mapping, lenient, notes);
  }
}
