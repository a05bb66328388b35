package coref.store.base;

import coref.dataflow.codec.Hashes;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import coref.model.text.WordNormalizer;
import java.util.List;

/**
 * The order in which a base is sent: by a hash of the name. Most of an entity's mentions then meet
 * in one epoch, and it is written once. That is only an optimization, since any epoch may hold any
 * mentions.
 */
public final class NameOrder {
  /** The key of a name that cannot be read. It must still be stored, and will be quarantined. */
  public static final long UNREADABLE = 0;

  private NameOrder() {}

  /** Alike for the usual ways to write one name, whatever the model. Never negative. */
  public static long keyOf(Mention mention) {
    try {
      return keyOf(mention.type(), ParsedName.of(mention));
    } catch (RuntimeException unreadable) {
      return UNREADABLE;
    }
  }

  public static long keyOf(Mention.Type type, ParsedName name) {
    List<String> words = name.words();
    long hash = Hashes.of(0, WordNormalizer.phoneticCode(words.get(0)));
    if (type == Mention.Type.PERSON) {
      // A sum, since either name may come first. A company's later words come and go.
      hash += Hashes.of(0, WordNormalizer.phoneticCode(words.get(words.size() - 1)));
    }
    return hash >>> 1;
  }
}
