package coref.query.screening;

import coref.model.tuning.Odds;
import coref.query.MentionScorer.EntityScore;
import coref.query.SearchPage.Reason;
import coref.query.names.SearchName;
import java.util.Comparator;
import java.util.List;

/** An entity that a row may be about, and the evidence for that. */
public record RowCandidate(EntityScore fit, double probability, RowEvidence evidence) {
  /** An analyst should look at a candidate with this name score, or with the next confidence. */
  static final int NOTABLE_NAME = 70;

  static final double NOTABLE_CONFIDENCE = 0.1;

  static final Comparator<RowCandidate> BEST_FIRST =
      Comparator.comparingDouble(RowCandidate::confidence)
          .thenComparingInt(RowCandidate::nameScore)
          .thenComparingLong(candidate -> candidate.fit.gain())
          .reversed();

  /** In whole hundredths, so that those which the model rules out rank by their names. */
  public double confidence() {
    return Odds.confidence(probability);
  }

  /** How alike the entity's nearest name is, from 0 to 100. */
  public int nameScore() {
    return evidence.nameScore;
  }

  /** The entity's name that is like the row's, and the row's values that it has. */
  public List<Reason> matched() {
    return evidence.reasons();
  }

  boolean hasExactName() {
    return nameScore() == SearchName.EXACT;
  }

  /** Whether nothing weaker may take its place. */
  boolean isStrong() {
    return evidence.hasIdentifier() || evidence.joins || hasExactName();
  }

  /** Whether an answer without it is incomplete. */
  boolean isNotable() {
    return isStrong()
        || !evidence.values.isEmpty()
        || nameScore() >= NOTABLE_NAME
        || confidence() >= NOTABLE_CONFIDENCE;
  }
}
