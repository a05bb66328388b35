package coref.batch.tables;

import static coref.batch.tables.KeyCells.stripped;
import static coref.model.features.MentionAttributes.isMarkedPrivate;
import static coref.model.features.MentionAttributes.keyOf;
import static java.util.stream.Collectors.joining;

import coref.batch.formats.InputTable;
import coref.batch.profile.InputProfile;
import coref.common.BadInputException;
import coref.model.features.MentionAttributes;
import coref.model.mentions.JsonValues;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.RelationJson;
import coref.model.mentions.Source;
import coref.model.mentions.TypeWords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A mapping applied to one table's header: which cells make each field and each attribute. */
final class ColumnLayout {
  private static final List<String> FIELDS =
      List.of("id", "type", "name", "doc", "context", "revision", Mention.DATE);

  private static final List<String> DATE_PARTS = List.of("year", "month", "day");
  private static final int COLUMNS_SHOWN = 40;

  private final ColumnNames names;
  private final List<String> header;
  private final ColumnMapping mapping;
  private final Map<String, List<Integer>> sources = new LinkedHashMap<>();
  private final Set<Integer> ignored = new HashSet<>();
  private final Set<Integer> mapped = new HashSet<>();

  ColumnLayout(ColumnNames names, ColumnMapping mapping) {
    this.names = names;
    this.header = names.columns();
    this.mapping = mapping;
    for (String column : mapping.ignored()) {
      int found = find(column, "--ignore");
      int namesakes = Collections.frequency(header, header.get(found));
      if (namesakes > 1 && !header.get(found).isBlank()) {
        throw new BadInputException(
            "--ignore \"%s\" could mean any of %d columns; rename them"
                .formatted(column, namesakes));
      }
      ignored.add(found);
    }
    mapping
        .columns()
        .forEach((field, columns) -> sources.put(keyOfMapped(field), findAll(field, columns)));
    sources.values().forEach(mapped::addAll);
    mapRemainingByName();
    List<String> remedies = new ArrayList<>();
    if (isMissing("name", false)) {
      remedies.add("--map name=COLUMN (or name=FIRST+LAST)");
    }
    if (isMissing("id", mapping.numbered())) {
      remedies.add("--map id=COLUMN (or --number-rows)");
    }
    if (isMissing("type", mapping.type() != null)) {
      remedies.add("--type person|company (or --map type=COLUMN)");
    }
    if (!remedies.isEmpty()) {
      throw new BadInputException(
          "a mention needs a name, an id and a type; add %s. %s"
              .formatted(String.join(" and ", remedies), listColumns()));
    }
  }

  /** As in --map _id=ref, which names a field. Any other key keeps its underscore. */
  private static String keyOfMapped(String field) {
    String key = keyOf(field);
    return isMarkedPrivate(field) && !isMarkedPrivate(key) && !FIELDS.contains(key)
        ? "_" + key
        : key;
  }

  private List<Integer> findAll(String field, String columns) {
    return names.names(columns).stream().map(name -> find(name, "--map " + field)).toList();
  }

  private int find(String column, String option) {
    if (!names.has(column)) {
      throw new BadInputException(
          "%s names the column \"%s\", which is missing. %s"
              .formatted(option, column, listColumns()));
    }
    return names.indexOf(column);
  }

  /** A column without a name is a data frame's index, and no evidence. */
  private void mapRemainingByName() {
    Set<Integer> taken = new HashSet<>(ignored);
    taken.addAll(mapped);
    for (int i = 0; i < header.size(); i++) {
      String key = keyOfColumn(i);
      if (taken.contains(i) || key.isEmpty() || header.get(i).startsWith("__index_level_")) {
        continue;
      }
      if (sources.putIfAbsent(key, List.of(i)) != null) {
        throw new BadInputException(
            "\"%s\" would come from both %s and \"%s\"; rename one, --ignore it, or --map it to another attribute"
                .formatted(key, quoted(sources.get(key)), header.get(i)));
      }
    }
  }

  /** A private column stays private, but "_id" is the id of a table that has no other. */
  private String keyOfColumn(int column) {
    String name = header.get(column);
    String key = keyOf(name);
    if (!isMarkedPrivate(name) || isMarkedPrivate(key)) {
      return key;
    }
    boolean isField =
        FIELDS.contains(key)
            && header.stream()
                .noneMatch(other -> !isMarkedPrivate(other) && keyOf(other).equals(key));
    return isField ? key : "_" + key;
  }

