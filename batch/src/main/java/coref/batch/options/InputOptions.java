package coref.batch.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.tables.ColumnMapping;
import coref.batch.tables.CsvQuotes;
import coref.batch.tables.IdCollisionDetector;
import coref.batch.tables.NamedFile;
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
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How files become mentions: NDJSON as it is, and CSV or Parquet through a mapping. */
public final class InputOptions implements Serializable {
  private static final long serialVersionUID = 1L;

  public static final String FILES =
      "Mentions: NDJSON, or a table (.csv, .tsv, either with .gz, .parquet).";

  @Spec(Spec.Target.MIXEE)
  transient CommandSpec spec;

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

  // Lets a table without ids be read. Off, since such an id names another row once the file is
  // edited or its name is used again. Turn it on if no column identifies a row. No gain was
  // measured. See journal/tables-in.md and journal/bug-tomorrows-file.md.
  @Option(names = "--number-rows", description = "For a table without ids: uses FILE:LINE.")
  boolean numbered;

  // Keeps apart the rows of tables whose ids overlap; two such tables once lost half of their rows.
  // Off, since changed ids break the join back to the user's table. Turn it on if each table has
  // its own numbering. See journal/wrong-answers.md.
  @Option(names = "--id-prefix", description = "As --source, with each table's file name: FILE:ID.")
  boolean prefixed;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "Where the files come from. Ids become NAME:ID, and so differ from those of other sources.")
  String source;

  // Lets tables repeat or revise each other, and saves one reading of them (not measured). Off,
  // since ids that overlap by mistake would become conflicts. Turn it on if all tables use one
  // numbering. See journal/wrong-answers.md.
  @Option(
      names = "--shared-ids",
      description =
          "Vouches that an id means the same mention everywhere, and skips the checks of that.")
  boolean sharedIds;

  // Gets the good rows of a flawed table in. Off, since no row may be left out unasked. Turn it on
  // once you have seen the bad rows and can do without them. No gain was measured, and the journal
  // has no entry on the switch; journal/tables-in.md is on reading tables.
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

  private String encoding;

  @Option(
      names = "--quotes",
      paramLabel = "on|off",
      description =
          "Whether CSV has values in double quotes. Default: on, unless one would swallow other rows.")
  CsvQuotes quotes = CsvQuotes.AUTO;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet",
      description = "For a table whose name does not tell, such as a pipe.")
  TableFormat format;

  /** An option that would change nothing is a mistake. */
  public void check(List<InputFile> files) {
    KeyedOptions.requireDistinctKeys(spec, "--map");
    boolean mapped = !columns.isEmpty() || type != null || !ignored.isEmpty() || numbered;
    if ((mapped || prefixed || lenient)
        && files.stream().allMatch(file -> formatOf(file).isEmpty())) {
      throw new BadInputException(
          "--map, --type, --ignore, --number-rows, --id-prefix and --skip-bad-rows are for tables, and %s is read as NDJSON; add --format csv if it is CSV."
              .formatted(files.get(0)));
    }
    if ((encoding != null || quotes != CsvQuotes.AUTO)
        && files.stream().noneMatch(file -> formatOf(file).equals(Optional.of(TableFormat.CSV)))) {
      throw new BadInputException(
          "--encoding and --quotes are for CSV, and %s is not read as that."
              .formatted(files.get(0)));
    }
    if (source != null && source.isBlank()) {
      throw new BadInputException("--source is empty; give a name, such as crm.");
    }
    if (source != null && numbered && files.size() > 1) {
      throw new BadInputException("With --number-rows, --source names one table.");
    }
  }

  /**
   * Refuses tables that use the same ids for different rows. It reads them all, unless there is
   * only one, so none may be a pipe.
   */
  public void requireDistinctIds(List<InputFile> files) {
    if (!comparesIds(files)) {
      return;
    }
    List<InputFile> tables = files.stream().filter(f -> formatOf(f).isPresent()).toList();
    IdCollisionDetector collisions = new IdCollisionDetector(tables);
    do {
      IntStream.range(0, tables.size())
          .parallel()
          .forEach(i -> read(tables.get(i), note -> {}, mention -> collisions.add(i, mention)));
    } while (collisions.nextPass());
    requireNoCollisions(collisions.describe());
  }

  /** Whether {@link #requireDistinctIds} has to read any of these. */
  private boolean comparesIds(List<InputFile> files) {
    return !sharedIds && files.stream().filter(f -> formatOf(f).isPresent()).count() > 1;
  }

  public boolean sharesIds() {
    return sharedIds;
  }

  /** Whether ids are made of a file's name and a line's number, and so may be another file's. */
  public boolean numbersRows() {
    return numbered && !sharedIds;
  }

  public boolean namesSource() {
    return source != null;
  }

  /** Refuses what was found. */
  public void requireNoCollisions(Optional<String> found) {
    if (found.isPresent()) {
      throw new BadInputException(
          "%s. %s to keep them all, or pass --shared-ids if they are versions of the same mentions"
              .formatted(
                  found.get(),
                  source != null
                      ? "Give each its own source, as --id-prefix alone does,"
                      : numbered || prefixed
                          ? "Give the files different names"
                          : "Pass --id-prefix"));
    }
  }

  /** The files as {@code resolve} reads them. A table cannot be cut, so one part reads it all. */
  public MentionInput asSource(List<InputFile> files, Consumer<String> notes) {
    MentionInput ndjson =
        new FileMentionInput(files.stream().filter(f -> formatOf(f).isEmpty()).toList());
    List<InputFile> tables = files.stream().filter(f -> formatOf(f).isPresent()).toList();
    return (part, parts, consumer) -> {
      ndjson.read(part, parts, mention -> consumer.accept(inSource(mention)));
      for (int i = part; i < tables.size(); i += parts) {
        read(tables.get(i), notes, consumer);
      }
    };
  }

  /** A mention of NDJSON, with the id that it has in the source. */
  public Mention inSource(Mention mention) {
    return source == null ? mention : mention.inSource(source);
  }

  /** Gives each row of a table. */
  public void read(InputFile file, Consumer<String> notes, Consumer<Mention> consumer) {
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
    ColumnMapping mapping =
        new ColumnMapping(columns, type, ignored, numbered, prefixed || source != null);
    return TableMentionReader.open(
        source == null ? file : new NamedFile(file, source, file.toString()),
        formatOf(file).orElseThrow(),
        encoding == null ? UTF_8 : Charset.forName(encoding),
        quotes,
        mapping,
        lenient,
        notes);
  }
}
