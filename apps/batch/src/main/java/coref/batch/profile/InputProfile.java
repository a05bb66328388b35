package coref.batch.profile;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.features.AttributeLimit;
import coref.model.features.MentionAttributes;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.PartyId;
import coref.model.mentions.RelationJson;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * One source's columns: their roles, how much of each can be read, and which are not used. It looks
 * at a uniform sample of the rows, so its cost hardly grows with the source.
 */
public final class InputProfile {
  private static final int SAMPLE_ROWS = 1000;
  private static final int MAX_COLUMNS = 100;
  private static final int MAX_FILES = 20;

  /** What tells the parts of a table apart: a partition's folder, a UUID or a counter. */
  private static final Pattern PART =
      Pattern.compile("=[^/]*/|[\\p{XDigit}-]{32,}|(?<=part.|data_)\\d+");

  /** A file that is not read in order is sampled at so many places. */
  private static final int PLACES = 20;

  private static final long READ_WHOLE_BYTES = 1 << 20;

  private record Row(Mention.Type type, Map<String, String> attrs) {}

  private final String source;
  private final Map<String, String> fields;
  private final Map<String, String> columnsByKey;
  private final Set<String> unused;
  private final List<Row> sample = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long rows;
  private boolean sawAll = true;

  /** For NDJSON, whose keys are its columns. */
  public InputProfile(String source) {
    this(source, Map.of(), Map.of(), List.of());
  }

  /**
   * For a table.
   *
   * @param fields the columns of the id, the name and so on, by field
   * @param columnsByKey the columns of each attribute
   */
  public InputProfile(
      String source,
      Map<String, String> fields,
      Map<String, String> columnsByKey,
      List<String> unused) {
    this.source = source;
    this.fields = fields;
    this.columnsByKey = columnsByKey;
    this.unused = new TreeSet<>(unused);
  }

  /** A folder may have thousands of files. Of the parts of one table, the first will do. */
  public static List<InputFile> choose(List<InputFile> files) {
    Set<String> tables = new HashSet<>();
    List<InputFile> chosen = new ArrayList<>();
    for (InputFile file : files) {
      String path = file.toString();
      if (chosen.size() < MAX_FILES
          && tables.add(file.inFolder() ? PART.matcher(path).replaceAll("") : path)) {
        chosen.add(file);
      }
    }
    return chosen;
  }

  /** Samples plain NDJSON that the workers read in ranges, so that nobody sees all of it. */
  public static InputProfile ofRanges(InputFile file) throws IOException {
    InputProfile profile = new InputProfile(file.toString());
    profile.sawAll = file.size() <= READ_WHOLE_BYTES;
    int places = profile.sawAll ? 1 : PLACES;
    for (int place = 0; place < places; place++) {
      try (InputStream in = file.open(file.size() / places * place)) {
        // A line that is entered in its middle is no mention, and is passed over as any bad one.
        LineReader lines = new LineReader(in);
        for (int i = 0; (profile.sawAll || i < SAMPLE_ROWS / PLACES) && lines.next(); i++) {
          profile.add(lines::mention);
        }
      } catch (BadInputException tooLong) {
        break; // The workers name its line.
      }
    }
    return profile;
  }

  public void add(Mention mention) {
    add(() -> mention);
  }

  /** Parses the line only if it is drawn. */
  public void add(byte[] line) {
    add(() -> MentionJson.parse(line, 0, line.length));
  }

  private void add(Supplier<Mention> row) {
    long place = rows++ < SAMPLE_ROWS ? sample.size() : random.nextLong(rows);
    if (place >= SAMPLE_ROWS) {
      return;
    }
    Mention mention;
    try {
      mention = row.get();
    } catch (BadInputException refusedElsewhere) {
      return;
    }
    if (PartyId.isEmptyList(mention)) {
      return;
    }
    if (!mention.extra().isEmpty() && unused.size() < MAX_COLUMNS) {
      Predicate<String> isAttribute = MentionAttributes.flatFields(mention);
      mention.extra().keySet().stream()
          .filter(field -> !field.equals(PartyId.MARK))
          .filter(field -> !field.equals(RelationJson.FIELD) || !RelationJson.isStatedBy(mention))
          .filter(isAttribute.negate().and(field -> !Mention.isDateField(field)))
          .limit(MAX_COLUMNS)
          .map(field -> mention.attrs().isEmpty() ? field : field + " (outside attrs)")
          .forEach(unused::add);
    }
    Row kept = new Row(mention.type(), AttributeLimit.apply(MentionAttributes.of(mention)));
    if (place < sample.size()) {
      sample.set((int) place, kept);
    } else {
      sample.add(kept);
    }
  }

  /** One note of a few lines, unless no row made a mention. */
  public void reportTo(Consumer<String> notes) {
    if (!sample.isEmpty()) {
      notes.accept(describe());
    }
  }

  private String describe() {
    Map<String, ColumnProfile> attributes = new TreeMap<>();
    columnsByKey.keySet().forEach(key -> attributes.put(key, new ColumnProfile(key)));
    for (Row row : sample) {
      row.attrs.forEach(
          (key, value) -> attributes.computeIfAbsent(key, ColumnProfile::new).add(row.type, value));
    }
    // A struct or a map is no attribute itself, but has given some.
    if (!columnsByKey.keySet().containsAll(attributes.keySet())) {
      attributes.values().removeIf(ColumnProfile::isEmpty);
    }
    List<String[]> lines = new ArrayList<>();
    fields.forEach((field, columns) -> lines.add(new String[] {columns, field, ""}));
    attributes.values().stream()
        .limit(MAX_COLUMNS)
        .forEach(
            column ->
                lines.add(
                    new String[] {
                      columnsByKey.getOrDefault(column.key(), column.key()),
                      column.role(),
                      column.findings(sample.size())
                    }));
    StringBuilder text = new StringBuilder(source + ": " + extent());
    appendAligned(lines, text);
    if (attributes.isEmpty()) {
      text.append("\n  no attributes");
    } else if (attributes.size() > MAX_COLUMNS) {
      text.append("\n  and %d more attributes".formatted(attributes.size() - MAX_COLUMNS));
    }
    if (!unused.isEmpty()) {
      text.append("\n  not used: ")
          .append(String.join(", ", unused.stream().map(InputProfile::shown).toList()));
    }
    return text.toString();
  }

  private String extent() {
    String sampled = "a sample of " + sample.size();
    if (!sawAll) {
      return sampled + " rows";
    }
    return rows
        + (rows == 1 ? " row" : " rows")
        + (rows > SAMPLE_ROWS ? ", judged by " + sampled : "");
  }

  private static void appendAligned(List<String[]> lines, StringBuilder text) {
    int names = lines.stream().mapToInt(line -> shown(line[0]).length()).max().orElse(0);
    int roles = lines.stream().mapToInt(line -> line[1].length()).max().orElse(0);
    String layout = "\n  %-" + (names + 2) + "s%-" + (roles + 2) + "s%s";
    lines.forEach(
        line -> text.append(layout.formatted(shown(line[0]), line[1], line[2]).stripTrailing()));
  }

  /** The user's text, short and on one line. */
  static String shown(String text) {
    String line = text.replace('\n', ' ').replace('\r', ' ');
    return line.length() <= 48 ? line : AttributeLimit.cut(line, 45) + "...";
  }
}
