package coref.tools.evaluation;

import java.util.Locale;

/**
 * B-cubed precision and recall of some whole true entities, and where the missing recall went. The
 * recall and the four losses add up to one.
 *
 * @param lostWithSharedKey to pieces that would gain by joining, and share a blocking key
 * @param lostWithoutSharedKey to pieces that would gain by joining, and share none
 * @param lostToFalseMerges to pieces that would gain by joining, but for the mentions of other true
 *     entities that they are with. The model prefers that, so it is not the search's loss
 * @param lostToModel to pieces that would lose score by joining
 */
public record SearchLoss(
    long entities,
    long mentions,
    double precision,
    double recall,
    double lostWithSharedKey,
    double lostWithoutSharedKey,
    double lostToFalseMerges,
    double lostToModel) {

  public double lostToSearch() {
    return lostWithSharedKey + lostWithoutSharedKey;
  }

  /** A few lines for people. */
  public String describe() {
    return String.format(
        Locale.ROOT,
        "%,d whole true entities, %,d mentions: B-cubed precision %.4f, recall %.4f%n"
            + "recall lost to the search %.4f: the pieces share a key %.4f, or none %.4f%n"
            + "recall lost to the model  %.4f: joining would lose %.4f, or undo a false merge that it prefers %.4f",
        entities,
        mentions,
        precision,
        recall,
        lostToSearch(),
        lostWithSharedKey,
        lostWithoutSharedKey,
        lostToModel + lostToFalseMerges,
        lostToModel,
        lostToFalseMerges);
  }
}
