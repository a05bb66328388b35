package coref.inference.confidence;

import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;
import coref.model.tuning.Odds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The likeliest ways in which one entity could be two, and from those how firmly it holds each of
 * its mentions. Threads may share it, if nothing else uses the entity.
 *
 * <p>The entity's units are merged again, the best pair first, and each group on the way is cut
 * from the rest. The two halves of a false merge each hold their own mentions firmly, so only such
 * a cut shows it. An entity has at most a few dozen units, however many mentions it has.
 */
public final class EntityCuts {
  /** What the score would lose if these units left. They have at most half of the mentions. */
  private record Cut(BitSet units, long size, long loss) {
    /** Two large groups of namesakes share more by chance, so their loss proves less. */
    long scaledLoss() {
      return (long) (loss / Math.sqrt((double) size));
    }
  }

  /** The units that may be of somebody else, and the others. */
  public record Split(List<MoveUnit> apart, List<MoveUnit> rest, Doubt doubt) {}

  private final Model model;
  private final List<MoveUnit> units;
  private final Summary whole;
  private final Odds odds;
  private final List<Cut> cuts = new ArrayList<>();

  public EntityCuts(StoredEntity entity, Model model) {
    this.model = model;
    this.units = entity.units();
    this.whole = entity.mutableSummary();
    this.odds = model.tuning().odds(whole.type());
    if (units.size() > 1) {
      cuts.addAll(mergeAndCut(Summary::gain, this::lossOf));
    }
  }

  private List<Cut> mergeAndCut(
      ToLongBiFunction<Summary, Summary> gain, ToLongFunction<Summary> loss) {
    List<Cut> found = new ArrayList<>();
    int count = units.size();
    Summary[] sums = new Summary[count];
    BitSet[] groups = new BitSet[count];
    long[][] gains = new long[count][count];
    for (int i = 0; i < count; i++) {
      groups[i] = new BitSet();
      groups[i].set(i);
      sums[i] = sumOf(groups[i]);
      found.add(cutOf(groups[i], sums[i], loss));
      updateGains(gains, sums, i, gain);
    }
    for (int left = count; left > 2; left--) {
      int into = -1;
      int from = -1;
      for (int i = 0; i < count; i++) {
        for (int j = 0; j < i && sums[i] != null; j++) {
          if (sums[j] != null && (into < 0 || gains[i][j] > gains[into][from])) {
            into = i;
            from = j;
          }
        }
      }
      sums[into].add(sums[from]);
      sums[from] = null;
      groups[into].or(groups[from]);
      found.add(cutOf(groups[into], sums[into], loss));
      updateGains(gains, sums, into, gain);
    }
    return found;
  }

  private static void updateGains(
      long[][] gains, Summary[] sums, int changed, ToLongBiFunction<Summary, Summary> gain) {
    for (int other = 0; other < sums.length; other++) {
      if (other != changed && sums[other] != null) {
        gains[changed][other] = gain.applyAsLong(sums[changed], sums[other]);
        gains[other][changed] = gains[changed][other];
      }
    }
  }

  private Cut cutOf(BitSet group, Summary sum, ToLongFunction<Summary> loss) {
    BitSet minority = (BitSet) group.clone();
    long others = whole.size() - sum.size();
    if (sum.size() > others) {
      minority.flip(0, units.size());
    }
    return new Cut(minority, Math.min(sum.size(), others), loss.applyAsLong(sum));
  }

  /** A "same" on entities has no term of the score, but holds as firmly as one on two mentions. */
  private long lossOf(Summary part) {
    long loss = whole.gainOfSubset(part);
    return whole.mustStayWith(part) ? Math.max(loss, ConstraintFactor.WEIGHT) : loss;
  }

  private Summary sumOf(BitSet group) {
    Summary sum = model.empty();
    group.stream().forEach(unit -> sum.add(units.get(unit).summary()));
    return sum;
  }

  /**
   * That a mention is of the same person or company as most of the entity's others.
   *
   * @param page the page that lists the mention, or {@link EntityIds#NONE}
   */
  public synchronized double probability(long handle, long page, Summary mention) {
    int unit =
        IntStream.range(0, units.size())
            .filter(i -> holds(units.get(i), handle, page))
            .findAny()
            .orElseThrow();
    LongStream inGroup =
        cuts.stream()
            .filter(cut -> cut.size > 1 && cut.units.get(unit))
            .mapToLong(Cut::scaledLoss)
            .min()
            .stream();
    return ofStaying(odds, LongStream.concat(LongStream.of(lossOf(mention)), inGroup));
  }

  private static boolean holds(MoveUnit unit, long handle, long page) {
    return page == EntityIds.NONE
        ? unit.handle() == handle
        : unit.pages().stream().anyMatch(listed -> listed.id() == page);
  }

  /**
   * That a mention belongs where it is, given what each way of leaving would lose. A split that
   * would gain, and that the search has not made, is mostly a wrong one, so it counts as even.
   */
  public static double ofStaying(Odds odds, LongStream losses) {
    return Odds.among(0, losses.mapToDouble(loss -> -odds.log(Math.max(0, loss))).toArray());
  }

  /**
   * Of the cuts that are {@linkplain Doubt#isClose close}, that whose size times odds is highest.
   * No part of a rejected cut counts.
   */
  public synchronized Optional<Split> mostDoubtful() {
    List<Cut> close = cuts.stream().filter(this::isClose).toList();
    List<Cut> rejected = close.isEmpty() || whole.constraintScore() <= 0 ? List.of() : rejected();
    return close.stream()
        .filter(
            cut -> rejected.stream().noneMatch(it -> cut.units.stream().allMatch(it.units::get)))
        .max(
            Comparator.comparingDouble(
                cut -> StrictMath.log((double) cut.size) - odds.log(cut.loss)))
        .map(this::split);
  }

  private boolean isClose(Cut cut) {
    return 1 - odds.probability(cut.loss) >= Doubt.MIN_CONFIDENCE;
  }

  /**
   * The cuts that the evidence alone leaves in doubt, and that a "same" on two mentions crosses.
   */
  private List<Cut> rejected() {
    return mergeAndCut(
            (one, other) -> one.gain(other) - constraintGain(one, other),
            part -> whole.gainOfSubset(part) - constraintLoss(part))
        .stream()
        .filter(cut -> isClose(cut) && constraintLoss(sumOf(cut.units)) > 0)
        .toList();
  }

  private static long constraintGain(Summary one, Summary other) {
    return one.isConstrained() && other.isConstrained()
        ? one.constraints().scoreWith(other.constraints(), 1)
            - one.constraintScore()
            - other.constraintScore()
        : 0;
  }

  private long constraintLoss(Summary part) {
    return part.isConstrained()
        ? whole.constraintScore()
            - whole.constraints().scoreWith(part.constraints(), -1)
            - part.constraintScore()
        : 0;
  }

  private Split split(Cut cut) {
    List<MoveUnit> apart = cut.units.stream().mapToObj(units::get).toList();
    return new Split(
        apart,
        units.stream().filter(unit -> !apart.contains(unit)).toList(),
        Doubt.ofCut(whole, sumOf(cut.units), model.tuning()));
  }
}
