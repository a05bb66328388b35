package coref.model.reading;

import coref.dataflow.codec.Hashes;
import coref.model.features.MentionReading;
import coref.model.features.MentionReading.Attribute;
import coref.model.text.MissingValues;
import coref.model.text.WordNormalizer;
import java.util.List;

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
  public static long of(MentionReading mention) {
    int best = KEYS.size();
    String value = null;
    for (Attribute attribute : mention.attributes()) {
      int rank = KEYS.indexOf(attribute.key().identity());
      if (rank >= 0 && rank < best && !MissingValues.isMissing(attribute.sent())) {
        best = rank;
        value = attribute.sent();
      }
    }
    return value == null ? NONE : Hashes.of(WordNormalizer.joined(value));
  }
}
