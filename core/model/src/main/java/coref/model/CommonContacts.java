package coref.model;

import coref.model.crowds.IdfLimit;
import coref.model.factors.Weights;
import coref.model.features.TokenizedField;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Limits the IDF of a mention's address, postcode, phone, e-mail address and employer by how many
 * mentions of many different parties give them, as those of an agent's clients do. The {@link
 * CommonValues} have the counts. A street or a town is at least as common as any house in it, and a
 * word as the name that has it.
 */
final class CommonContacts implements IdfLimit {
  private static final Set<String> PLACES =
      Set.of("address", "postcode", "city", "region", "country");

  private final CommonValues common;
  private final Weights weights;

  /** The highest count of a house or a postcode of the mention. */
  private long inPlace;

  private boolean anyListed;

  private CommonContacts(CommonValues common, Weights weights) {
    this.common = common;
    this.weights = weights;
  }

  /** The limits for a mention with these fields. */
  static IdfLimit of(List<TokenizedField> fields, CommonValues common, Weights weights) {
    if (common.size() == 0) {
      return IdfLimit.NONE;
    }
    CommonContacts limits = new CommonContacts(common, weights);
    for (TokenizedField field : fields) {
      long count = limits.highestCount(field);
      limits.anyListed |= count > 0;
      limits.inPlace = Math.max(limits.inPlace, PLACES.contains(field.key()) ? count : 0);
    }
    return limits.anyListed ? limits : IdfLimit.NONE;
  }

  /** The hash under which a contact is listed, for the mentions with or without a code. */
  static long valueOf(long token, boolean person, boolean coded) {
    return CommonValues.hash(person ? 4 : 5, token) ^ (coded ? CommonValues.CODED : 0);
  }

  /** Gives the hash of each contact among the fields, for the mentions without a code. */
  static void forEachValue(List<TokenizedField> fields, boolean person, LongConsumer consumer) {
    for (TokenizedField field : fields) {
      for (int t = 0; t < field.tokens().length && field.isCounted(); t++) {
        if (field.isCounted(t)) {
          consumer.accept(valueOf(field.tokens()[t], person, false));
        }
      }
    }
  }

  /** Whether the two lists count one of these fields' contacts differently. */
  static boolean differ(
      List<TokenizedField> fields, boolean person, CommonValues one, CommonValues other) {
    boolean[] differ = {false};
    forEachValue(
        fields, person, value -> differ[0] |= one.countBoth(value) != other.countBoth(value));
    return differ[0];
  }

  private long highestCount(TokenizedField field) {
    long highest = 0;
    for (int t = 0; field.isCounted() && t < field.tokens().length; t++) {
      highest = Math.max(highest, field.isCounted(t) ? count(field.tokens()[t]) : 0);
    }
    return highest;
  }

  private long count(long token) {
    return common.countBoth(valueOf(token, weights.person(), false));
  }

  @Override
  public boolean isSharedPlace(TokenizedField field) {
    return inPlace > 0 && PLACES.contains(field.key());
  }

  @Override
  public double of(TokenizedField field, int t) {
    long count =
        field.isCounted(t)
            ? count(field.tokens()[t])
            : PLACES.contains(field.key()) ? inPlace : highestCount(field);
    return count == 0 ? Double.MAX_VALUE : weights.logMentions() - StrictMath.log((double) count);
  }
}
