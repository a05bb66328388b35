package coref.model.factors;

import coref.model.factors.Wording.Form;
import coref.model.features.Nicknames;

/** Compares two names by pairing their words, in any order, the surest pairs first. */
final class Alignment {
  /** A word that is common in its own right is less likely a slip than a stranger's name. */
  private static final int SLIP = Value.units(2);

  /** The odds against a company's name being cut short. */
  private static final int SHORTENED = Value.units(2);

  /** The share of one description that the other must have, to be a form of it. */
  private static final double COVERED = 0.4;

  private final Wording name;
  private final Wording leader;
  private final Vocabulary vocabulary;
  private final boolean person;

  private final int[] nameLetters;
  private final int[] leaderLetters;

  /** Bits of the words that have no partner yet. */
  private int looseInName;

  private int looseInLeader;
  private int doubt;
  private Relation relation = Relation.PART;

  private Alignment(Wording name, Wording leader, Vocabulary vocabulary) {
    this.name = name;
    this.leader = leader;
    this.vocabulary = vocabulary;
    person = vocabulary.person();
    nameLetters = name.letters();
    leaderLetters = leader.letters();
    looseInName = (1 << name.words.length) - 1;
    looseInLeader = (1 << leader.words.length) - 1;
    pairEqualWords();
    pairSplitWords();
    pairSimilarWords();
  }

  /** The {@link Link} of one name to another, or of one to an alias that the other declares. */
  static int compare(Wording name, Wording leader, Vocabulary vocabulary) {
    int best = compareOne(name, leader, vocabulary);
    // Two aliases prove nothing: every branch of a franchise trades under one name.
    for (Wording alias = name.alias; alias != null; alias = alias.alias) {
      best = closer(best, compareOne(alias, leader, vocabulary));
    }
    for (Wording alias = leader.alias; alias != null; alias = alias.alias) {
      best = closer(best, compareOne(name, alias, vocabulary));
    }
    return best;
  }

  private static int closer(int link, int other) {
    boolean rival = Link.relation(link).isRivalry();
    if (rival != Link.relation(other).isRivalry()) {
      return rival ? other : link;
    }
    return Link.evidence(other) > Link.evidence(link) ? other : link;
  }

  private static int compareOne(Wording name, Wording leader, Vocabulary vocabulary) {
    if (!vocabulary.person() && (isAcronym(name, leader) || isAcronym(leader, name))) {
      return Link.of(Relation.SPELLING, Math.min(name.weight, leader.weight) / 2);
    }
    Alignment pairs = new Alignment(name, leader, vocabulary);
    if (vocabulary.person()) {
      return pairs.link(pairs.leftoverOfPersons());
    }
    boolean described =
        (name.form == Form.DESCRIPTIVE || leader.form == Form.DESCRIPTIVE)
            && !name.isComplete()
            && !leader.isComplete();
    return described ? pairs.linkOfDescriptions() : pairs.link(pairs.leftoverOfCompanies());
  }

  /** Each writer of a description adds and drops words, so only the share in common counts. */
  private int linkOfDescriptions() {
    int inName = name.weightWithout(looseInName);
    int inLeader = leader.weightWithout(looseInLeader);
    double covered =
        Math.max(
            inName / (name.weightWithout(0) + 1.0), inLeader / (leader.weightWithout(0) + 1.0));
    int shared = Math.min(Math.max(inName, inLeader), Math.min(name.weight, leader.weight));
    return Link.of(
        covered < COVERED ? Relation.CONFLICT : Relation.PART,
        Math.max(0, (int) (shared * covered) - doubt / 2));
  }

  private int link(Relation leftover) {
    int whole = Math.min(name.weight, leader.weight);
    if (leftover.isRivalry()
        && name.length() == leader.length()
        && name.joined().equals(leader.joined())) {
      // A space is out of place.
      return Link.of(Relation.TYPO, whole);
    }
    int paired = Math.min(name.weightWithout(looseInName), leader.weightWithout(looseInLeader));
    return Link.of(relation.worse(leftover), Math.max(0, Math.min(whole, paired - doubt)));
  }

  /** Middle names come and go. A first or last name that the other lacks tells more. */
  private Relation leftoverOfPersons() {
    boolean firstLoose = ((looseInName | looseInLeader) & 1) != 0;
    if (looseInName != 0 && looseInLeader != 0) {
      return !firstLoose && isLastLoose(name, looseInName) && isLastLoose(leader, looseInLeader)
          ? Relation.RENAMING
          : Relation.CONFLICT;
    }
    if (firstLoose && name.words.length > 1 && leader.words.length > 1) {
      return Relation.VARIANT;
    }
    return looseInName == 0 ? Relation.PART : Relation.REFINEMENT;
  }

