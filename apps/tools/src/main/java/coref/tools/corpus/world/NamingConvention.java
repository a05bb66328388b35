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
record NamingConvention(
    SkewedLexicon male,
    SkewedLexicon female,
    SkewedLexicon maleMiddle,
    SkewedLexicon femaleMiddle,
    SkewedLexicon family,
    double middleShare,
    List<WordSpellings> feminine,
    boolean twoFamilyNames,
    boolean familyFirst) {

  static NamingConvention from(WordResource words) {
    return new NamingConvention(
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

  WordSpellings given(SeededRandom random, boolean woman) {
    return (woman ? female : male).draw(random);
  }

  WordSpellings middle(SeededRandom random, boolean woman) {
    return random.chance(middleShare)
        ? (woman ? femaleMiddle : maleMiddle).draw(random)
        : WordSpellings.NONE;
  }

  WordSpellings family(SeededRandom random, boolean woman) {
    WordSpellings name = family.draw(random);
    if (twoFamilyNames) {
      return name.plus(" ", family.draw(random));
    }
    return woman && !feminine.isEmpty() ? name.inflect(feminine) : name;
  }

  boolean changesInMarriage() {
    return !twoFamilyNames && !familyFirst;
  }
}
