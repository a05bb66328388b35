package coref.cli.evaluation;

import static java.util.stream.Collectors.joining;

import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.util.Locale;
import java.util.stream.Stream;

/** Writes precision, recall and F1. One that has nothing to count is no number. */
public final class ScoreFormat {
  private ScoreFormat() {}

  /** Three columns of a table. */
  public static String row(PrecisionRecall scores) {
    return Stream.of(scores.precision(), scores.recall(), scores.f1())
        .map(score -> "%9s".formatted(number(score, "%.4f", "n/a")))
        .collect(joining(" "));
  }

  /** An object, with six decimal places. */
  public static String json(PrecisionRecall scores) {
    return "{\"precision\":%s,\"recall\":%s,\"f1\":%s}"
        .formatted(
            number(scores.precision(), "%.6f", "null"),
            number(scores.recall(), "%.6f", "null"),
            number(scores.f1(), "%.6f", "null"));
  }

  private static String number(double score, String layout, String undefined) {
    return Double.isNaN(score) ? undefined : String.format(Locale.ROOT, layout, score);
  }
}
