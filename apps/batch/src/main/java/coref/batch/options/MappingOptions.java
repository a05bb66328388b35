package coref.batch.options;

import static coref.model.features.MentionAttributes.isMarkedPrivate;
import static coref.model.features.MentionAttributes.keyOf;

import coref.batch.tables.ColumnMapping;
import coref.batch.tables.ColumnNames;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import coref.model.mentions.TypeWords;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which of {@code --map}, {@code --type} and {@code --ignore} hold for each table of a command. An
 * option that names a file is that file's. Any other holds for the tables whose columns it fits.
 * One that fits no table is a mistake, so it is applied to all, and the first names what is
 * missing.
 */
final class MappingOptions implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final Set<String> REQUIRED = Set.of("id", "type", "name");

  private final FileScopes maps;
  private final FileScopes types;
  private final FileScopes ignores;

  /** The shared options that no table is known to fit: fields to map, and columns to ignore. */
  private final Set<String> unmatchedFields;

  private final Set<String> unmatchedColumns;
  private boolean typeIsUnmatched;

  MappingOptions(
      List<String> maps, List<String> types, List<String> ignores, List<InputFile> files) {
    this.maps = new FileScopes("--map", maps, files);
    this.types = new FileScopes("--type", types, files);
    this.ignores = new FileScopes("--ignore", ignores, files);
    unmatchedFields = new HashSet<>(columnsByField(this.maps.shared()).keySet());
    unmatchedColumns = new HashSet<>(split(this.ignores.shared()));
    typeIsUnmatched = typeOfAllRows(this.types.shared()) != null;
  }

  boolean hasUnmatched() {
    return typeIsUnmatched || !unmatchedFields.isEmpty() || !unmatchedColumns.isEmpty();
  }

  /** Notes which of the shared options fit this table, so that the others may do without them. */
  void match(InputFile file, ColumnNames header) {
    columnsByField(maps.shared())
        .forEach(
            (field, choices) -> {
              if (choices.stream().anyMatch(header::hasAll)) {
                unmatchedFields.remove(field);
              }
            });
    unmatchedColumns.removeIf(header::has);
    typeIsUnmatched &= hasTypeColumn(file, header);
  }

  /** Whether the user has said anything about this very file, or about a field that it has. */
  boolean concerns(InputFile file, ColumnNames header) {
    return Stream.of(maps, types, ignores).anyMatch(option -> !option.own(file).isEmpty())
        || split(ignores.shared()).stream().anyMatch(header::has);
  }

  /** As if each shared option fitted some table. It serves to find a header. */
  ColumnMapping optimistic(InputFile file, ColumnNames header, boolean numbered) {
    return mapping(file, header, numbered, false, /* strict= */ false);
  }

  ColumnMapping of(InputFile file, ColumnNames header, boolean numbered, boolean prefixed) {
    return mapping(file, header, numbered, prefixed, /* strict= */ true);
  }

  private ColumnMapping mapping(
      InputFile file, ColumnNames header, boolean numbered, boolean prefixed, boolean strict) {
    Mention.Type type = typeOfAllRows(types.own(file));
    if (type == null && ((strict && typeIsUnmatched) || !hasTypeColumn(file, header))) {
      type = typeOfAllRows(types.shared());
    }
    Map<String, String> columns = new LinkedHashMap<>();
    Map<String, List<String>> own = columnsByField(maps.own(file));
    Map<String, List<String>> all = columnsByField(maps.shared());
    all.putAll(own);
    for (Map.Entry<String, List<String>> choices : all.entrySet()) {
      String field = choices.getKey();
      List<String> fitting = choices.getValue().stream().filter(header::hasAll).toList();
      if (fitting.size() > 1) {
        throw new BadInputException(
            "--map has \"%s\" twice for this table, as %s; say which file each is for, as in --map %s:%s=%s"
                .formatted(
                    field, String.join(" and ", fitting), file.shortName(), field, fitting.get(0)));
      }
      boolean needed =
          own.containsKey(field)
              || (strict && unmatchedFields.contains(field))
              || (REQUIRED.contains(field)
                  && !header.has(field)
                  && !(field.equals("type") && type != null));
      if (needed || !fitting.isEmpty()) {
        columns.put(field, (fitting.isEmpty() ? choices.getValue() : fitting).get(0));
      }
    }
    List<String> ignored = new ArrayList<>(split(ignores.own(file)));
    split(ignores.shared()).stream()
        .filter(column -> header.has(column) || (strict && unmatchedColumns.contains(column)))
        .forEach(ignored::add);
    return new ColumnMapping(columns, type, typeWords(file), ignored, numbered, prefixed);
  }

  private boolean hasTypeColumn(InputFile file, ColumnNames header) {
    List<String> mapped = new ArrayList<>();
    List<String> taken = new ArrayList<>(split(both(ignores, file)));
    columnsByField(both(maps, file))
        .forEach((field, choices) -> (field.equals("type") ? mapped : taken).addAll(choices));
    return mapped.stream().anyMatch(header::hasAll)
        || (header.has("type") && taken.stream().noneMatch(name -> keyOf(name).equals("type")));
  }

  private Map<String, Mention.Type> typeWords(InputFile file) {
    Map<String, Mention.Type> words = new HashMap<>();
    for (String value : both(types, file)) {
      int sign = value.lastIndexOf('=');
      if (sign >= 0) {
        words.put(keyOf(value.substring(0, sign)), TypeWords.read(value.substring(sign + 1)));
      }
    }
    return words;
  }

  private static Mention.Type typeOfAllRows(List<String> values) {
    List<Mention.Type> all =
        values.stream().filter(it -> !it.contains("=")).map(TypeWords::read).distinct().toList();
    if (all.size() > 1) {
      throw new BadInputException(
          "--type has both types; say which file each is for, as in --type FILE:company.");
    }
    return all.isEmpty() ? null : all.get(0);
  }

  private static Map<String, List<String>> columnsByField(List<String> pairs) {
    Map<String, List<String>> columns = new LinkedHashMap<>();
    for (String pair : pairs) {
      String[] sides = pair.split("=", 2);
      if (sides.length < 2) {
        throw new BadInputException("--map %s is not FIELD=COLUMN.".formatted(pair));
      }
      String key = (isMarkedPrivate(sides[0]) ? "_" : "") + keyOf(sides[0]);
      columns.computeIfAbsent(key, field -> new ArrayList<>()).add(sides[1]);
    }
    return columns;
  }

  private static List<String> both(FileScopes option, InputFile file) {
    return Stream.concat(option.shared().stream(), option.own(file).stream()).toList();
  }

  private static List<String> split(List<String> lists) {
    return lists.stream().flatMap(list -> Stream.of(list.split(",", 0))).toList();
  }
}
