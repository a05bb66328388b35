package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What mentions add to an entity's profile by joining it, less what others take away by leaving.
 * Its size follows their distinct spellings and values, not their number.
 */
record Contribution(
    Object2IntMap<Spelling> spellings, Long2IntMap terms, List<Highlight> highlights) {
  /** A longer name is shown and found by its beginning. */
  static final int MAX_SPELLING = 300;

  private static final int SPELLING_BYTES = 256;
  private static final int TERM_BYTES = 24;

  Contribution() {
    this(new Object2IntLinkedOpenHashMap<>(1), new Long2IntOpenHashMap(12), new ArrayList<>());
  }

  /** The amount is 1 for a mention that joins, and -1 for one that leaves. */
  Contribution add(Mention mention, int amount) {
    spellings.mergeInt(new Spelling(mention.type(), shorten(mention.name())), amount, Integer::sum);
    for (long term : Terms.indexed(mention.attrs())) {
      terms.mergeInt(term, amount, Integer::sum);
    }
    if (amount > 0) {
      Highlight.of(mention.attrs()).forEach(highlight -> highlight.compete(highlights, terms::get));
    }
    return this;
  }

  /** An estimate. */
  long heapBytes() {
    return (long) SPELLING_BYTES * spellings.size() + (long) TERM_BYTES * terms.size();
  }

  static String shorten(String name) {
    if (name.length() <= MAX_SPELLING) {
      return name;
    }
    boolean insidePair = Character.isLowSurrogate(name.charAt(MAX_SPELLING));
    return name.substring(0, insidePair ? MAX_SPELLING - 1 : MAX_SPELLING);
  }

  void writeTo(ByteWriter out) {
    out.varint(spellings.size());
    spellings.forEach(
        (spelling, amount) ->
            out.signed((long) amount << 1 | TypeBit.of(spelling.type())).string(spelling.text()));
    long[] sorted = terms.keySet().toLongArray();
    Arrays.sort(sorted);
    out.varint(sorted.length);
    long before = 0;
    for (long term : sorted) {
      out.varint(term - before).signed(terms.get(term));
      before = term;
    }
    Highlight.write(highlights, out);
  }

  static Contribution readFrom(ByteReader in) {
    Contribution read = new Contribution();
    for (int left = in.count(); left > 0; left--) {
      long amount = in.signed();
      read.spellings.put(new Spelling(TypeBit.in(amount), in.string()), (int) (amount >> 1));
    }
    long term = 0;
    for (int left = in.count(); left > 0; left--) {
      term += in.varint();
      read.terms.put(term, (int) in.signed());
    }
    read.highlights.addAll(Highlight.read(in));
    return read;
  }
}
