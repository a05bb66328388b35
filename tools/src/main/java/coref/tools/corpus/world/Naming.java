package coref.tools.corpus.world;

import java.util.List;

/**
 * How one country names its people.
 *
 * @param middleShare how many have a middle name or a patronymic
 * @param feminine the endings that a woman's family name takes
 * @param twoFamilyNames whether people carry one from each parent
 * @param familyFirst whether the family name comes first, and is kept in marriage
 */
record Naming(
    SkewedLexicon male,
    SkewedLexicon female,
    SkewedLexicon maleMiddle,
    SkewedLexicon femaleMiddle,
    SkewedLexicon family,
    double middleShare,
    List<Word> feminine,
    boolean twoFamilyNames,
    boolean familyFirst) {

  static Naming from(Vocabulary words) {
    return new Naming(
        words.lexicon("male", "given"),
        words.lexicon("female", "given"),
        words.lexicon(words.has("middle.male") ? "middle.male" : "male", "given"),
        words.lexicon(words.has("middle.female") ? "middle.female" : "female", "given"),
        words.lexicon("family", "family"),
        words.share("middle.share"),
        words.words("feminine"),
        words.has("family.twice"),
        words.has("family.first"));
  }

  Word given(Dice dice, boolean woman) {
    return (woman ? female : male).draw(dice);
  }

  Word middle(Dice dice, boolean woman) {
    return dice.chance(middleShare) ? (woman ? femaleMiddle : maleMiddle).draw(dice) : Word.NONE;
  }

  Word family(Dice dice, boolean woman) {
    Word name = family.draw(dice);
    if (twoFamilyNames) {
      return name.plus(" ", family.draw(dice));
    }
    return woman && !feminine.isEmpty() ? name.inflect(feminine) : name;
  }

  boolean changesInMarriage() {
    return !twoFamilyNames && !familyFirst;
  }
}
