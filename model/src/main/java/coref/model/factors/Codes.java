package coref.model.factors;

import coref.model.features.Typos;

/** Compares dates and identifiers. */
final class Codes {
  /** A code is one slip away from some forty others, any of which a stranger may have. */
  private static final int SLIP = Value.units(3.5);

  private Codes() {}

  static Link compareDates(Value value, Value leader) {
    String a = value.first();
    String b = leader.first();
    int evidence = Math.min(value.weight, leader.weight);
    if (b.startsWith(a) || a.startsWith(b)) {
      return new Link(a.length() < b.length() ? Relation.PART : Relation.REFINEMENT, evidence);
    }
    int length = Math.min(a.length(), b.length());
    if (length == 4
        && Math.abs(Integer.parseInt(a, 0, 4, 10) - Integer.parseInt(b, 0, 4, 10)) == 1) {
      // A year that was worked out from an age.
      return new Link(Relation.TYPO, evidence);
    }
    if (swapDayAndMonth(a).startsWith(b) || swapDayAndMonth(b).startsWith(a)) {
      return new Link(Relation.TYPO, evidence);
    }
    return slips(a.substring(0, length), b.substring(0, length), length / 2 - 2, evidence);
  }

  private static String swapDayAndMonth(String date) {
    return date.length() < 8
        ? date
        : date.substring(0, 4) + date.substring(6) + date.substring(4, 6);
  }

  static Link compareIdentifiers(Value value, Value leader) {
    String a = value.first();
    String b = leader.first();
    if (a.length() == b.length() && a.regionMatches(0, b, 0, a.length() - 2)) {
      // Those who register together get neighbouring numbers.
      return new Link(Relation.VARIANT, 0);
    }
    int evidence = Math.min(value.weights[0], leader.weights[0]);
    Link link = slips(a, b, Math.min(2, a.length() / 3), evidence);
    // In a crowded series, a near identifier is as likely another's as any other is.
    return link.evidence() == 0 ? Link.CONFLICT : link;
  }

  private static Link slips(String a, String b, int most, int evidence) {
    int slips = Typos.between(a, b, most);
    if (slips > most) {
      return Link.CONFLICT;
    }
    return new Link(
        slips == 1 ? Relation.TYPO : Relation.TYPOS, Math.max(0, evidence - slips * SLIP));
  }
}
