package coref.model.factors;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Counts the mentions of a set that decisions on whole entities bind. Such a decision has a number
 * and two sides. Each of its mentions carries an <i>end</i>: the number, with the side in its
 * lowest bit. So a million bound mentions take one count in their entity's summary.
 *
 * <p>An entity with both sides of a "different" loses {@link ConstraintFactor#WEIGHT}, once. A
 * "same" is only a rule for the search. A reward for it would also be paid to any two of its
 * mentions that a later decision has set apart, and would pull their new entities together.
 */
public final class Bindings {
  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap(0);

  /** How many "different" have both sides here. */
  private int broken;

  /** The number of the decision that has this end. It is also the end of its first side. */
  public static long decisionOf(long end) {
    return end & ~ConstraintFactor.FIRST;
  }

  /** The end of the second entity of a "same", or of the mentions that a "different" sets apart. */
  public static long secondSide(long decision) {
    return decision | ConstraintFactor.FIRST;
  }

  public static long otherSide(long end) {
    return end ^ ConstraintFactor.FIRST;
  }

  public static boolean isOfSame(long end) {
    return (end & ConstraintFactor.SAME) != 0;
  }

  /** Whether it is the end of a mention that a "different" has set apart. */
  public static boolean isSetApart(long end) {
    return !isOfSame(end) && end == secondSide(end);
  }

  /** With a negative number it takes the end from so many mentions. */
  public void add(long end, long mentions) {
    long before = counts.addTo(end, mentions);
    if (before + mentions == 0) {
      counts.remove(end);
    }
    if (!isOfSame(end) && counts.containsKey(otherSide(end))) {
      broken += Boolean.compare(before + mentions != 0, before != 0);
    }
  }

  void addAll(Bindings other, int sign) {
    other
        .counts
        .long2LongEntrySet()
        .fastForEach(entry -> add(entry.getLongKey(), sign * entry.getLongValue()));
  }

  long score() {
    return -ConstraintFactor.WEIGHT * broken;
  }

  long scoreWith(Bindings other, int sign) {
    if (other.isEmpty()) {
      return score();
    }
    Bindings sum = new Bindings();
    sum.addAll(this, 1);
    sum.addAll(other, sign);
    return sum.score();
  }

  /** The other set's ends of each "different" between the two. */
  LongStream separations(Bindings other) {
    return other
        .counts
        .keySet()
        .longStream()
        .filter(end -> !isOfSame(end) && counts.containsKey(otherSide(end)));
  }

  /** The number of each "same" that binds some of the mentions. */
  public LongStream sames() {
    return counts
        .keySet()
        .longStream()
        .filter(Bindings::isOfSame)
        .map(Bindings::decisionOf)
        .distinct();
  }

  /** Each "same" that binds mentions of a subset to others of this set. */
  public LongStream dividedBy(Bindings part) {
    return part.sames().filter(same -> part.mentionsOf(same) < mentionsOf(same));
  }

  /** Whether a "same" has one of its two entities in this set, and the other in that. */
  public boolean hasOtherSideOf(Bindings other) {
    return other
        .counts
        .keySet()
        .longStream()
        .anyMatch(end -> isOfSame(end) && counts.containsKey(otherSide(end)));
  }

  /** How many of the mentions the decision with this number binds, on either side. */
  public long mentionsOf(long decision) {
    return count(decision) + count(secondSide(decision));
  }

  /** How many of the mentions have this end. */
  public long count(long end) {
    return counts.get(end);
  }

  /** Ascending. */
  long[] ends() {
    long[] ends = counts.keySet().toLongArray();
    Arrays.sort(ends);
    return ends;
  }

  long size() {
    return counts.values().longStream().sum();
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }
}
