package coref.model.corrections;

import coref.model.corrections.LastingFacts.Agreement;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import java.util.Comparator;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a corrected row from one that gives the same id to another person or company.
 *
 * <p>Differences are counted, and no agreement takes one off the count. A <i>contradiction</i> is
 * another name, or a difference in one of the {@link LastingFacts}. Two of them need both the same
 * date of birth and the same identifier. Otherwise the name and the best single support limit how
 * many {@link Circumstances} may change; docs/loading.md has the table.
 *
 * <p>A doubtful row counts as a stranger, since a conflict loses nothing. No fitted model is used:
 * a first load has none, and a replayed log must be judged as it was the first time. The error
 * rates are in journal/strangers-under-one-id.md.
 */
public final class PartyComparison {
  private static final Pattern HAN_OR_HANGUL = Pattern.compile("[\\p{IsHan}\\p{IsHangul}\\h]+");

  /** What speaks for one party besides the name. */
  private enum Support {
    NONE(0),
    /** A month of birth, or a number that a group of companies may share. */
    WEAK(1),
    /** A date of birth, or a person's masked identifier or customer number. */
    STRONG(2),
    IDENTIFIER(3);

    /** How many steps of the name, or changes of circumstances, it makes up for. */
    final int allowance;

    Support(int allowance) {
      this.allowance = allowance;
    }
  }

  /** A move, with a new phone. */
  private static final int USUAL_CHANGES = 2;

  private final boolean person;
  private final NameOverlap name;

  /** Whether the names have one legal form, and as many words. */
  private final boolean haveOneForm;

  /** Whether a person's name changes as after a marriage. */
  private final boolean hasOtherSurname;

  private final LastingFacts facts;
  private final Agreement born;
  private final Circumstances circumstances;

  private PartyComparison(ComparedRow one, ComparedRow other, NameOverlap name) {
    this.name = name;
    person = one.isPerson();
    ParsedName mine = one.features.name();
    ParsedName theirs = other.features.name();
    haveOneForm =
        mine.words().size() == theirs.words().size()
            && Objects.equals(mine.qualifier(), theirs.qualifier());
    hasOtherSurname =
        person
            && name == NameOverlap.FIRST_WORD
            && !mine.isMissing()
            && !theirs.isMissing()
            && !areSyllabic(one, other);
    facts = new LastingFacts(one, other);
    born = facts.birthDate();
    circumstances = new Circumstances(one, other, name);
  }

  /** Whether two bodies of one id plainly name different parties. Their order does not matter. */
  public static boolean areStrangers(Mention one, Mention other) {
    return !of(one, other).isCorrection();
  }

  /**
   * Whether two revisions of one id plainly name different parties. A sender who raises a revision
   * means to change something, so one change needs less support.
   */
  public static boolean isReplacement(Mention lower, Mention higher) {
    PartyComparison comparison = of(lower, higher);
    return !comparison.isCorrection() && !comparison.isSingleChange();
  }

  /** Whether the second is a correction of the first that at most spells its name otherwise. */
  public static boolean isRespelled(Mention one, Mention other) {
    PartyComparison comparison = of(one, other);
    return comparison.name.compareTo(NameOverlap.NEAR) >= 0 && comparison.isCorrection();
  }

  private static PartyComparison of(Mention one, Mention other) {
    Mention.Type type = one.type() == other.type() ? one.type() : Mention.Type.PERSON;
    ComparedRow a = new ComparedRow(one, type);
    ComparedRow b = new ComparedRow(other, type);
    NameOverlap name = compareNames(a, b);
    boolean isNamedAfter = one.type() != other.type() && name == NameOverlap.NEAR;
    return new PartyComparison(a, b, isNamedAfter ? NameOverlap.WEAK : name);
  }

  /**
   * One lasting fact under the same name, or a new name that a party of this type may take. Some
   * value has to stay beside the new name, or any two lists of names would pass for renamings.
   */
  private boolean isSingleChange() {
    if (name.compareTo(NameOverlap.NEAR) >= 0) {
      return otherFacts() <= 1;
    }
    return (!person || name == NameOverlap.FIRST_WORD)
        && otherFacts() == 0
        && circumstances.changes() == 0
        && (support() != Support.NONE || circumstances.keepTellingValue());
  }

  private int otherFacts() {
    return otherIdentifiers()
        + (isOtherBirthDate() ? 1 : 0)
        + (facts.differInGenderOrFounding() ? 1 : 0);
  }

