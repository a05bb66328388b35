package coref.model;

import coref.model.crowds.IdfLimit;
import coref.model.factors.Weights;
import coref.model.features.ParsedName;
import coref.model.features.TokenizedField;

/**
 * Adds to other limits that a person's family name is no rare word in the name of their firm. Any
 * two Smiths may each have a "Smith Ltd", and the name has counted already.
 *
 * @param token that of the family name under {@link #KEY}
 */
record OwnNameLimit(long token, IdfLimit others) implements IdfLimit {
  private static final String KEY = "org";

  /** In nats: about one in five firms is named after its owner. */
  private static final double IDF = 1.5;

  static IdfLimit of(ParsedName name, IdfLimit others, Weights weights) {
    return weights.person() && weights.allowsForCrowds()
        ? new OwnNameLimit(TokenizedField.token(KEY, name.surname(true)), others)
        : others;
  }

  @Override
  public double of(TokenizedField field, int index) {
    return field.tokens()[index] == token ? IDF : others.of(field, index);
  }

  @Override
  public boolean isSharedPlace(TokenizedField field) {
    return others.isSharedPlace(field);
  }
}
