package coref.inference.confidence;

import coref.dataflow.codec.Hashes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Draws the findings to ask about, in proportion to their stakes and to how unsure the model is.
 * Answers to the top of the review queue would teach it the wrong offset.
 */
public final class QuestionDraw {
  private QuestionDraw() {}

  /** Up to so many, with at most one merge and one cut for an entity. */
  public static List<Finding> of(List<Finding> findings, int count, long seed) {
    Set<List<Object>> asked = new HashSet<>();
    return findings.stream()
        .filter(finding -> finding.isListed() && finding.doubt().isClose())
        .sorted(Comparator.comparingDouble(finding -> turn(finding, seed)))
        .filter(finding -> asked.add(List.of(finding.first().entity(), finding.doubt().kind())))
        .limit(count)
        .toList();
  }

  /** Sorting by it samples with weights, and without replacement (Efraimidis and Spirakis). */
  private static double turn(Finding finding, long seed) {
    Doubt doubt = finding.doubt();
    double weight = doubt.stake() * doubt.confidence() * (1 - doubt.confidence());
    return new SplittableRandom(Hashes.of(seed, finding.subject())).nextExponential() / weight;
  }
}
