package coref.model.comparison;

import coref.model.text.EditDistance;

/** Compares dates, and counts the typos in a date or an identifier. */
final class CodeComparison {
  /** A code is one typo away from some forty others, any of which another entity may have. */
  static final int EDIT_PENALTY = WeightedValue.units(3.5);

  private CodeComparison() {}

  static int compareDates(ValueWords value, ValueWords leader) {
    String a = value.first();
    String b = leader.first();
    int evidence = Math.min(value.weight, leader.weight);
    if (b.startsWith(a) || a.startsWith(b)) {
      return ValueComparison.of(
          a.length() <= b.length() ? ComparisonLevel.PART : ComparisonLevel.REFINEMENT, evidence);
    }
    int length = Math.min(a.length(), b.length());
    if (length == 4
        && Math.abs(Integer.parseInt(a, 0, 4, 10) - Integer.parseInt(b, 0, 4, 10)) == 1) {
      // A year that was worked out from an age.
      return ValueComparison.of(ComparisonLevel.TYPO, evidence);
    }
    if (swapsDayAndMonth(a, b) || swapsDayAndMonth(b, a)) {
      return ValueComparison.of(ComparisonLevel.TYPO, evidence);
    }
    // Padded dates have a weight for near ones: each was typed as a whole date, and is as often
    // mistyped. Any other year or month has to agree more closely.
    boolean padded = value.weights[0] > 0 && leader.weights[0] > 0;
    int typos = length / 2 - (padded ? 1 : 2);
    return editDistance(a.substring(0, length), b.substring(0, length), typos, evidence);
  }

  private static boolean swapsDayAndMonth(String date, String other) {
    return date.length() == 8
        && date.regionMatches(0, other, 0, 4)
        && date.regionMatches(6, other, 4, 2)
        && date.regionMatches(4, other, 6, other.length() - 6);
  }

  static int editDistance(String a, String b, int most, int evidence) {
    int slips = EditDistance.between(a, b, most);
    if (slips > most) {
      return ValueComparison.CONFLICT;
    }
    return ValueComparison.of(
        slips == 1 ? ComparisonLevel.TYPO : ComparisonLevel.TYPOS,
        Math.max(0, evidence - slips * EDIT_PENALTY));
  }
}