  private boolean isMissing(String field, boolean givenOtherwise) {
    if (givenOtherwise && sources.containsKey(field)) {
      throw new BadInputException(
          "\"%s\" is given by an option and also by the column %s; drop the option, or --ignore the column"
              .formatted(field, quoted(sources.get(field))));
    }
    return !givenOtherwise && !sources.containsKey(field);
  }

  private String listColumns() {
    String shown = header.stream().limit(COLUMNS_SHOWN).collect(joining(", "));
    return "The columns are: " + shown + (header.size() > COLUMNS_SHOWN ? ", ..." : "");
  }

  private String quoted(List<Integer> columns) {
    return columns.stream().map(i -> '"' + header.get(i) + '"').collect(joining(" + "));
  }

  /** Whether an option gives the type of a row that has none. */
  boolean hasDefaultType() {
    return mapping.type() != null || mapping.untyped() != null;
  }

  boolean hasRevisions() {
    return sources.containsKey("revision");
  }

  /** An empty profile that knows each column's role. */
  InputProfile profile(String source) {
    Map<String, String> fields = new LinkedHashMap<>();
    Map<String, String> attributes = new HashMap<>();
    Set<Integer> used = new HashSet<>();
    sources.forEach(
        (key, columns) -> {
          if (!isMarkedPrivate(key)) {
            attributes.put(key, named(columns));
            used.addAll(columns);
          }
        });
    Stream.concat(FIELDS.stream(), Stream.of(RelationJson.FIELD))
        .filter(sources::containsKey)
        .forEach(field -> fields.put(field, attributes.remove(field)));
    List<String> unused =
        IntStream.range(0, header.size())
            .filter(i -> !used.contains(i))
            .mapToObj(i -> header.get(i).isBlank() ? "column " + (i + 1) : header.get(i))
            .toList();
    return new InputProfile(source, fields, attributes, unused);
  }

  private String named(List<Integer> columns) {
    return columns.stream().map(header::get).collect(joining(" + "));
  }

  /** The word in the column "type", even an ignored one, unless it means a person or a company. */
  Optional<String> otherKind(InputTable.InputRow row) {
    String word = text(row, header.indexOf("type"));
    return word.isEmpty() || mapping.typeWords().containsKey(keyOf(word)) || TypeWords.isKnown(word)
        ? Optional.empty()
        : Optional.of(word);
  }

  /** Whether the row has neither an id nor a name. */
  boolean namesNobody(InputTable.InputRow row) {
    return Stream.of("id", "name")
        .allMatch(field -> join(row, sources.getOrDefault(field, List.of())).isEmpty());
  }

  /** The id under which an earlier row with this one was stored. */
  String storedId(String id, Source source) {
    if (mapping.numbered() || !List.of(header.indexOf("id")).equals(sources.get("id"))) {
      throw new BadInputException(
          "a deletion names only the record's own id; leave out --number-rows and --map id");
    }
    return mapping.prefixed() ? source.qualify(id) : MentionJson.checkId(id);
  }

  boolean hasRelations() {
    return sources.containsKey(RelationJson.FIELD);
  }

  /** The row as a mention, which is yet to be checked. An empty cell counts as absent. */
  Mention mention(InputTable.InputRow row, Source source, long number) {
    if (row.cells().size() == 1 && header.size() > 1 && row.cells().get(0).startsWith("```")) {
      throw new BadInputException("this line is a Markdown fence (```); remove it");
    }
    if (row.cells().size() != header.size()) {
      throw new BadInputException(
          "the row has %d values and the header %d; %s"
              .formatted(
                  row.cells().size(),
                  header.size(),
                  row.cells().size() > header.size()
                      ? "put a value that holds the separator in quotes"
                      : "fill it up, or remove it if it is a note or a total"));
    }
    Map<String, String> values = new HashMap<>();

    sources.forEach((key, columns) -> values.put(key, valueOf(key, row, columns)));
    values.values().removeIf(String::isEmpty);
    String id = mapping.numbered() ? Long.toString(number) : values.remove("id");
    Mention.Type type = mapping.type() == null ? type(values.remove("type")) : mapping.type();
    String name = values.remove("name");
    String doc = values.remove("doc");
    String context = values.remove("context");
    long revision = revision(values.remove("revision"));
    Map<String, String> extra = takeFurtherFields(values);
    for (int column = 0; column < header.size(); column++) {
      if (isSpread(row, column) && !ignored.contains(column)) {
        InputTable.NestedCell cell = row.pairs().get(column);
        MentionAttributes.spread(
            keyOfColumn(column), cell.isStruct(), cell.entries().get(), values);
      }
    }
    Mention mention = new Mention(id, doc, type, name, values, context, revision, extra);
    return mapping.numbered() || mapping.prefixed() ? source.qualify(mention) : mention;
  }

