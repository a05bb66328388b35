package coref.model.factors;

import coref.model.features.Features;
import coref.model.features.Field;
import coref.model.features.Name;
import java.util.Arrays;
import java.util.List;

/** Weighs a mention's name, birth date and identifier. */
public final class TraitValues {
  /** However rare, a value leaves this much doubt: about one name in fifty has a namesake. */
  public static final double SUREST = 4;

  private static final double INITIAL = 3;
  private static final double JUNIOR = 5;
  private static final double LONGNAME = 0.15;

  private TraitValues() {}

  /** The mention's value for a trait, or null. */
  public static Value of(Trait trait, Features features, Weights weights) {
    String code =
        switch (trait) {
          case NAME -> "";
          case BIRTH_DATE -> features.birthDate();
          case IDENTIFIER -> features.identifier();
          case GENDER -> features.gender();
          case QUALIFIER -> features.name().qualifier();
        };
    if (code == null) {
      return null;
    }
    return switch (trait) {
      case NAME -> name(features.name(), weights);
      case BIRTH_DATE -> new Value(code, Value.units(date(code, weights)));
      case IDENTIFIER -> new Value(code, Value.units(identifier(code, weights)));
      // Their agreement follows from the name's, so only a conflict counts.
      case GENDER, QUALIFIER -> new Value(code, 0);
    };
  }

  /** The rarity of a {@linkplain Marks#wholeName whole name}, as far as its words tell. */
  public static double byWords(List<String> words, Weights weights) {
    if (weights.person()) {
      return word(words.get(0), weights)
          + (words.size() > 1 ? word(words.get(words.size() - 1), weights) : 0);
    }
    // Founders avoid names that are taken.
    double sum = SUREST;
    for (String word : words) {
      sum += word(word, weights);
    }
    return Math.min(
        sum, weights.unique() + SUREST + LONGNAME * Math.max(0, sum - weights.unique() - SUREST));
  }

  static double word(String word, Weights weights) {
    return weights.person() && word.length() == 1
        ? weights.rarities().get(Field.token(Marks.INITIAL, word), INITIAL)
        : rarity(Marks.WORD, word, weights);
  }

  private static Value name(Name name, Weights weights) {
    List<String> words = name.words();
    int last = words.size() - 1;
    double[] nats = new double[words.size()];
    for (int i = 0; i <= last; i++) {
      nats[i] = word(words.get(i), weights);
    }
    // Words are not independent. Where the whole name's rarity is known, they share that.
    if (weights.person() && last > 0) {
      double ends = nats[0] + nats[last];
      double whole = weights.rarities().get(Marks.wholeName(words, true), ends);
      nats[0] = whole * (nats[0] + 0.01) / (ends + 0.02);
      nats[last] = whole - nats[0];
    } else if (!weights.person()) {
      double whole = weights.rarities().get(Marks.wholeName(words, false), byWords(words, weights));
      double squares = 0;
      for (int i = 0; i <= last; i++) {
        nats[i] = (nats[i] + 0.01) * (nats[i] + 0.01);
        squares += nats[i];
      }
      for (int i = 0; i <= last; i++) {
        nats[i] *= whole / squares;
      }
    }
    int[] units = new int[nats.length];
    for (int i = 0; i <= last; i++) {
      units[i] = Value.units(nats[i]);
    }
    return new Value(
        words.toArray(new String[0]),
        units,
        last == 0 || !weights.person()
            ? Arrays.stream(units).sum()
            : Math.min(Arrays.stream(units).sum(), Value.units(weights.unique() + JUNIOR)),
        !weights.person() && name.qualifier() != null);
  }

  private static double date(String digits, Weights weights) {
    // A lifetime has only so many years, months and days, however few the fit saw.
    double evenly = digits.length() == 4 ? 5 : digits.length() == 6 ? 7.5 : 11;
    return Math.min(evenly, rarity(Marks.dateKey(digits), digits, weights));
  }

  private static double identifier(String code, Weights weights) {
    return weights
        .rarities()
        .get(Field.token(Marks.IDENTIFIER, code), weights.unique() + 2 * SUREST);
  }

  private static double rarity(String key, String text, Weights weights) {
    return weights.rarities().get(Field.token(key, text), weights.field(key).unlisted());
  }
}
