package coref.model.factors;

import coref.model.features.Nicknames;
import coref.model.features.Words;

/** Compares two names by pairing their words, in any order, the surest pairs first. */
final class Alignment {
  /** A word that is common in its own right is less likely a slip than a stranger's name. */
  private static final int SLIP = Value.units(2);

  private static final int NICKNAME = Value.units(1);

  private final Value name;
  private final Value leader;
  private final boolean person;

  /** Bits of the words that have no partner yet. */
  private int looseInName;

  private int looseInLeader;
  private int evidence;
  private Relation relation = Relation.PART;

  private Alignment(Value name, Value leader, boolean person) {
    this.name = name;
    this.leader = leader;
    this.person = person;
    looseInName = (1 << name.words.length) - 1;
    looseInLeader = (1 << leader.words.length) - 1;
    pairEqualWords();
    pairSplitWords();
    pairSimilarWords();
  }

  static Link comparePersons(Value name, Value leader) {
    Alignment pairs = new Alignment(name, leader, true);
    return new Link(pairs.relation.worse(pairs.leftoverOfPersons()), pairs.evidence);
  }

  static Link compareCompanies(Value name, Value leader) {
    if (isAcronym(name, leader) || isAcronym(leader, name)) {
      return new Link(Relation.VARIANT, Math.min(name.weight, leader.weight) / 2);
    }
    Alignment pairs = new Alignment(name, leader, false);
    return new Link(pairs.relation.worse(pairs.leftoverOfCompanies()), pairs.evidence);
  }

  /** Middle names come and go. A first or last name that the other lacks tells more. */
  private Relation leftoverOfPersons() {
    if (looseInName != 0 && looseInLeader != 0) {
      boolean onlyFamilyDiffers =
          ((looseInName | looseInLeader) & 1) == 0
              && isLastLoose(name, looseInName)
              && isLastLoose(leader, looseInLeader);
      return onlyFamilyDiffers ? Relation.RENAMING : Relation.CONFLICT;
    }
    boolean bothFull = name.words.length > 1 && leader.words.length > 1;
    if (bothFull && ((looseInName | looseInLeader) & 1) != 0) {
      return Relation.VARIANT;
    }
    return looseInName == 0 ? Relation.PART : Relation.REFINEMENT;
  }

  /** Any word may be all that tells two companies of a group apart. */
  private Relation leftoverOfCompanies() {
    if (looseInName != 0 && looseInLeader != 0) {
      return (looseInName & looseInLeader & 1) != 0 ? Relation.RENAMING : Relation.CONFLICT;
    }
    return (looseInName | looseInLeader) == 0 ? Relation.PART : Relation.VARIANT;
  }

  private static boolean isLastLoose(Value value, int loose) {
    return loose >> (value.words.length - 1) != 0;
  }

  private void pairEqualWords() {
    for (int i = 0; i < name.words.length; i++) {
      for (int rest = looseInLeader; rest != 0; rest &= rest - 1) {
        int j = Integer.numberOfTrailingZeros(rest);
        if (name.words[i].equals(leader.words[j]) && mayPair(i, j)) {
          pair(1 << i, 1 << j, Math.min(name.weights[i], leader.weights[j]));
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
    for (int rest = looseInName; rest != 0; rest &= rest - 1) {
      int i = Integer.numberOfTrailingZeros(rest);
      for (int j = 0; j < leader.words.length && (looseInName >> i & 1) != 0; j++) {
        if ((looseInName >> i & 3) == 3
            && (looseInLeader >> j & 1) != 0
            && joins(name, i, leader, j)) {
          pair(3 << i, 1 << j, Math.min(name.weights[i] + name.weights[i + 1], leader.weights[j]));
        } else if ((looseInLeader >> j & 3) == 3 && joins(leader, j, name, i)) {
          pair(
              1 << i, 3 << j, Math.min(leader.weights[j] + leader.weights[j + 1], name.weights[i]));
        }
      }
    }
  }

  private static boolean joins(Value split, int at, Value whole, int index) {
    String word = whole.words[index];
    return word.length() == split.words[at].length() + split.words[at + 1].length()
        && word.startsWith(split.words[at])
        && word.endsWith(split.words[at + 1]);
  }

  private void pairSimilarWords() {
    for (int left = looseInName; left != 0; left &= left - 1) {
      int i = Integer.numberOfTrailingZeros(left);
      for (int rest = looseInLeader; rest != 0; rest &= rest - 1) {
        int j = Integer.numberOfTrailingZeros(rest);
        Relation likeness = mayPair(i, j) ? likeness(name.words[i], leader.words[j]) : null;
        if (likeness != null) {
          int lighter = Math.min(name.weights[i], leader.weights[j]);
          int heavier = Math.max(name.weights[i], leader.weights[j]);
          int doubt =
              switch (likeness) {
                case TYPO -> SLIP;
                case TYPOS -> 2 * SLIP;
                default -> NICKNAME;
              };
          // The first slip is paid for by the relation's cost; further ones are paid here.
          int again =
              likeness.compareTo(Relation.TYPO) >= 0 && relation.compareTo(Relation.TYPO) >= 0
                  ? SLIP
                  : 0;
          pair(1 << i, 1 << j, Math.max(0, Math.min(lighter, heavier - doubt) - again));
          relation = relation.worse(likeness);
          break;
        }
      }
    }
  }

  /** How two different words may be one, or null. */
  private Relation likeness(String word, String leaderWord) {
    boolean adds = word.length() > leaderWord.length();
    String shorter = adds ? leaderWord : word;
    String longer = adds ? word : leaderWord;
    if (!person && Words.hasDigit(shorter) && Words.hasDigit(longer)) {
      return null;
    }
    boolean shortForm =
        longer.startsWith(shorter)
            && (shorter.length() == 1 ? person : longer.length() - shorter.length() > 1);
    if (shortForm) {
      return adds ? Relation.REFINEMENT : Relation.PART;
    }
    if (person && Nicknames.related(word, leaderWord)) {
      return Relation.PART;
    }
    int most = longer.length() < 3 ? 0 : longer.length() < 6 ? 1 : 2;
    int slips = Typos.between(word, leaderWord, most);
    if (slips <= most) {
      return slips == 1 ? Relation.TYPO : Relation.TYPOS;
    }
    return shorter.length() > 3 && Words.sound(word) == Words.sound(leaderWord)
        ? Relation.TYPOS
        : null;
  }

  private void pair(int inName, int inLeader, int weight) {
    looseInName &= ~inName;
    looseInLeader &= ~inLeader;
    evidence += weight;
  }

  private static boolean isAcronym(Value acronym, Value full) {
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
