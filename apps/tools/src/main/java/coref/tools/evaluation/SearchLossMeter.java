package coref.tools.evaluation;

import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Measures the {@link SearchLoss}. The pieces of each true entity are joined for as long as that
 * raises the score, and the recall that each join wins back is put down to its cause. Thread-safe.
 */
public final class SearchLossMeter {
  /**
   * The mentions of one true entity that are in one predicted entity.
   *
   * @param others the predicted entity's other mentions, or some of them if it is very large
   * @param size of the predicted entity
   */
  public record Fragment(List<Mention> own, List<Mention> others, long size) {}

  /** A join that the search missed, and the mentions' worth of recall that this cost. */
  public record MissedMerge(
      List<Mention> one, List<Mention> other, long gain, LongSet sharedKeys, double lost) {}

  /** In the order in which joins are tried. */
  private enum LossCause {
    SHARED_KEY,
    NO_SHARED_KEY,
    FALSE_MERGE
  }

  private final Model model;
  private final Consumer<MissedMerge> listener;
  private final double[] lost = new double[LossCause.values().length];
  private long entities;
  private long mentions;
  private double precision;
  private double recall;

  public SearchLossMeter(Model model) {
    this(model, miss -> {});
  }

  public SearchLossMeter(Model model, Consumer<MissedMerge> listener) {
    this.model = model;
    this.listener = listener;
  }

  /** Adds one true entity. */
  public synchronized void add(List<Fragment> pieces) {
    int size = pieces.stream().mapToInt(fragment -> fragment.own.size()).sum();
    entities += Integer.signum(size);
    mentions += size;
    for (Fragment fragment : pieces) {
      double square = (double) fragment.own.size() * fragment.own.size();
      precision += square / (double) fragment.size;
      recall += square / size;
    }
    if (pieces.size() > 1) {
      List<MergedFragments> groups = new ArrayList<>();
      pieces.forEach(fragment -> groups.add(new MergedFragments(fragment)));
      groups.sort(Comparator.comparingInt(group -> -group.mentions.size()));
      for (LossCause cause : LossCause.values()) {
        for (int before = Integer.MAX_VALUE; groups.size() < before; ) {
          before = groups.size();
          mergeWhileGaining(groups, cause, size);
        }
      }
    }
  }

  private void mergeWhileGaining(List<MergedFragments> groups, LossCause cause, int size) {
    for (int i = 0; i < groups.size(); i++) {
      for (int j = groups.size() - 1; j > i; j--) {
        MergedFragments one = groups.get(i);
        MergedFragments other = groups.get(j);
        if (cause == LossCause.SHARED_KEY && Collections.disjoint(one.keys, other.keys)) {
          continue;
        }
        long gain = cause == LossCause.FALSE_MERGE ? one.own.gain(other.own) : one.bestGain(other);
        if (gain > 0) {
          double won = 2.0 * one.mentions.size() * other.mentions.size() / size;
          lost[cause.ordinal()] += won;
          if (cause != LossCause.FALSE_MERGE) {
            LongSet shared = new LongOpenHashSet(other.keys);
            shared.retainAll(one.keys);
            listener.accept(
                new MissedMerge(List.copyOf(one.mentions), other.mentions, gain, shared, won));
          }
          one.join(groups.remove(j));
        }
      }
    }
  }

  public synchronized SearchLoss result() {
    double all = (double) Math.max(1, mentions);
    return new SearchLoss(
        entities,
        mentions,
        precision / all,
        recall / all,
        lost[LossCause.SHARED_KEY.ordinal()] / all,
        lost[LossCause.NO_SHARED_KEY.ordinal()] / all,
        lost[LossCause.FALSE_MERGE.ordinal()] / all,
        ((double) mentions - recall - lost[0] - lost[1] - lost[2]) / all);
  }

  /** Pieces that have been joined, and the predicted entity that would hold them. */
  private final class MergedFragments {
    final List<Mention> mentions;
    final LongSet keys = new LongOpenHashSet();
    final Summary own = model.empty();
    Summary whole = model.empty();

    MergedFragments(Fragment fragment) {
      mentions = new ArrayList<>(fragment.own);
      for (Mention mention : fragment.own) {
        Summary summary = model.summarize(mention);
        keys.addAll(LongArrayList.wrap(summary.keys()));
        own.add(summary);
      }
      whole.add(own);
      fragment.others.forEach(mention -> whole.add(model.summarize(mention)));
    }

    /** Of merging the two predicted entities, or of moving either piece to the other. */
    long bestGain(MergedFragments other) {
      return Math.max(whole.gain(other.whole), Math.max(gainAt(other), other.gainAt(this)));
    }

    private long gainAt(MergedFragments other) {
      return other.whole.gain(own) - whole.gainOfSubset(own);
    }

    void join(MergedFragments other) {
      long best = bestGain(other);
      if (best == other.gainAt(this)) {
        whole.add(other.own);
      } else if (best == gainAt(other)) {
        whole = other.whole;
        whole.add(own);
      } else {
        whole.add(other.whole);
      }
      own.add(other.own);
      mentions.addAll(other.mentions);
      keys.addAll(other.keys);
    }
  }
}
