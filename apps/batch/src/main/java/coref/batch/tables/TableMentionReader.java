package coref.batch.tables;

import static java.util.stream.Collectors.joining;

import coref.batch.formats.InputTable;
import coref.batch.profile.InputProfile;
import coref.batch.registers.Edge;
import coref.common.BadInputException;
import coref.common.OrderedTasks;
import coref.inference.batch.InputFile;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.model.mentions.Source;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The mentions in a table. Whatever is wrong is named by its file and line. It reads a little
 * ahead, and converts those rows on all cores.
 */
public final class TableMentionReader implements Closeable {
  private static final int SKIPS_SHOWN = 10;
  private static final int KINDS_SHOWN = 30;

  /** Takes a row that makes no mention, as its cells by their columns. */
  public interface BadRowConsumer {
    void accept(Map<String, String> cells, String reason) throws IOException;
  }

  /** What is left to do for a row, in the order of the rows. */
  private interface Step {
    boolean givesMention() throws IOException;
  }

  private final InputFile file;
  private final Source idPrefix;
  private final InputTable table;
  private final ColumnLayout layout;
  private final boolean lenient;
  private final Consumer<String> notes;
  private InputProfile profile;
  private BadRowConsumer badRows;
  private Consumer<String> deletions;
  private final OrderedTasks<Step> steps = new OrderedTasks<>();
  private boolean isAllRead;
  private Mention mention;
  private byte[] line;
  private long number;
  private long skipped;

  /** Rows of totals, and those into which formulas were filled ahead of the data. */
  private long computed;

  /** By their type, how many records are of neither a person nor a company. */
  private final Map<String, Long> otherKinds = new TreeMap<>();

  private TableMentionReader(TableSource source, boolean lenient, Consumer<String> notes)
      throws IOException {
    this.file = source.file();
    this.idPrefix = source.idPrefix();
    this.lenient = lenient;
    this.notes = notes;
    table = source.open();
    try {
      layout = source.layout(table.columns());
      table.omissions().forEach(omission -> notes.accept(file + ": " + omission));
    } catch (BadInputException | IOException e) {
      table.close();
      throw e;
    }
  }

  /**
   * Reads the header.
   *
   * @param lenient whether a row that makes no mention is left out, rather than refused
   * @param notes hears, for the user, what is left out
   */
  public static TableMentionReader open(TableSource source, boolean lenient, Consumer<String> notes)
      throws IOException {
    try {
      return new TableMentionReader(source, lenient, notes);
    } catch (BadInputException e) {
      throw new BadInputException(source.file() + ": " + e.getMessage());
    }
  }

  /** Adds a profile of the table to the notes, once its last row has been read. */
  public TableMentionReader profiled() {
    profile = layout.profile(file.toString());
    return this;
  }

  /** Has a lenient reader hand over each row that it leaves out. */
  public void onRowLeftOut(BadRowConsumer consumer) {
    badRows = consumer;
  }

  /** Hands over the id of each deletion, which would else be a bad row. */
  public void onDeletion(Consumer<String> consumer) {
    deletions = consumer;
  }

  /** Moves to the next mention, or returns false at the end. */
  public boolean next() throws IOException {
    for (readAhead(); !steps.isEmpty(); readAhead()) {
      if (steps.take().givesMention()) {
        return true;
      }
    }
    if (computed > 0) {
      notes.accept(file + ": rows of formulas without an id and a name are not used: " + computed);
    }
    if (!otherKinds.isEmpty()) {
      notes.accept(
          "%s: records of other types are not used (--type WORD=company would read them): %s"
              .formatted(
                  file,
                  otherKinds.entrySet().stream()
                      .map(it -> it.getKey() + " " + it.getValue())
                      .collect(joining(", "))));
    }
    if (skipped > 0) {
      notes.accept(file + ": rows left out: " + skipped);
    }
    if (mention == null && !file.inFolder() && (deletions == null || !table.isDelta())) {
      throw new BadInputException(file + ": no row holds a mention");
    }
    if (profile != null) {
      profile.reportTo(notes);
    }
    return false;
  }

  private void readAhead() throws IOException {
    while (!isAllRead && !steps.isFull()) {
      try {
        InputTable.InputRow row = table.next();
        isAllRead = row == null;
        if (row != null) {
          add(row, table.number());
        }
      } catch (BadInputException e) {
        isAllRead = true;
        long place = table.number();
        addDone(
            () -> {
              throw new BadInputException(where(place) + e.getMessage());
            });
      }
    }
  }

  /** It asks the table all that holds only for the row last read. */
  private void add(InputTable.InputRow row, long place) {
    try {
      if (table.isComputed() && layout.namesNobody(row)) {
        computed++;
        return;
      }
      if (deletions != null && table.deletedId().isPresent()) {
        String id = storedId(table.deletedId().get());
        addDone(
            () -> {
              deletions.accept(id);
              return false;
            });
        return;
      }
      Optional<String> kind = table.hasOtherKinds() ? layout.otherKind(row) : Optional.empty();
      if (kind.isPresent()) {
        boolean isShown = otherKinds.size() < KINDS_SHOWN || otherKinds.containsKey(kind.get());
        otherKinds.merge(isShown ? kind.get() : "others", 1L, Long::sum);
        return;
      }
      Optional<String> flaw = table.flaw(layout.hasDefaultType());
      if (flaw.isPresent()) {
        throw new BadInputException(flaw.get());
      }
      addConversion(row, place);
    } catch (BadInputException e) {
      Map<String, String> cells = cellsToKeep(row);
      steps.add(sizeOf(cells), () -> leavingOut(cells, place, e));
    }
  }