  /**
   * One word may be all that tells two companies of a group apart. But only a name with its legal
   * form claims to be complete: "Apex" may be short for "Apex Solar Ltd", and "Apex Ltd" is not.
   */
  private Relation leftoverOfCompanies() {
    if (looseInName != 0 && looseInLeader != 0) {
      return (looseInName & looseInLeader & 1) != 0 ? Relation.RENAMING : Relation.CONFLICT;
    }
    if (looseInName == 0 && looseInLeader == 0) {
      return name.isComplete() && !leader.isComplete() ? Relation.REFINEMENT : Relation.PART;
    }
    if ((looseInName == 0 ? name : leader).isComplete()) {
      return Relation.VARIANT;
    }
    doubt += SHORTENED;
    return looseInName == 0 ? Relation.PART : Relation.REFINEMENT;
  }

  private static boolean isLastLoose(Wording value, int loose) {
    return loose >> (value.words.length - 1) != 0;
  }

  private void pairEqualWords() {
    for (int i = 0; i < name.words.length; i++) {
      for (int rest = looseInLeader; rest != 0; rest &= rest - 1) {
        int j = Integer.numberOfTrailingZeros(rest);
        if (nameLetters[i] == leaderLetters[j]
            && name.words[i].equals(leader.words[j])
            && mayPair(i, j)) {
          pair(1 << i, 1 << j);
          break;
        }
      }
    }
  }

  /** A first initial does not stand for a middle name, or spouses would pass for each other. */
  private boolean mayPair(int i, int j) {
    boolean initial = name.words[i].length() == 1 || leader.words[j].length() == 1;
    return !initial
        || (i == 0) == (j == 0)
        || (i == 0 ? j == leader.words.length - 1 : i == name.words.length - 1);
  }

  /** "Mac Donald" and "Macdonald". */
  private void pairSplitWords() {
    for (int left = looseInName; left != 0; left &= left - 1) {
      int i = Integer.numberOfTrailingZeros(left);
      for (int rest = looseInLeader; rest != 0 && (looseInName >> i & 1) != 0; rest &= rest - 1) {
        int j = Integer.numberOfTrailingZeros(rest);
        if ((looseInName >> i & 3) == 3 && joins(name, i, leader.words[j])) {
          pair(3 << i, 1 << j);
        } else if ((looseInLeader >> j & 3) == 3 && joins(leader, j, name.words[i])) {
          pair(1 << i, 3 << j);
        }
      }
    }
  }

  private static boolean joins(Wording split, int at, String whole) {
    return whole.length() == split.words[at].length() + split.words[at + 1].length()
        && whole.startsWith(split.words[at])
        && whole.endsWith(split.words[at + 1]);
  }

  private void pairSimilarWords() {
    for (int left = looseInName; left != 0; left &= left - 1) {
      int i = Integer.numberOfTrailingZeros(left);
      for (int rest = looseInLeader; rest != 0; rest &= rest - 1) {
        int j = Integer.numberOfTrailingZeros(rest);
        Relation likeness = mayPair(i, j) ? likeness(i, j) : null;
        if (likeness != null) {
          int doubtful =
              likeness == Relation.TYPOS ? 2 * SLIP : likeness.isNoise() ? SLIP : SLIP / 2;
          doubt += Math.max(0, doubtful - Math.abs(name.weights[i] - leader.weights[j]));
          // The relation's cost pays for one word's slip only.
          doubt += likeness.isNoise() && relation.isNoise() ? SLIP : 0;
          relation = relation.worse(likeness);
          pair(1 << i, 1 << j);
          break;
        }
      }
    }
  }

  /** Null if the two words are unlike. What the corpus says of them overrules their letters. */
  private Relation likeness(int i, int j) {
    String word = name.words[i];
    String other = leader.words[j];
    Relation byLetters = mayResemble(i, j) ? Likeness.of(word, other, person) : null;
    if (!person || word.length() == 1 || other.length() == 1) {
      return byLetters;
    }
    if (byLetters == null) {
      return vocabulary.areAliases(word, other) ? Relation.SPELLING : null;
    }
    boolean distinct =
        vocabulary.areDistinct(word, other)
            && !vocabulary.areAliases(word, other)
            && !Nicknames.related(word, other);
    return distinct ? Relation.LOOKALIKE : byLetters;
  }

  /** Rules most pairs of words out by their letters alone, which is much faster. */
  private boolean mayResemble(int i, int j) {
    int one = nameLetters[i];
    int other = leaderLetters[j];
    boolean initial = name.words[i].length() == 1 || leader.words[j].length() == 1;
    boolean nicknames = (initial ? one | other : one & other) < 0;
    // Two slips change at most four letters. Short forms keep the first.
    return Integer.bitCount((one ^ other) << 1) <= 4
        || name.words[i].charAt(0) == leader.words[j].charAt(0)
        || (person && nicknames);
  }

  private void pair(int inName, int inLeader) {
    looseInName &= ~inName;
    looseInLeader &= ~inLeader;
  }

  private static boolean isAcronym(Wording acronym, Wording full) {
    String letters = acronym.first();
    if (acronym.words.length > 1 || letters.length() < 3 || letters.length() != full.words.length) {
      return false;
    }
    for (int i = 0; i < letters.length(); i++) {
      if (letters.charAt(i) != full.words[i].charAt(0)) {
        return false;
      }
    }
    return true;
  }
}
