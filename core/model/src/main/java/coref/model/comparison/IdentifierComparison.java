package coref.model.comparison;

import static coref.model.features.IdentifierParser.MASK;
import static coref.model.features.IdentifierParser.isMasked;
import static coref.model.features.IdentifierParser.kind;
import static coref.model.features.IdentifierParser.number;
import static coref.model.features.IdentifierParser.withoutKind;

import coref.model.text.IdentifierScope;

/** Compares the {@linkplain coref.model.features.IdentifierParser codes} of two mentions. */
public final class IdentifierComparison {
  /**
   * Of codes that say nothing about each other, such as a tax number and a passport number. As with
   * any refinement, two codes that conflict cannot both be linked to a third in this way.
   */
  private static final int INCOMPARABLE = ValueComparison.of(ComparisonLevel.REFINEMENT, 0);

  /** So many equal digits are one number, whatever letters stand around them. */
  private static final int MIN_NUMBER = 5;

  /** So many are one number even under another kind, or after the digits of a prefix. */
  private static final int MIN_LONG_NUMBER = 7;

  /**
   * A number of so many digits may be a shorter one with more around it: a tax account, a branch or
   * check digits. Shorter serial numbers begin with each other by chance.
   */
  public static final int MIN_EXTENDED_NUMBER = 11;

  /** An account's suffix, as in 123456782RC0001, has at most so many characters. */
  private static final int MAX_SUFFIX = 6;

  /** So many digits stand before such a suffix. China's codes begin with eight for the district. */
  private static final int MIN_STEM = 9;

  private static final int MAX_SERIES_LETTERS = 3;

  private IdentifierComparison() {}

  /**
   * In a source whose numbers collide, an identifier has a second value of its mention in place of
   * an alias. If those differ, the identifiers prove no more than that alias weighs.
   */
  static int compare(ValueWords value, ValueWords leader) {
    int link = compareLists(value, leader);
    if (value.alias == null
        || leader.alias == null
        || value.alias.first().equals(leader.alias.first())) {
      return link;
    }
    return ValueComparison.of(
        ValueComparison.level(link), Math.min(ValueComparison.evidence(link), value.alias.weight));
  }

  /** The worst that any kind of identifier shows, and the most evidence. */
  private static int compareLists(ValueWords value, ValueWords leader) {
    if (value.words.length == 1 && leader.words.length == 1) {
      return compareCodes(value, 0, leader, 0);
    }
    ComparisonLevel level =
        value.words.length > leader.words.length
            ? ComparisonLevel.REFINEMENT
            : ComparisonLevel.PART;
    int evidence = 0;
    // Codes are in order, so those of one kind are together.
    for (int from = 0, to; from < value.words.length; from = to) {
      to = endOfKind(value, from);
      int link = compareKind(value, from, to, leader);
      if (link == ValueComparison.CONFLICT) {
        return link;
      }
      level = level.worse(ValueComparison.level(link));
      evidence = Math.max(evidence, ValueComparison.evidence(link));
    }
    return ValueComparison.of(level, evidence);
  }

  private static int endOfKind(ValueWords value, int from) {
    int to = from + 1;
    while (to < value.words.length && kind(value.words[to]) == kind(value.words[from])) {
      to++;
    }
    return to;
  }

  /**
   * Lists that merely overlap conflict: the fit counts whole lists, so it would not know a label or
   * a placeholder that stands beside everyone's own code.
   */
  private static int compareKind(ValueWords value, int from, int to, ValueWords leader) {
    int start = 0;
    while (start < leader.words.length && kind(leader.words[start]) != kind(value.words[from])) {
      start++;
    }
    if (start == leader.words.length) {
      return INCOMPARABLE;
    }
    int end = endOfKind(leader, start);
    if (to - from == 1 && end - start == 1) {
      return compareCodes(value, from, leader, start);
    }
    int shared = 0;
    int comparable = 0;
    long theirsComparable = 0;
    for (int i = from; i < to; i++) {
      boolean found = false;
      boolean hasCounterpart = false;
      for (int j = start; j < end; j++) {
        found |= areEqual(value.words[i], leader.words[j]);
        if (!IdentifierScope.differInType(value.words[i], leader.words[j])) {
          hasCounterpart = true;
          theirsComparable |= 1L << j;
        }
      }
      shared += found ? 1 : 0;
      comparable += hasCounterpart ? 1 : 0;
    }
    if (comparable == 0) {
      return INCOMPARABLE;
    }
    if (shared < Math.min(comparable, Long.bitCount(theirsComparable))) {
      return ValueComparison.CONFLICT;
    }
    return ValueComparison.of(
        shared == to - from ? ComparisonLevel.PART : ComparisonLevel.REFINEMENT,
        Math.min(value.weight, leader.weight));
  }

  /** Whether two codes are the same number, and not of two issuers or types. */
  public static boolean areEqual(String a, String b) {
    return IdentifierScope.strip(a).equals(IdentifierScope.strip(b))
        && !IdentifierScope.differ(a, b);
  }

  /**
   * Numbers of two types say nothing about each other. Those of two issuers cannot agree, and they
   * still conflict, since few parties have a number of one kind from each.
   */
  private static int compareCodes(ValueWords value, int mine, ValueWords leader, int theirs) {
    String a = value.words[mine];
    String b = leader.words[theirs];
    int link = compareNumbers(value, mine, leader, theirs);
    boolean stands =
        link == ValueComparison.CONFLICT
            ? !IdentifierScope.differInType(a, b)
            : !IdentifierScope.differ(a, b);
    return stands ? link : INCOMPARABLE;
  }

