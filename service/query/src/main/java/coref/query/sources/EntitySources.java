package coref.query.sources;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The names of the sources of some mentions. Each source is also a term of its mentions, so the
 * counts and the filter are exact even where there is no room for its name.
 */
public final class EntitySources {
  /** Ids such as FILING:3 make every filing a source, and no row may grow with its entity. */
  public static final int MAX_NAMES = 32;

  private EntitySources() {}

  /** Both lists, as far as there is room. The first, if it has them all. */
  public static List<String> union(List<String> names, List<String> more) {
    List<String> all = names;
    for (String name : more) {
      if (all.size() < MAX_NAMES && !all.contains(name)) {
        all = all == names ? new ArrayList<>(names) : all;
        all.add(name);
      }
    }
    return all;
  }

  public static SortedMap<String, Long> counted(List<String> names, ToLongFunction<String> count) {
    if (names.isEmpty()) {
      return Collections.emptySortedMap();
    }
    SortedMap<String, Long> counts = new TreeMap<>();
    names.forEach(name -> counts.put(name, count.applyAsLong(name)));
    return counts;
  }

  public static void write(List<String> names, ByteWriter out) {
    out.varint(names.size());
    for (int i = 0; i < names.size(); i++) {
      out.string(names.get(i));
    }
  }

  public static List<String> read(ByteReader in) {
    int size = in.items();
    if (size < 2) {
      return size == 0 ? List.of() : List.of(in.string());
    }
    List<String> names = new ArrayList<>(size);
    while (names.size() < size) {
      names.add(in.string());
    }
    return names;
  }
}
