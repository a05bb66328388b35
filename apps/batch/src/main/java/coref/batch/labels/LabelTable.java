package coref.batch.labels;

import static coref.batch.labels.QuestionTable.cell;

import coref.batch.formats.InputTable;
import coref.batch.formats.InputTable.InputRow;
import coref.batch.formats.TableSyntax;
import coref.batch.output.SpreadsheetCells;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a user knows of a few mentions: either their true entities, or whether pairs of them are the
 * same. One of the two maps is empty.
 */
public record LabelTable(SortedMap<String, String> entities, SortedMap<Pair, Boolean> pairs) {
  private static final List<String> ENTITY_COLUMNS = List.of("id", "entity");
  private static final List<String> PAIR_COLUMNS = List.of("first_id", "second_id", "same");

  /** What people and their programs write for no label. Such rows must not form one entity. */
  private static final Set<String> NO_LABEL =
      Set.of("", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "\\n", "unknown", "?", "-");

  /** Two mentions' ids, the lesser first. */
  public record Pair(String first, String second) {
    public static final Comparator<Pair> ORDER =
        Comparator.comparing(Pair::first).thenComparing(Pair::second);

    public static Pair of(String one, String other) {
      return one.compareTo(other) < 0 ? new Pair(one, other) : new Pair(other, one);
    }
  }

  /** The rows that have a label. There has to be one, and a repeated row counts once. */
  public static LabelTable read(InputFile file, TableSyntax syntax) throws IOException {
    LabelTable labels = new LabelTable(new TreeMap<>(), new TreeMap<>(Pair.ORDER));
    String place = "";
    try (InputTable table = syntax.open(file, cells -> !wantedOf(names(cells)).isEmpty())) {
      List<String> columns = names(table.columns());
      int[] wanted = positions(columns);
      for (InputRow row; (row = table.next()) != null; place = "") {
        place = ":" + table.number();
        if (row.cells().stream().skip(columns.size()).anyMatch(cell -> !cell.isBlank())) {
          throw new BadInputException("more values than columns; put an id with a comma in quotes");
        }
        labels.add(row, wanted);
      }
    } catch (BadInputException e) {
      throw new BadInputException(file + place + ": " + e.getMessage());
    }
    if (labels.entities.isEmpty() && labels.pairs.isEmpty()) {
      throw new BadInputException(file + ": no row has a label");
    }
    return labels;
  }

  /** The ids of all the labelled mentions. */
  public Set<String> ids() {
    Set<String> ids = new HashSet<>(entities.keySet());
    pairs.keySet().forEach(pair -> ids.addAll(List.of(pair.first, pair.second)));
    return ids;
  }

  /** Without what tables gain and lose: spaces around it, and an apostrophe before a formula. */
  public static String plainId(String id) {
    return SpreadsheetCells.unguarded(id.strip()).strip();
  }

  private static List<String> names(List<String> cells) {
    return cells.stream()
        .map(cell -> cell.strip().toLowerCase(Locale.ROOT).replace(' ', '_'))
        .toList();
  }

  private static List<String> wantedOf(List<String> columns) {
    if (columns.containsAll(PAIR_COLUMNS)) {
      return PAIR_COLUMNS;
    }
    return columns.containsAll(ENTITY_COLUMNS) ? ENTITY_COLUMNS : List.of();
  }

  private static int[] positions(List<String> columns) {
    List<String> wanted = wantedOf(columns);
    if (wanted.isEmpty()) {
      throw new BadInputException(
          "expected a header with the columns id and entity, or first_id, second_id and same");
    }
    for (String name : wanted) {
      if (columns.indexOf(name) != columns.lastIndexOf(name)) {
        throw new BadInputException("two columns are named " + name + "; rename one");
      }
    }
    return wanted.stream().mapToInt(columns::indexOf).toArray();
  }

  private void add(InputRow row, int[] wanted) {
    List<String> cells = row.reread().apply(InputTable.Reading.ID).cells();
    List<String> labels = row.reread().apply(InputTable.Reading.LABEL).cells();
    String label = cell(labels, wanted[wanted.length - 1]).strip();
    if (NO_LABEL.contains(label.toLowerCase(Locale.ROOT))) {
      return;
    }
    String id = id(cells, wanted[0]);
    if (wanted.length == ENTITY_COLUMNS.size()) {
      if (!entities.computeIfAbsent(id, unseen -> label).equals(label)) {
        throw new BadInputException("an earlier row gives \"" + id + "\" another entity");
      }
      return;
    }
    String other = id(cells, wanted[1]);
    if (other.equals(id)) {
      throw new BadInputException("\"" + id + "\" is paired with itself; remove the row");
    }
    boolean same = QuestionTable.isYes(label.toLowerCase(Locale.ROOT));
    if (pairs.computeIfAbsent(Pair.of(id, other), unseen -> same) != same) {
      throw new BadInputException("an earlier row has the opposite answer for this pair");
    }
  }

  private static String id(List<String> cells, int column) {
    String id = plainId(cell(cells, column));
    if (id.isEmpty()) {
      throw new BadInputException("the row has a label, but lacks an id");
    }
    return id;
  }
}
