package coref.batch.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.csv.CsvQuotes;
import coref.batch.formats.TableFormat;
import coref.batch.formats.TableSyntax;
import coref.batch.formats.UnpackedFile;
import coref.batch.profile.InputProfile;
import coref.batch.tables.ColumnMapping;
import coref.batch.tables.ColumnNames;
import coref.batch.tables.IdCollisionDetector;
import coref.batch.tables.TableMentionReader;
import coref.batch.tables.TableSource;
import coref.common.BadInputException;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Source;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** How files become mentions: NDJSON as it is, and tables through a mapping. */
public final class InputOptions implements Serializable {
  private static final long serialVersionUID = 1L;

  public static final String FILES =
      "Mentions: NDJSON, or a table (CSV, Parquet, .xlsx or JSON; also gzipped or in a zip).";

  @Option(
      names = "--map",
      paramLabel = "[FILE:]FIELD=COLUMN",
      description =
          "Which column of a table holds id, type, name, doc, context, revision or an attribute."
              + " name=first+last joins columns. Other columns are taken by their own names."
              + " Each table takes the maps that fit its columns, or that name it.")
  List<String> columns = List.of();

  @Option(
      names = "--type",
      paramLabel = "[FILE:][WORD=]person|company",
      description =
          "The type of every row of a table, or what a word in its column of types means.")
  List<String> types = List.of();

  @Option(
      names = "--ignore",
      paramLabel = "[FILE:]A,B",
      description = "Columns that are no evidence.")
  List<String> ignored = List.of();

