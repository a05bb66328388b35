package coref.tools.evaluation;

/**
 * The quality of an assignment on some of its mentions. Each of them is judged against all of the
 * mentions, so a slice cannot hide a false merge with one outside it.
 *
 * @param trueEntities how many true entities have one of these mentions
 * @param predictedEntities how many predicted entities have one of these mentions
 * @param pairwise averaged over pairs of mentions, so the largest entities dominate
 * @param bCubed averaged over mentions (Bagga and Baldwin, 1998)
 */
public record QualityScores(
    long mentions,
    long trueEntities,
    long predictedEntities,
    PrecisionRecall pairwise,
    PrecisionRecall bCubed) {

  /** Precision and recall. Either is NaN if it has nothing to count, such as no pair. */
  public record PrecisionRecall(double precision, double recall) {
    /** It is 0 if either is, whatever the other is. */
    public double f1() {
      return precision == 0 || recall == 0 ? 0 : 2 * precision * recall / (precision + recall);
    }
  }
}
