package coref.model.fitting;

import java.util.List;

/**
 * The entities of the whole corpus, as the sample's surname blocks show them.
 *
 * @param entities how many
 * @param meanSize their mentions on average
 * @param singletonShare the share of mentions that are their entity's only one
 * @param samplingRate the share of mentions that are in the uniform sample
 */
record PopulationEstimate(
    double entities, double meanSize, double singletonShare, double samplingRate) {
  /**
   * Pseudo-counts of mentions, half of them alone, which smooth the estimates for a tiny corpus.
   */
  private static final int PSEUDO_COUNT = 10;

  /** However many mentions seem to stand alone, the next round must be able to find otherwise. */
  private static final double MIN_ODDS = 0.02;

  /** Where nobody stands alone, as in two copies of one list, a merge must still need evidence. */
  private static final double MAX_ODDS = 20;

  /**
   * The odds that a mention has an entity to join. Odds above even are taken with caution: that it
   * has one does not make its best candidate the right one.
   */
  double odds() {
    double odds = (1 - singletonShare) / singletonShare;
    double cautious = Math.min(odds, 1 + odds * odds / (2 * odds + 20));
    return Math.max(MIN_ODDS, Math.min(MAX_ODDS, cautious));
  }

  static PopulationEstimate of(List<List<SampledMention>> sample, long corpusSize) {
    double mentions = PSEUDO_COUNT;
    double entities = PSEUDO_COUNT * 0.75;
    double alone = PSEUDO_COUNT * 0.5;
    double uniform = 0;
    for (List<SampledMention> entity : sample) {
      long size = entity.stream().filter(SampledMention::inSurnameBlock).count();
      mentions += size;
      entities += (double) size / entity.size();
      alone += entity.size() == 1 ? size : 0;
      uniform += entity.stream().filter(SampledMention::uniform).count();
    }
    return new PopulationEstimate(
        WeightEstimator.UNSEEN_ENTITIES + corpusSize * entities / mentions,
        mentions / entities,
        alone / mentions,
        (uniform + 1) / (corpusSize + 1));
  }
}
