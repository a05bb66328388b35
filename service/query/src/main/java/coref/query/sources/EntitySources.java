package coref.query.sources;

import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.IndexTables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The names of an entity's sources. The first lie in its profile, and are shown. The others wait in
 * a stack of pages, and move up when one of the first has lost its last mention. Each source is
 * also a term of its mentions, which gives the counts and the filter.
 */
public final class EntitySources {
  /** Ids such as FILING:3 make every filing a source, and no row may grow with its entity. */
  public static final int MAX_NAMES = 32;

  private final long entity;
  private List<String> shown = List.of();

  /** They may also have names that the entity has lost since, and some twice. */
  private int pages;

  public EntitySources(long entity) {
    this.entity = entity;
  }

  public boolean isEmpty() {
    return shown.isEmpty();
  }

  public SortedMap<String, Long> counted(ToLongFunction<String> count) {
    if (shown.isEmpty()) {
      return Collections.emptySortedMap();
    }
    SortedMap<String, Long> counts = new TreeMap<>();
    shown.forEach(name -> counts.put(name, count.applyAsLong(name)));
    return counts;
  }

  /**
   * Whether the name has to be {@linkplain #update added}.
   *
   * @param isHeld whether the entity had a mention of a source before the change
   */
  public boolean lacks(String name, Predicate<String> isHeld) {
    return !shown.contains(name) && (pages == 0 || !isHeld.test(name));
  }

  /**
   * Adds names, drops those that are no longer held, and writes the pages that change.
   *
   * @param isHeld whether the entity has a mention of a source after the change
   */
  public void update(Shard shard, Collection<String> added, Predicate<String> isHeld) {
    Set<String> names = new LinkedHashSet<>(shown);
    names.addAll(added);
    names.removeIf(isHeld.negate());
    // New names fill the top page, so that few pages are short.
    for (boolean overflows = names.size() > MAX_NAMES;
        pages > 0 && (overflows || names.size() < MAX_NAMES);
        overflows = false) {
      pop(shard).stream().filter(isHeld).forEach(names::add);
    }
    List<String> all = List.copyOf(names);
    shown = all.subList(0, Math.min(MAX_NAMES, all.size()));
    for (int from = MAX_NAMES; from < all.size(); from += MAX_NAMES) {
      ByteWriter row = new ByteWriter();
      write(all.subList(from, Math.min(all.size(), from + MAX_NAMES)), row);
      shard.put(IndexTables.MORE_SOURCES, keyOf(pages++), row.toBytes());
    }
  }

  private List<String> pop(Shard shard) {
    long key = keyOf(--pages);
    List<String> names = read(new ByteReader(shard.get(IndexTables.MORE_SOURCES, key)));
    shard.delete(IndexTables.MORE_SOURCES, key);
    return names;
  }

  private long keyOf(int page) {
    return Sharding.colocatedKey(entity, Hashes.of(entity, page));
  }

  /** There are pages only beyond a full list, so one number counts both. */
  public void writeTo(ByteWriter profile) {
    profile.varint(shown.size() + pages);
    shown.forEach(profile::string);
  }

  public void readFrom(ByteReader profile) {
    int namesAndPages = profile.count();
    shown = read(profile, Math.min(MAX_NAMES, namesAndPages));
    pages = namesAndPages - shown.size();
  }

  public static void write(List<String> names, ByteWriter out) {
    out.varint(names.size());
    for (int i = 0; i < names.size(); i++) {
      out.string(names.get(i));
    }
  }

  public static List<String> read(ByteReader in) {
    return read(in, in.items());
  }

  private static List<String> read(ByteReader in, int size) {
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