  private static int compareNumbers(ValueWords value, int mine, ValueWords leader, int theirs) {
    String a = IdentifierScope.strip(withoutKind(value.words[mine]));
    String b = IdentifierScope.strip(withoutKind(leader.words[theirs]));
    int whole = Math.min(value.weight, leader.weight);
    if (kind(value.words[mine]) != kind(leader.words[theirs])) {
      return a.equals(b) && a.length() >= MIN_LONG_NUMBER
          ? ValueComparison.of(ComparisonLevel.PART, whole)
          : INCOMPARABLE;
    }
    int near = Math.min(value.weights[mine], leader.weights[theirs]);
    if (isMasked(a) || isMasked(b)) {
      int visible = isMasked(a) ? value.weights[mine] : leader.weights[theirs];
      return compareMasked(number(a), number(b), Math.min(whole, visible));
    }
    if (a.equals(b)) {
      return ValueComparison.of(ComparisonLevel.PART, whole);
    }
    if (differByLabel(a, b) || differByExtension(a, b)) {
      // Two registers may also have given this number to two companies, so it proves less.
      return ValueComparison.of(
          a.length() < b.length() ? ComparisonLevel.PART : ComparisonLevel.REFINEMENT,
          whole - CodeComparison.EDIT_PENALTY);
    }
    if (a.length() == b.length() && a.regionMatches(0, b, 0, a.length() - 2)) {
      // Those who register together get neighbouring numbers.
      return ValueComparison.CONFLICT;
    }
    int link = CodeComparison.editDistance(a, b, Math.min(2, a.length() / 3), near);
    // In a dense series, a near identifier is as likely to be another entity's as any other is.
    return ValueComparison.evidence(link) == 0 ? ValueComparison.CONFLICT : link;
  }

  /**
   * Whether they are one number, with a label or a register's prefix on one or both. Codes that
   * differ only in a few letters, such as SC012345 and NI012345, are of two series.
   */
  public static boolean differByLabel(String a, String b) {
    String longer = a.length() > b.length() ? a : b;
    int letters = 0;
    for (int i = 0; i < longer.length(); i++) {
      letters += longer.charAt(i) > '9' ? 1 : 0;
    }
    if (letters <= (a.length() == b.length() ? MAX_SERIES_LETTERS : 0)) {
      return false;
    }
    String own = number(longer);
    String other = number(a.length() > b.length() ? b : a);
    return own.equals(other)
        ? own.length() >= MIN_NUMBER
        : other.length() >= MIN_LONG_NUMBER
            && own.length() > other.length() + 1
            && own.endsWith(other);
  }

  /**
   * Whether one number is the other with more digits before or after it, as a SIRET is a SIREN with
   * five more; or both are accounts or branches under one number.
   */
  private static boolean differByExtension(String a, String b) {
    if (Math.max(a.length(), b.length()) < MIN_EXTENDED_NUMBER) {
      return false;
    }
    if (BranchNumbers.haveOneHolder(a, b)) {
      return true;
    }
    String one = number(a);
    String other = number(b);
    String longer = one.length() > other.length() ? one : other;
    String shorter = one.length() > other.length() ? other : one;
    int stem = stemLength(a);
    return longer.length() >= MIN_EXTENDED_NUMBER
        && shorter.length() >= MIN_LONG_NUMBER
        && (longer.length() > shorter.length() + 1
            ? longer.startsWith(shorter) || longer.endsWith(shorter)
            : stem > 0 && stem == stemLength(b) && a.regionMatches(0, b, 0, stem));
  }

  /** Where the suffix of letters and then digits begins. 0 if the code has none. */
  private static int stemLength(String code) {
    int digits = code.length();
    while (digits > 0 && code.charAt(digits - 1) <= '9') {
      digits--;
    }
    int stem = digits;
    while (stem > 0 && code.charAt(stem - 1) > '9') {
      stem--;
    }
    boolean isSuffix = code.length() - digits > 1 && code.length() - stem <= MAX_SUFFIX;
    return isSuffix && number(code.substring(0, stem)).length() >= MIN_STEM ? stem : 0;
  }

  /** Two numbers agree if what each shows of its beginning, its middle and its end does. */
  private static int compareMasked(String a, String b, int evidence) {
    if (!isMasked(a)) {
      return fits(b, a)
          ? ValueComparison.of(ComparisonLevel.REFINEMENT, evidence)
          : ValueComparison.CONFLICT;
    }
    if (!isMasked(b) || a.equals(b)) {
      return a.equals(b) || fits(a, b)
          ? ValueComparison.of(ComparisonLevel.PART, evidence)
          : ValueComparison.CONFLICT;
    }
    boolean heads = head(a).startsWith(head(b)) || head(b).startsWith(head(a));
    boolean tails = tail(a).endsWith(tail(b)) || tail(b).endsWith(tail(a));
    boolean middles = middle(a).contains(middle(b)) || middle(b).contains(middle(a));
    return heads && tails && middles ? INCOMPARABLE : ValueComparison.CONFLICT;
  }

  private static boolean fits(String masked, String number) {
    return number.startsWith(head(masked))
        && ("0".repeat(masked.length()) + number).endsWith(tail(masked))
        && number.contains(middle(masked));
  }

  private static String head(String masked) {
    return masked.substring(0, masked.indexOf(MASK));
  }

  private static String tail(String masked) {
    return masked.substring(masked.lastIndexOf(MASK) + 1);
  }

  /** What stands between the first two masks, if there are two. */
  private static String middle(String masked) {
    int start = masked.indexOf(MASK) + 1;
    return masked.substring(start, Math.max(start, masked.indexOf(MASK, start)));
  }
}
