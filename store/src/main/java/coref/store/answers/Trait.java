package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** An attribute that a search result shows, to tell an entity from its namesakes. */
record Trait(String key, String value) {
  /** How many an entity shows. */
  static final int SHOWN = 3;

  private static final int MAX_LENGTH = 120;

  /** The keys that tell people most, in that order. Rows hold positions in this list. */
  private static final List<String> TELLING =
      List.of(
          "birth_date",
          "city",
          "org",
          "occupation",
          "birth_place",
          "country",
          "region",
          "postcode",
          "identifier",
          "address");

  static final Comparator<Trait> ORDER =
      Comparator.comparingInt(Trait::rank).thenComparing(Trait::key);

  /** The most telling of a mention's attributes. */
  static List<Trait> of(Map<String, String> attrs) {
    List<Trait> traits = new ArrayList<>(SHOWN);
    for (int i = 0; i < TELLING.size() && traits.size() < SHOWN; i++) {
      offer(TELLING.get(i), attrs.get(TELLING.get(i)), traits);
    }
    for (Map.Entry<String, String> attr : attrs.entrySet()) {
      if (traits.size() < SHOWN && !TELLING.contains(attr.getKey())) {
        offer(attr.getKey(), attr.getValue(), traits);
      }
    }
    return traits;
  }

  /** Leaves out lists, and what is too long to take in at a glance. */
  private static void offer(String key, String value, List<Trait> traits) {
    if (value != null
        && key.length() + value.length() <= MAX_LENGTH
        && !value.isBlank()
        && value.indexOf(';') < 0) {
      traits.add(new Trait(key, value));
    }
  }

  /** Joins the candidates if there is room, or in place of a rarer value of the same attribute. */
  void compete(List<Trait> candidates, LongUnaryOperator countOfTerm) {
    for (int i = 0; i < candidates.size(); i++) {
      Trait rival = candidates.get(i);
      if (rival.key.equals(key)) {
        if (!rival.equals(this)
            && countOfTerm.applyAsLong(term()) > countOfTerm.applyAsLong(rival.term())) {
          candidates.set(i, this);
        }
        return;
      }
    }
    candidates.add(this);
    if (candidates.size() > 2 * SHOWN) {
      candidates.remove(Collections.max(candidates, ORDER));
    }
  }

  long term() {
    return Terms.of(key, value);
  }

  private int rank() {
    int rank = TELLING.indexOf(key);
    return rank < 0 ? TELLING.size() : rank;
  }

  static void write(List<Trait> traits, ByteWriter out) {
    out.varint(traits.size());
    for (Trait trait : traits) {
      int rank = trait.rank();
      out.varint(rank);
      if (rank == TELLING.size()) {
        out.string(trait.key);
      }
      out.string(trait.value);
    }
  }

  static List<Trait> read(ByteReader in) {
    List<Trait> traits = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      int rank = in.count();
      traits.add(new Trait(rank < TELLING.size() ? TELLING.get(rank) : in.string(), in.string()));
    }
    return traits;
  }
}