  private boolean isCorrection() {
    boolean otherName = name.compareTo(NameOverlap.FIRST_WORD) < 0;
    int otherFacts = otherFacts();
    int contradictions = otherFacts + (otherName ? 1 : 0);
    if (born == Agreement.SAME && facts.identifiers(Agreement.SAME) > 0) {
      // Twins may share a family's number, but each has another of their own.
      return contradictions <= 2 && !(otherName && otherIdentifiers() > 0);
    }
    if (contradictions > 1) {
      return false;
    }
    return otherFacts == 1 ? isCorrectedFact() : circumstances.changes() <= allowedChanges();
  }

  /** Beside a changed name, a near number is rather the next one than a typo. */
  private int otherIdentifiers() {
    boolean mayBeTypo =
        name == NameOverlap.WHOLE || (name == NameOverlap.NEAR && born == Agreement.SAME);
    return facts.identifiers(Agreement.DIFFERENT)
        + (mayBeTypo ? 0 : facts.identifiers(Agreement.TYPO));
  }

  private boolean isOtherBirthDate() {
    return born == Agreement.DIFFERENT
        || (born == Agreement.TYPO && name.compareTo(NameOverlap.NEAR) < 0);
  }

  /** For rows whose only contradiction is one lasting fact. */
  private boolean isCorrectedFact() {
    if (support() == Support.IDENTIFIER) {
      return circumstances.changes() <= USUAL_CHANGES - name.steps();
    }
    if (name == NameOverlap.NEAR && facts.identifiers(Agreement.SAME) > 0) {
      // A group's companies may share a tax number, but they differ by more than a typo.
      return circumstances.changes() == 0 && (person || haveOneForm || facts.differInVatNumber());
    }
    boolean supported = born == Agreement.SAME || facts.identifiers(Agreement.SAME) > 0;
    return name == NameOverlap.WHOLE
        && (supported ? circumstances.changes() <= 1 : circumstances.areUnchanged());
  }

  /** For rows whose lasting facts do not contradict. Negative if the name itself lacks support. */
  private int allowedChanges() {
    Support support = support();
    if (hasOtherSurname && support == Support.NONE && !circumstances.supportNewSurname()) {
      return -1; // A bride and another woman of her given name look the same.
    }
    int allowed = USUAL_CHANGES + support.allowance - name.steps();
    boolean contactSuffices =
        name == NameOverlap.WEAK || (name == NameOverlap.NONE && support == Support.STRONG);
    if (contactSuffices && circumstances.shareAnyContact()) {
      allowed = Math.max(allowed, 0);
    }
    return person ? allowed : Math.max(allowed, allowedWithRenaming(support));
  }

  /** A company may take any name. The first of its contacts that it keeps supports only that. */
  private int allowedWithRenaming(Support support) {
    return support == Support.IDENTIFIER
        ? USUAL_CHANGES
        : Math.max(circumstances.keptContacts(), support.allowance) - 1;
  }

  private Support support() {
    boolean sameIdentifier = facts.identifiers(Agreement.SAME) > 0 && otherIdentifiers() == 0;
    if (sameIdentifier || (!person && facts.haveSameOwnNumber())) {
      return Support.IDENTIFIER;
    }
    boolean sharedNumber = facts.identifiers(Agreement.PARTLY) > 0 || facts.haveSameOwnNumber();
    if (born == Agreement.SAME || (person && sharedNumber)) {
      return Support.STRONG;
    }
    return born == Agreement.PARTLY || sharedNumber ? Support.WEAK : Support.NONE;
  }

  private static boolean areSyllabic(ComparedRow one, ComparedRow other) {
    return one.isPerson()
        && HAN_OR_HANGUL.matcher(one.mention.name() + other.mention.name()).matches();
  }

  private static NameOverlap compareNames(ComparedRow one, ComparedRow other) {
    if (one.features.name().isMissing() || other.features.name().isMissing()) {
      return one.mention.name().equals(other.mention.name())
          ? NameOverlap.NEAR
          : NameOverlap.FIRST_WORD;
    }
    boolean person = one.isPerson();
    // Two aliases prove nothing: both may be "None known".
    return areSyllabic(one, other)
        ? NameOverlap.ofSyllables(
            one.features.name(), one.mention.name(), other.features.name(), other.mention.name())
        : Stream.concat(
                one.names().map(mine -> NameOverlap.of(mine, other.features.name(), person)),
                other.names().map(theirs -> NameOverlap.of(one.features.name(), theirs, person)))
            .max(Comparator.naturalOrder())
            .orElseThrow();
  }
}
