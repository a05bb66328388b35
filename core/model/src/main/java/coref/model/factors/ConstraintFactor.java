package coref.model.factors;

import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The factor of analysts' decisions: must-link and cannot-link constraints. Each of a decision's
 * two mentions carries one <i>end</i> of the constraint. An entity that holds both ends gains the
 * weight for "same", and loses it for "different".
 *
 * <p>A decision on whole entities gives an end to each of many mentions. Those are {@link
 * Bindings}. In a list of ends they follow a zero, each with the number of mentions that have it.
 */
public final class ConstraintFactor {
  /**
   * Ten million nats. Large entities have more evidence than that, so the search also asks {@link
   * #separates} and {@link #holds} before it moves anything.
   */
  public static final long WEIGHT = 10_000_000_000L;

  static final long FIRST = 1;
  static final long SAME = 2;
  private static final long BINDINGS_FOLLOW = 0;

  private final LongSet ends = new LongOpenHashSet(2);
  private final Bindings bindings = new Bindings();

  /** Without that of the bindings. */
  private long score;

  /** One end of the constraint between the two mentions that have this hash. */
  public static long end(long pair, boolean same, boolean first) {
    return pair << 2 | (same ? SAME : 0) | (first ? FIRST : 0);
  }

  /** Whether the first ends have one of a "different" that the second lack. */
  public static boolean liftsSeparation(long[] before, long[] after) {
    LongSet kept = new LongOpenHashSet(after);
    return Arrays.stream(pairEnds(before))
        .anyMatch(end -> (end & SAME) == 0 && !kept.contains(end));
  }

  /** Of a mention's list, the ends of the decisions on two mentions. */
  public static long[] pairEnds(long[] ends) {
    return Arrays.stream(ends).takeWhile(end -> end != BINDINGS_FOLLOW).toArray();
  }

  /** Of a mention's list, the ends of the decisions on entities. */
  public static long[] bindingsIn(long[] ends) {
    return of(ends).bindings.ends();
  }

  /** A mention's list with these bindings in place of those that it has. */
  public static long[] withBindings(long[] ends, long[] bindings) {
    LongArrayList all = new LongArrayList(pairEnds(ends));
    if (bindings.length > 0) {
      all.add(BINDINGS_FOLLOW);
    }
    for (long binding : bindings) {
      all.add(binding);
      all.add(1);
    }
    return all.toLongArray();
  }

  public static ConstraintFactor of(long[] ends) {
    ConstraintFactor constraints = new ConstraintFactor();
    int at = 0;
    while (at < ends.length && ends[at] != BINDINGS_FOLLOW) {
      constraints.add(ends[at++]);
    }
    for (at++; at < ends.length; at += 2) {
      constraints.bindings.add(ends[at], ends[at + 1]);
    }
    return constraints;
  }

  public long score() {
    return score + bindings.score();
  }

  public Bindings bindings() {
    return bindings;
  }

  /** Adds a disjoint set, or with a sign of -1 takes a subset away. */
  public void add(ConstraintFactor other, int sign) {
    other.ends.forEach(sign > 0 ? this::add : this::remove);
    bindings.addAll(other.bindings, sign);
  }

  /** The score that {@link #add} would give. It changes nothing. */
  public long scoreWith(ConstraintFactor other, int sign) {
    long across = 0;
    for (long end : other.ends) {
      across += other.ends.contains(end ^ FIRST) ? 0 : weightAt(end);
    }
    return score + sign * (other.score + across) + bindings.scoreWith(other.bindings, sign);
  }

  /** Whether a "different" lies between this set and a disjoint one. */
  public boolean separates(ConstraintFactor other) {
    if (other.ends.size() > ends.size()) {
      return other.separates(this);
    }
    return other.ends.longStream().anyMatch(end -> weightAt(end) < 0)
        || bindings.separations(other.bindings).findAny().isPresent();
  }

  /** The number of each "different" that has both of its sides in this set. */
  public LongStream broken() {
    return LongStream.concat(
            ends.longStream().filter(end -> weightAt(end) < 0), bindings.separations(bindings))
        .map(Bindings::decisionOf)
        .distinct();
  }

  /** Whether a "same" lies between a subset and the rest of this set. */
  public boolean holds(ConstraintFactor part) {
    return part.ends.longStream().anyMatch(end -> weightAt(end) > 0 && part.weightAt(end) == 0)
        || bindings.dividedBy(part.bindings).findAny().isPresent();
  }

  private void add(long end) {
    score += ends.add(end) ? weightAt(end) : 0;
  }

  private void remove(long end) {
    score -= ends.remove(end) ? weightAt(end) : 0;
  }

  private long weightAt(long end) {
    if (!ends.contains(end ^ FIRST)) {
      return 0;
    }
    return (end & SAME) == 0 ? -WEIGHT : WEIGHT;
  }

  /** How many ends. */
  public int size() {
    return (int) Math.min(Integer.MAX_VALUE, ends.size() + bindings.size());
  }

  public boolean isEmpty() {
    return ends.isEmpty() && bindings.isEmpty();
  }

  /** The ends, ascending, and then the bindings. */
  public void writeTo(ByteWriter out) {
    long[] sorted = ends.toLongArray();
    Arrays.sort(sorted);
    LongArrayList all = LongArrayList.wrap(sorted);
    if (!bindings.isEmpty()) {
      all.add(BINDINGS_FOLLOW);
    }
    for (long end : bindings.ends()) {
      all.add(end);
      all.add(bindings.count(end));
    }
    out.longs(all.toLongArray());
  }
}
