package coref.model.comparison;

import coref.model.features.Typos;

/** Compares dates and identifiers. */
final class Codes {
  /** A code is one slip away from some forty others, any of which a stranger may have. */
  private static final int SLIP = Value.units(3.5);

  private Codes() {}

  static int compareDates(Wording value, Wording leader) {
    String a = value.first();
    String b = leader.first();
    int evidence = Math.min(value.weight, leader.weight);
    if (b.startsWith(a) || a.startsWith(b)) {
      return Link.of(a.length() <= b.length() ? Relation.PART : Relation.REFINEMENT, evidence);
    }
    int length = Math.min(a.length(), b.length());
    if (length == 4
        && Math.abs(Integer.parseInt(a, 0, 4, 10) - Integer.parseInt(b, 0, 4, 10)) == 1) {
      // A year that was worked out from an age.
      return Link.of(Relation.TYPO, evidence);
    }
    if (swapsDayAndMonth(a, b) || swapsDayAndMonth(b, a)) {
      return Link.of(Relation.TYPO, evidence);
    }
    return slips(a.substring(0, length), b.substring(0, length), length / 2 - 2, evidence);
  }

  private static boolean swapsDayAndMonth(String date, String other) {
    return date.length() == 8
        && date.regionMatches(0, other, 0, 4)
        && date.regionMatches(6, other, 4, 2)
        && date.regionMatches(4, other, 6, other.length() - 6);
  }

  static int compareIdentifiers(Wording value, Wording leader) {
    String a = value.first();
    String b = leader.first();
    if (a.equals(b)) {
      return Link.of(Relation.PART, Math.min(value.weight, leader.weight));
    }
    if (a.length() == b.length() && a.regionMatches(0, b, 0, a.length() - 2)) {
      // Those who register together get neighbouring numbers.
      return Link.CONFLICT;
    }
    int evidence = Math.min(value.weights[0], leader.weights[0]);
    int link = slips(a, b, Math.min(2, a.length() / 3), evidence);
    // In a crowded series, a near identifier is as likely another's as any other is.
    return Link.evidence(link) == 0 ? Link.CONFLICT : link;
  }

  private static int slips(String a, String b, int most, int evidence) {
    int slips = Typos.between(a, b, most);
    if (slips > most) {
      return Link.CONFLICT;
    }
    return Link.of(
        slips == 1 ? Relation.TYPO : Relation.TYPOS, Math.max(0, evidence - slips * SLIP));
  }
}
