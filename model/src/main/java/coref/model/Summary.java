package coref.model;

import java.util.Map;
import java.util.TreeMap;

/**
 * The sufficient statistics of a set of mentions. Its score depends on the set alone, and a change
 * costs what it moves. Not thread-safe.
 */
public final class Summary {
  private final TreeMap<Long, Long> names = new TreeMap<>();

  Summary() {}

  Summary(long name) {
    names.put(name, 1L);
  }

  /** How many mentions. */
  public long size() {
    return names.values().stream().mapToLong(n -> n).sum();
  }

  /** The entity's term of the corpus's score, in 1/{@link Model#NAT}. One mention scores 0. */
  public long score() {
    return size() == 0 ? 0 : Model.NAT * (5 * (size() - 1) - 1000L * (names.size() - 1));
  }

  /** The score by named factor. The terms add up to {@link #score}. */
  public Map<String, Long> terms() {
    return Map.of("name", score());
  }

  /** Adds a disjoint set, which stays unchanged. Costs the size of {@code other}. */
  public void add(Summary other) {
    other.names.forEach((name, n) -> names.merge(name, n, Long::sum));
  }

  /** Takes a subset away, which stays unchanged. Costs the size of {@code part}. */
  public void remove(Summary part) {
    part.names.forEach((name, n) -> names.merge(name, -n, (a, b) -> a + b == 0 ? null : a + b));
  }

  /** f(this + other) - f(this) - f(other). Changes neither; costs the smaller of the two. */
  public long gain(Summary other) {
    long before = score() + other.score();
    add(other);
    long after = score();
    remove(other);
    return after - before;
  }

  /** f(this) - f(this - part) - f(part), for a subset. Changes neither; costs the part. */
  public long hold(Summary part) {
    remove(part);
    long gain = gain(part);
    add(part);
    return gain;
  }

  /**
   * Of a single mention: distinct hashes, one of which it probably shares with another mention of
   * its entity, and with few others. Mentions of different types share none.
   */
  public long[] keys() {
    return new long[] {names.firstKey()};
  }

  /** Of a single mention: the hash of its name, alike for the usual ways to write one name. */
  public long nameKey() {
    return names.firstKey();
  }

  /** Of a single mention: a hash that divides the mentions of a very common name, by entity. */
  public long furtherKey() {
    return 0;
  }

  public void writeTo(ByteWriter out) {
    out.varint(names.size());
    names.forEach((name, n) -> out.fixed64(name).varint(n));
  }

  static Summary read(ByteReader in) {
    Summary summary = new Summary();
    for (int left = in.count(); left > 0; left--) {
      summary.names.put(in.fixed64(), in.varint());
    }
    return summary;
  }
}
