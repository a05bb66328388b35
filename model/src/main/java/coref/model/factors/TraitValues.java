package coref.model.factors;

import coref.model.comparison.Marks;
import coref.model.comparison.Rarities;
import coref.model.comparison.Trait;
import coref.model.comparison.Value;
import coref.model.comparison.Wording;
import coref.model.features.Features;
import coref.model.features.Field;
import coref.model.features.Name;
import coref.model.features.Name.Shape;
import java.util.List;

/** Weighs a mention's name, birth date and identifier. All reckoning here is in nats. */
public final class TraitValues {
  /** However rare, a name leaves this much doubt: about one in fifty has a namesake. */
  public static final double SUREST = 4;

  /** The share of their rarity that a long name's further words add to that. */
  private static final double FURTHER_WORDS = 0.15;

  /** The rarity of an initial that is not listed. */
  public static final double INITIAL = 3;

  /** Keeps a word that every entity has from dividing by zero. */
  private static final double LEAST = 0.01;

  /** There are only so many years in a lifetime, and months and days in a year. */
  private static final double[] DATE_PARTS = {
    StrictMath.log(120), StrictMath.log(12), StrictMath.log(365)
  };

  private TraitValues() {}

  /** The mention's value for a trait, or null. */
  public static Value of(Trait trait, Features features, Weights weights) {
    Name name = features.name();
    return switch (trait) {
      case NAME -> name(features, weights);
      case BIRTH_DATE -> features.birthDate() == null ? null : date(features.birthDate(), weights);
      case IDENTIFIER ->
          features.identifier() == null ? null : identifier(features.identifier(), weights);
      // Their agreement follows from the name's, so only a conflict counts.
      case GENDER -> features.gender() == null ? null : code(features.gender(), 0, 0);
      case QUALIFIER -> name.qualifier() == null ? null : code(name.qualifier(), 0, 0);
    };
  }

  /** The rarity of a {@linkplain Marks#wholeName whole name}, as far as its words tell. */
  public static double byWords(List<String> words, Weights weights) {
    double sum = 0;
    for (int i = 0; i < words.size(); i++) {
      boolean middleName = weights.person() && i > 0 && i < words.size() - 1;
      sum += middleName ? 0 : word(words.get(i), weights);
    }
    // Founders avoid names that are taken.
    double beyond = Math.max(0, sum - weights.unique());
    return weights.person()
        ? sum - foretold(words, weights)
        : sum + SUREST - (1 - FURTHER_WORDS) * beyond;
  }

  private static double foretold(List<String> words, Weights weights) {
    return words.size() == 1
        ? 0
        : Math.min(weights.rarities().get(Marks.ORIGIN, 0), word(words.get(0), weights) / 3);
  }

  public static double word(String word, Weights weights) {
    return weights.person() && word.length() == 1
        ? weights.rarities().get(Field.token(Marks.INITIAL, word), INITIAL)
        : rarity(Marks.WORD, word, weights);
  }

  private static Value name(Features features, Weights weights) {
    Wording alias = null;
    for (Name other : features.otherNames()) {
      alias = wording(other, alias, weights);
    }
    return Value.of(wording(features.name(), alias, weights));
  }

  private static Wording wording(Name name, Wording alias, Weights weights) {
    return weights.person()
        ? personName(name.words(), alias, weights)
        : companyName(name, alias, weights);
  }

  /**
   * Words are not independent, so where the first and last are listed together, they share that.
   */
  private static Wording personName(List<String> words, Wording alias, Weights weights) {
    double[] nats = rarities(words, weights);
    int last = nats.length - 1;
    if (last > 0) {
      double ends = nats[0] + nats[last];
      double scale =
          weights.rarities().get(Marks.wholeName(words, true), ends - foretold(words, weights))
              / ends;
      nats[0] *= scale;
      nats[last] *= scale;
    }
    return name(words, nats, weights.unique() + SUREST + 1, Shape.PLAIN, alias);
  }

  /** The words share the whole's rarity, most of it going to the rarest. */
  private static Wording companyName(Name name, Wording alias, Weights weights) {
    List<String> words = name.words();
    double whole = weights.rarities().get(Marks.wholeName(words, false), byWords(words, weights));
    double[] nats = rarities(words, weights);
    if (name.shape() == Shape.DESCRIPTIVE
        || (name.mayBeDescriptive() && weights.rarities().has(Marks.DESCRIPTIONS))) {
      // Its rarest words are its least steady ones, so each keeps its own.
      return name(words, nats, whole, Shape.DESCRIPTIVE, alias);
    }
    double squares = 0;
    for (double rarity : nats) {
      squares += rarity * rarity;
    }
    for (int i = 0; i < nats.length; i++) {
      nats[i] *= nats[i] * whole / squares;
    }
    return name(words, nats, whole, name.shape(), alias);
  }

  private static double[] rarities(List<String> words, Weights weights) {
    double[] nats = new double[words.size()];
    for (int i = 0; i < nats.length; i++) {
      nats[i] = Math.max(LEAST, word(words.get(i), weights));
    }
    return nats;
  }

  private static Wording name(
      List<String> words, double[] nats, double most, Shape shape, Wording alias) {
    int[] units = new int[nats.length];
    int sum = 0;
    for (int i = 0; i < nats.length; i++) {
      units[i] = Value.units(Math.min(most, nats[i]));
      sum += units[i];
    }
    return new Wording(
        words.toArray(new String[0]), units, Math.min(sum, Value.units(most)), shape, alias);
  }

  /** Null for a placeholder. The year and the day of the year are independent. */
  private static Value date(String digits, Weights weights) {
    Rarities rarities = weights.rarities();
    if (rarities.has(Marks.placeholder(digits))) {
      return null;
    }
    double nats = datePart(digits, 4, rarities);
    return code(
        digits, nats + (digits.length() == 4 ? 0 : datePart(digits, digits.length(), rarities)), 0);
  }

  private static double datePart(String digits, int length, Rarities rarities) {
    double evenly = DATE_PARTS[length / 2 - 2];
    return Math.min(evenly, rarities.get(Marks.date(Marks.datePart(digits, length)), evenly));
  }

  private static Value identifier(String code, Weights weights) {
    double unlisted = weights.unique() + 2 * SUREST;
    Rarities rarities = weights.rarities();
    double whole = rarities.get(Field.token(Marks.IDENTIFIER, code), unlisted);
    double crowd = rarities.get(Marks.series(code), rarities.get(Marks.ANY_SERIES, 0));
    double near = Math.max(0, whole - 1.5 * SUREST) * (1 - crowd / Marks.CROWDED);
    return code(code, whole, near);
  }

  private static Value code(String code, double whole, double near) {
    return Value.of(new Wording(code, Value.units(whole), Value.units(near)));
  }

  private static double rarity(String key, String text, Weights weights) {
    return weights.rarities().get(Field.token(key, text), weights.field(key).unlisted());
  }
}
