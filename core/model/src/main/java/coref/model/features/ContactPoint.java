package coref.model.features;

import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.text.MissingValues;
import coref.model.text.WordNormalizer;
import java.util.List;
import java.util.Map;

/** Where a mention's party is reached, as a hint at how many parties bear a name. */
public final class ContactPoint {
  public static final long NONE = 0;

  /**
   * The steadiest first: an agent may give each client's address, and always one e-mail address. A
   * chain's branches have their own phones, and one website.
   */
  private static final List<String> KEYS = List.of("website", "email", "phone", "address");

  private ContactPoint() {}

  /** A hash of the first of its website, e-mail address, phone number and address that it gives. */
  public static long of(Mention mention) {
    int best = KEYS.size();
    String value = null;
    for (Map.Entry<String, String> attribute : MentionAttributes.of(mention).entrySet()) {
      int rank = KEYS.indexOf(AttributeKeys.identity(attribute.getKey()));
      if (rank >= 0 && rank < best && !MissingValues.isMissing(attribute.getValue())) {
        best = rank;
        value = attribute.getValue();
      }
    }
    return value == null ? NONE : Hashes.of(WordNormalizer.joined(value));
  }
}
