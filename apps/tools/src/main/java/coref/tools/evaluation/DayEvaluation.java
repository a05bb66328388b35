package coref.tools.evaluation;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.tools.corpus.GroundTruth;
import coref.tools.corpus.SyntheticCorpus;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Map;

/**
 * Scores, slice by slice, an assignment of a generated corpus's base and first days. The truth
 * comes from the generator, so it needs no file.
 */
public final class DayEvaluation {
  private final SyntheticCorpus corpus;
  private final int firstDay;
  private final int lastDay;
  private final long expected;
  private final LongSet touched = new LongOpenHashSet();
  private final BitSet seen = new BitSet();
  private final ClusteringEvaluation evaluation = new ClusteringEvaluation();

  /**
   * Expects every mention up to the last day's. Those from the first day on count as "the day"; for
   * a base alone, both are 0.
   */
  public DayEvaluation(SyntheticCorpus corpus, int firstDay, int lastDay) {
    if (firstDay < 0 || firstDay > lastDay || lastDay > corpus.corpusSpec().days()) {
      throw new BadInputException(
          "days %d to %d were asked for; the corpus has 0, the base, to %d"
              .formatted(firstDay, lastDay, corpus.corpusSpec().days()));
    }
    this.corpus = corpus;
    this.firstDay = firstDay;
    this.lastDay = lastDay;
    expected = Math.toIntExact(corpus.size(0) + lastDay * corpus.corpusSpec().dayMentions());
    for (int day = Math.max(1, firstDay); day <= lastDay; day++) {
      corpus.forEachEntity(day, touched::add);
    }
  }

  /**
   * Adds one line of the assignment. Several threads may do so at once.
   *
   * @throws BadInputException if the mention is repeated, or is not one of those expected
   */
  public void add(String mention, String predictedEntity) {
    GroundTruth truth = corpus.truth(mention);
    if (truth.day() > lastDay) {
      throw new BadInputException(
          "mention \"%s\" is of day %d; expected none after day %d"
              .formatted(mention, truth.day(), lastDay));
    }
    int slices = slices(truth);
    synchronized (this) {
      if (seen.get((int) truth.number())) {
        throw new BadInputException("mention \"" + mention + "\" " + FileEvaluation.REPEATED);
      }
      seen.set((int) truth.number());
      evaluation.add(truth.entity(), Hashes.of(predictedEntity), slices);
    }
  }

  /** The predicted entity with the most true entities. */
  public synchronized FalseMerge largestCrowd() {
    return evaluation.largestCrowd();
  }

  private int slices(GroundTruth truth) {
    boolean fresh = truth.day() >= Math.max(1, firstDay);
    boolean named = touched.contains(truth.entity());
    return EvaluationSlice.bitsOf(truth, fresh)
        | (named && !fresh ? EvaluationSlice.TOUCHED.bit() : 0)
        | (named && SyntheticCorpus.isRevised(truth.entity()) ? EvaluationSlice.REVISED.bit() : 0);
  }

  /**
   * The scores of each slice that has mentions.
   *
   * @throws BadInputException if a mention is missing
   */
  public synchronized Map<EvaluationSlice, QualityScores> scores() {
    long missing = expected - seen.cardinality();
    if (missing > 0) {
      throw new BadInputException(
          "%d of the %d mentions up to day %d have no entity; assign them all"
              .formatted(missing, expected, lastDay));
    }
    return evaluation.bySlice();
  }
}