  /** Only a row of plain text may be read by another thread, or after the next row. */
  private void addConversion(InputTable.InputRow row, long place) {
    if (row.isPlainText()) {
      steps.add(
          sizeOf(row.cells()),
          () -> convert(() -> layout.mention(row, idPrefix, place), () -> cellsToKeep(row), place));
    } else {
      Mention unchecked = layout.mention(row, idPrefix, place);
      Map<String, String> cells = cellsToKeep(row);
      steps.add(
          sizeOf(unchecked) + sizeOf(cells), () -> convert(() -> unchecked, () -> cells, place));
    }
  }

  private static long sizeOf(Mention row) {
    return sizeOf(Arrays.asList(row.id(), row.doc(), row.name(), row.context()))
        + sizeOf(row.attrs())
        + sizeOf(row.extra());
  }

  private static long sizeOf(Map<String, String> texts) {
    long[] bytes = {0};
    texts.forEach((key, text) -> bytes[0] += key.length() + (text == null ? 0 : text.length()));
    return bytes[0];
  }

  private static long sizeOf(Collection<String> cells) {
    long bytes = 0;
    for (String cell : cells) {
      bytes += Long.BYTES + (cell == null ? 0 : cell.length());
    }
    return bytes;
  }

  private void addDone(Step step) {
    steps.add(0, () -> step);
  }

  /** Any thread may call it. */
  private Step convert(
      Supplier<Mention> unchecked, Supplier<Map<String, String>> cells, long place) {
    try {
      // By way of JSON, so that a row has to meet just the rules that a line does.
      byte[] json = MentionJson.toBytes(unchecked.get());
      if (json.length > LineReader.MAX_LINE_BYTES) {
        throw new BadInputException("the row is over 1 MiB; shorten it, or --ignore a column");
      }
      Mention checked = RelationJson.check(MentionJson.parse(json, 0, json.length));
      return () -> {
        mention = checked;
        line = json;
        number = place;
        if (profile != null) {
          profile.add(checked);
        }
        return true;
      };
    } catch (BadInputException e) {
      return leavingOut(cells.get(), place, e);
    }
  }

  private Step leavingOut(Map<String, String> cells, long place, BadInputException flaw) {
    return () -> {
      number = place;
      if (!lenient) {
        throw new BadInputException(
            where(place) + flaw.getMessage() + " (--skip-bad-rows leaves such rows out)");
      }
      if (badRows != null) {
        badRows.accept(cells, flaw.getMessage());
      }
      if (++skipped <= SKIPS_SHOWN) {
        notes.accept(where(place) + "left out: " + flaw.getMessage());
      }
      return false;
    };
  }

  private Map<String, String> cellsToKeep(InputTable.InputRow row) {
    return badRows == null ? Map.of() : cellsOf(row);
  }

  /** A cell without a column of its own goes by its number. One that cannot be read is null. */
  private Map<String, String> cellsOf(InputTable.InputRow row) {
    List<String> columns = table.columns();
    Map<String, String> cells = new LinkedHashMap<>();
    for (int i = 0; i < row.cells().size(); i++) {
      boolean named = i < columns.size() && !cells.containsKey(columns.get(i));
      String column = named ? columns.get(i) : "column " + (i + 1);
      try {
        cells.put(column, row.cells().get(i));
      } catch (BadInputException unreadable) {
        cells.put(column, null);
      }
    }
    return cells;
  }

  private String where(long place) {
    return file + ":" + place + ": ";
  }

  /** As {@link InputTable#changedRelations}, with the ids as they are stored. */
  public Map<String, List<Edge>> changedRelations() throws IOException {
    Map<String, List<Edge>> stored = new HashMap<>();
    try {
      if (layout.hasRelations()) {
        table
            .changedRelations()
            .forEach(
                (id, edges) -> stored.put(storedId(id), edges.stream().map(this::stored).toList()));
      }
    } catch (BadInputException e) {
      throw new BadInputException(file + ": in a relation: " + e.getMessage());
    }
    return stored;
  }

  private Edge stored(Edge edge) {
    Relation relation = edge.relation();
    return new Edge(
        storedId(edge.holder()),
        relation.withIds(storedId(relation.other()), storedId(relation.id())));
  }

  private String storedId(String id) {
    return layout.storedId(id, idPrefix);
  }

  /** Whether a column gives each row's revision. */
  public boolean hasRevisions() {
    return layout.hasRevisions();
  }

  public Mention mention() {
    return mention;
  }

  /** The current mention as a line of NDJSON. */
  public byte[] line() {
    return line;
  }

  /** The current row's line or row, or in Parquet its count from 1. */
  public long number() {
    return number;
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
