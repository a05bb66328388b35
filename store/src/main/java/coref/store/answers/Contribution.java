package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;
import java.util.List;

/**
 * What one mention adds to its entity's profile on joining, or takes away on leaving.
 *
 * @param amount 1 or -1
 */
record Contribution(
    int amount, Mention.Type type, String spelling, long[] terms, List<Trait> traits) {

  /** A longer name is shown and found by its beginning. */
  static final int MAX_SPELLING = 300;

  static Contribution joining(Mention mention) {
    return of(1, mention, Trait.of(mention.attrs()));
  }

  static Contribution leaving(Mention mention) {
    return of(-1, mention, List.of());
  }

  private static Contribution of(int amount, Mention mention, List<Trait> traits) {
    return new Contribution(
        amount, mention.type(), shorten(mention.name()), Terms.of(mention.attrs()), traits);
  }

  static String shorten(String name) {
    if (name.length() <= MAX_SPELLING) {
      return name;
    }
    boolean insidePair = Character.isLowSurrogate(name.charAt(MAX_SPELLING));
    return name.substring(0, insidePair ? MAX_SPELLING - 1 : MAX_SPELLING);
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().signed(amount).varint(TypeBit.of(type)).string(spelling);
    out.varint(terms.length);
    for (long term : terms) {
      out.varint(term);
    }
    Trait.write(traits, out);
    return out.toBytes();
  }

  static Contribution fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int amount = (int) in.signed();
    Mention.Type type = TypeBit.in(in.count());
    String spelling = in.string();
    long[] terms = new long[in.count()];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = in.varint();
    }
    return new Contribution(amount, type, spelling, terms, Trait.read(in));
  }
}