  // Lets a table without ids be read. Off, since such an id names another row once the file is
  // edited or its name is used again. Turn it on if no column identifies a row. No gain was
  // measured. See journal/tables-in.md and journal/bugs/tables/tomorrows-file.md.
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
          "Where the files come from. The ids of mentions and of filings become NAME:ID, and so differ from those of other sources.")
  String source;

  // Links the mentions that several sources have of one filing. Off, since two registers that both
  // number their filings from 1 would link strangers. Turn it on if the sources use one numbering
  // of
  // filings. See journal/bugs/tables/filings-of-two-sources-merge.md.
  @Option(
      names = "--shared-docs",
      description = "With --source or --id-prefix, leaves the ids of filings as they are.")
  boolean sharedDocs;

  // Lets tables repeat or revise each other, and saves one reading of them (not measured). Off,
  // since ids that overlap by mistake would become conflicts. Turn it on if all tables use one
  // numbering. See journal/wrong-answers.md.
  @Option(
      names = "--shared-ids",
      description =
          "Vouches that an id means the same mention everywhere: skips the checks of that, and lets a row replace one that names somebody else.")
  boolean sharedIds;

  // Gets the good rows of a flawed table in. Off, since no row may be left out unasked. Turn it on
  // once you have seen the bad rows and can do without them. No gain was measured, and the journal
  // has no entry on the switch; journal/tables-in.md is on reading tables.
  @Option(
      names = "--skip-bad-rows",
      description = "Leaves out, and reports, rows that make no mention, such as nameless ones.")
  boolean lenient;

  private boolean keepsRejects;

  @Option(
      names = "--encoding",
      paramLabel = "[FILE:]NAME",
      description = "Of text without a byte order mark, such as windows-1252. Default: UTF-8.")
  List<String> encodings = List.of();

  @Option(
      names = "--sheet",
      paramLabel = "[FILE:]NAME",
      description = "The sheet of a workbook, or the file of a zip, if it has several.")
  List<String> sheets = List.of();

  @Option(
      names = "--quotes",
      paramLabel = "on|off",
      description =
          "Whether CSV has values in double quotes. Default: on, unless one would swallow other rows.")
  CsvQuotes quotes = CsvQuotes.AUTO;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet|xlsx|json|zip|ftm|senzing|bods",
      description =
          "For a table that comes through a pipe, and for the JSON of FollowTheMoney, Senzing and BODS.")
  TableFormat format;

  // What check has found out about the files, by their paths.
  private final Map<String, TableFormat> tableFormats = new HashMap<>();
  private final Map<String, InputFile> unpacked = new HashMap<>();
  private final Set<String> profiled = new HashSet<>();
  private MappingOptions mapping;
  private FileScopes encodingOf;
  private FileScopes sheetOf;
  private boolean passesDeletions;

  /**
   * Finds out what each file is, and which options are for it. It comes before any reading. An
   * option that would change nothing is a mistake.
   */
  public void check(List<InputFile> files) throws IOException {
    check(files, files);
  }

  /**
   * The same for a client that reads only its own of the files, and has to read them as one client
   * of all would.
   */
  public void check(List<InputFile> files, List<InputFile> own) throws IOException {
    mapping = new MappingOptions(columns, types, ignored, files);
    encodingOf = new FileScopes("--encoding", encodings, files);
    sheetOf = new FileScopes("--sheet", sheets, files);
    InputProfile.choose(own).forEach(file -> profiled.add(file.toString()));
    findFormats(files, own);
    if (quotes != CsvQuotes.AUTO && !hasAny(TableFormat.CSV, TableFormat.ZIP)) {
      throw new BadInputException(
          "--quotes is for CSV, and %s is not read as that.".formatted(files.get(0)));
    }
    if (!encodings.isEmpty()
        && !hasAny(
            TableFormat.CSV,
            TableFormat.JSON,
            TableFormat.ZIP,
            TableFormat.FTM,
            TableFormat.SENZING,
            TableFormat.BODS)) {
      throw new BadInputException(
          "--encoding is for CSV and JSON, and %s is neither.".formatted(files.get(0)));
    }
    if (!sheets.isEmpty() && unpacked.isEmpty() && !hasAny(TableFormat.XLSX, TableFormat.ZIP)) {
      throw new BadInputException(
          "--sheet is for workbooks and zips, and %s is neither.".formatted(files.get(0)));
    }
    matchOptions(files);
    if (source != null && source.isBlank()) {
      throw new BadInputException("--source is empty; give a name, such as crm.");
    }
    if (sharedDocs && source == null && !prefixed) {
      throw new BadInputException("--shared-docs needs --source or --id-prefix; leave it out.");
    }
    if (source != null && numbered && files.size() > 1) {
      throw new BadInputException("With --number-rows, --source names one table.");
    }
  }

  private void findFormats(List<InputFile> files, List<InputFile> own) throws IOException {
    Map<InputFile, TableFormat> asStored = new HashMap<>();
    for (InputFile file : files) {
      try {
        Optional<TableFormat> found = format == null ? TableFormat.of(file) : Optional.of(format);
        if (found.isPresent()) {
          asStored.put(file, found.get());
          (format == null
                  ? UnpackedFile.ifLines(file, found.get(), sheetOf.last(file))
                  : Optional.<InputFile>empty())
              .ifPresentOrElse(
                  lines -> unpacked.put(file.toString(), lines),
                  () -> tableFormats.put(file.toString(), found.get()));
        }
      } catch (BadInputException e) {
        throw new BadInputException(file + ": " + e.getMessage());
      }
    }
    boolean hasOptions =
        !Stream.of(columns, types, ignored, encodings).allMatch(List::isEmpty)
            || numbered
            || prefixed
            || lenient;
    boolean hasTables = !tableFormats.isEmpty();
    // An option may fit only a file of another client.
    for (InputFile file : hasOptions ? files : own) {
      if (formatOf(file).isEmpty()
          && NdjsonAsTable.applies(file, linesOf(file), mapping, hasOptions, hasTables)) {
        tableFormats.put(file.toString(), asStored.getOrDefault(file, TableFormat.JSON));
      }
    }
  }

  public boolean readsBods() {
    return format == TableFormat.BODS;
  }

  private boolean hasAny(TableFormat... formats) {
    return Stream.of(formats).anyMatch(tableFormats::containsValue);
  }

  /** Reads headers only until each option has found a table, which is mostly the first. */
  private void matchOptions(List<InputFile> files) throws IOException {
    for (InputFile file : files) {
      if (tableFormats.size() > 1
          && mapping.hasUnmatched()
          && formatOf(file).isPresent()
          && file.size() != InputFile.UNKNOWN_SIZE) {
        mapping.match(
            file, table(file, header -> mapping.optimistic(file, header, numbered)).header());
      }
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

  /** As --skip-bad-rows, except that it makes no file of NDJSON a table. */
  public void leaveOutBadRows() {
    keepsRejects = true;
  }

  public boolean leavesOutBadRows() {
    return lenient || keepsRejects;
  }

  /** Makes the deletions of a delta file good rows, for a command that carries them out. */
  public void passDeletions() {
    passesDeletions = true;
  }

  public boolean sharesIds() {
    return sharedIds;
  }

  /** Whether ids are made of a file's name and a line's number, and so may be another file's. */
  public boolean numbersRows() {
    return numbered && !sharedIds;
  }

  /** Null without --source. */
  public String source() {
    return source;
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

  /**
   * The files as {@code resolve} reads them. A table, a pipe or a gzipped file cannot be cut, so
   * one part reads it all, and gives its profile to the notes.
   */
  public MentionInput asSource(List<InputFile> files, Consumer<String> notes) {
    MentionInput ndjson =
        new FileMentionInput(files.stream().filter(this::isReadInRanges).toList());
    List<InputFile> whole = files.stream().filter(file -> !isReadInRanges(file)).toList();
    return (part, parts, consumer) -> {
      ndjson.read(part, parts, mention -> consumer.accept(inSource(mention)));
      for (int i = part; i < whole.size(); i += parts) {
        if (formatOf(whole.get(i)).isPresent()) {
          read(whole.get(i), notes, consumer);
        } else {
          readNdjson(whole.get(i), notes, consumer);
        }
      }
    };
  }

  /** Whether the file is plain NDJSON, which can be cut anywhere. */
  public boolean isReadInRanges(InputFile file) {
    return formatOf(file).isEmpty() && FileMentionInput.isSplittable(linesOf(file));
  }

  /** Gives the profiles of the files that {@link #asSource} cuts into ranges. */
  public void profileRanges(List<InputFile> files, Consumer<String> notes) throws IOException {
    for (InputFile file : files) {
      if (isProfiled(file) && isReadInRanges(file)) {
        InputProfile.ofRanges(file).reportTo(notes);
      }
    }
    if (files.size() > profiled.size()) {
      notes.accept("Files that are profiled: %d of %d.".formatted(profiled.size(), files.size()));
    }
  }

  public boolean isProfiled(InputFile file) {
    return profiled.contains(file.toString());
  }

  private void readNdjson(InputFile file, Consumer<String> notes, Consumer<Mention> consumer) {
    InputProfile profile = new InputProfile(file.toString());
    new FileMentionInput(List.of(linesOf(file)))
        .read(
            0,
            1,
            mention -> {
              profile.add(mention);
              consumer.accept(inSource(mention));
            });
    if (isProfiled(file)) {
      profile.reportTo(notes);
    }
  }

  /** A mention of NDJSON, with the id that it has in the source. */
  public Mention inSource(Mention mention) {
    return source == null ? mention : new Source(source, sharedDocs).qualify(mention);
  }

  /** The same for an id alone. */
  public String inSource(String id) {
    return source == null ? MentionJson.checkId(id) : new Source(source, sharedDocs).qualify(id);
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
    return Optional.ofNullable(tableFormats.get(file.toString()));
  }

  /** What to read the lines of a file from, if that is no table. */
  public InputFile linesOf(InputFile file) {
    return unpacked.getOrDefault(file.toString(), file);
  }

  /** Whether the file is a delta of FollowTheMoney. It must not be a pipe. */
  public boolean isDelta(InputFile file) throws IOException {
    return formatOf(file).equals(Optional.of(TableFormat.FTM))
        && table(file, header -> mapping.optimistic(file, header, numbered)).isDelta();
  }

  /** Opens a table. The notes tell the user how it is read. */
  public TableMentionReader open(InputFile file, Consumer<String> notes) throws IOException {
    TableMentionReader table =
        TableMentionReader.open(
            table(file, header -> mapping.of(file, header, numbered, prefixed || source != null)),
            leavesOutBadRows(),
            notes);
    if (passesDeletions) {
      table.onDeletion(id -> {});
    }
    return isProfiled(file) ? table.profiled() : table;
  }

  private TableSource table(InputFile file, Function<ColumnNames, ColumnMapping> columnMapping) {
    TableSyntax syntax =
        new TableSyntax(formatOf(file).orElseThrow(), encoding(file), quotes, sheetOf.last(file));
    return new TableSource(
        file,
        new Source(
            source == null ? file.shortName() : source,
            sharedDocs || (source == null && !prefixed)),
        syntax,
        columnMapping);
  }

  private Charset encoding(InputFile file) {
    String name = encodingOf.last(file);
    try {
      // People mean Windows' code pages by these names, but Java and ICU take them for others.
      return name == null
          ? UTF_8
          : Charset.forName(name.replaceFirst("(?i)^cp[-_]?(874|932|949|950)$", "windows-$1"));
    } catch (IllegalArgumentException e) {
      throw new BadInputException(
          "--encoding %s is not known; name one such as windows-1252".formatted(name));
    }
  }
}