  /** The filing's date and the relations, which are no attributes. */
  private static Map<String, String> takeFurtherFields(Map<String, String> values) {
    Map<String, String> extra = new HashMap<>();
    if (values.containsKey(Mention.DATE)) {
      extra.put(Mention.DATE, JsonValues.quoted(values.remove(Mention.DATE)));
    }
    String relations = RelationJson.inCell(values.getOrDefault(RelationJson.FIELD, ""));
    if (relations != null || "[]".equals(values.get(RelationJson.FIELD))) {
      values.remove(RelationJson.FIELD);
    }
    if (relations != null) {
      extra.put(RelationJson.FIELD, relations);
    }
    return extra;
  }

  private String valueOf(String key, InputTable.InputRow row, List<Integer> columns) {
    return switch (key) {
      case "id" -> KeyCells.id(texts(row.reread().apply(InputTable.Reading.ID), columns));
      case "doc" -> KeyCells.doc(texts(row.reread().apply(InputTable.Reading.DOC), columns));
      default -> dateInParts(row, columns).orElseGet(() -> stripped(join(row, columns)));
    };
  }

  /**
   * Whether each entry of a cell is an attribute of its own. The parts of a field, of an address or
   * of a column that the user has mapped make one value instead.
   */
  private boolean isSpread(InputTable.InputRow row, int column) {
    InputTable.NestedCell cell = row.pairs().get(column);
    if (cell == null || !cell.isStruct()) {
      return cell != null;
    }
    String key = keyOfColumn(column);
    return !mapped.contains(column)
        && !FIELDS.contains(key)
        && !MentionAttributes.joinsItsParts(key);
  }

  private String join(InputTable.InputRow row, List<Integer> columns) {
    return columns.size() == 1 ? text(row, columns.get(0)) : KeyCells.join(texts(row, columns));
  }

  private List<String> texts(InputTable.InputRow row, List<Integer> columns) {
    return columns.stream().map(i -> text(row, i)).toList();
  }

  private String text(InputTable.InputRow row, int column) {
    return isSpread(row, column) ? "" : row.cells().get(column).strip();
  }

  /** A struct of year, month and day. Only with the year in front can it do without their names. */
  private Optional<String> dateInParts(InputTable.InputRow row, List<Integer> columns) {
    InputTable.NestedCell struct = row.pairs().get(columns.get(0));
    if (struct == null || columns.size() > 1 || isSpread(row, columns.get(0))) {
      return Optional.empty();
    }
    Map<String, String> parts = new HashMap<>();
    struct.entries().get().forEach((name, value) -> parts.put(keyOf(name), value));
    return parts.keySet().equals(Set.copyOf(DATE_PARTS))
        ? Optional.of(DATE_PARTS.stream().map(parts::get).collect(joining(" ")))
        : Optional.empty();
  }

  private Mention.Type type(String word) {
    if (word == null) {
      return mapping.untyped() == null ? TypeWords.read(null) : mapping.untyped();
    }
    Mention.Type own = mapping.typeWords().isEmpty() ? null : mapping.typeWords().get(keyOf(word));
    try {
      return own == null ? TypeWords.read(word) : own;
    } catch (BadInputException e) {
      throw new BadInputException(
          e.getMessage() + ". If it means one of them, say so, as in --type WORD=company");
    }
  }

  private static long revision(String text) {
    try {
      return text == null ? 0 : Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new BadInputException("\"revision\" is not a whole number; write one, such as 2");
    }
  }
}
