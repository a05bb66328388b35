package coref.model.factors;

import coref.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * The factor of analysts' decisions: must-link and cannot-link constraints. Each of a decision's
 * two mentions carries one <i>end</i> of the constraint. An entity that holds both ends gains the
 * weight for "same", and loses it for "different".
 */
public final class ConstraintFactor {
  /**
   * Ten million nats. Large entities have more evidence than that, so the search also asks {@link
   * #separates} and {@link #holds} before it moves anything.
   */
  public static final long WEIGHT = 10_000_000_000L;

  private static final long FIRST = 1;
  private static final long SAME = 2;

  private final LongSet ends = new LongOpenHashSet(2);
  private long score;

  /** One end of the constraint between the two mentions that have this hash. */
  public static long end(long pair, boolean same, boolean first) {
    return pair << 2 | (same ? SAME : 0) | (first ? FIRST : 0);
  }

  /** Whether the first ends have one of a "different" that the second lack. */
  public static boolean liftsSeparation(long[] before, long[] after) {
    LongSet kept = new LongOpenHashSet(after);
    return Arrays.stream(before).anyMatch(end -> (end & SAME) == 0 && !kept.contains(end));
  }

  public static ConstraintFactor of(long[] ends) {
    ConstraintFactor constraints = new ConstraintFactor();
    for (long end : ends) {
      constraints.add(end);
    }
    return constraints;
  }

  public long score() {
    return score;
  }

  /** Adds a disjoint set, or with a sign of -1 takes a subset away. */
  public void add(ConstraintFactor other, int sign) {
    other.ends.forEach(sign > 0 ? this::add : this::remove);
  }

  /** The score that {@link #add} would give. It changes nothing. */
  public long scoreWith(ConstraintFactor other, int sign) {
    long across = 0;
    for (long end : other.ends) {
      across += other.ends.contains(end ^ FIRST) ? 0 : weightAt(end);
    }
    return score + sign * (other.score + across);
  }

  /** Whether a "different" lies between this set and a disjoint one. */
  public boolean separates(ConstraintFactor other) {
    if (other.ends.size() > ends.size()) {
      return other.separates(this);
    }
    return other.ends.longStream().anyMatch(end -> weightAt(end) < 0);
  }

  /** Whether a "same" lies between a subset and the rest of this set. */
  public boolean holds(ConstraintFactor part) {
    return part.ends.longStream().anyMatch(end -> weightAt(end) > 0 && part.weightAt(end) == 0);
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
    return ends.size();
  }

  public boolean isEmpty() {
    return ends.isEmpty();
  }

  /** The ends, ascending. */
  public void writeTo(ByteWriter out) {
    long[] sorted = ends.toLongArray();
    Arrays.sort(sorted);
    out.longs(sorted);
  }
}
