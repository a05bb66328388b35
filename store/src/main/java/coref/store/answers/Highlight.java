package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.features.AttributeKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** An attribute that a search result shows, to tell an entity from its namesakes. */
record Highlight(String key, String value) {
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

  static final Comparator<Highlight> ORDER =
      Comparator.comparingInt(Highlight::rank).thenComparing(Highlight::key);

  /** The most telling of a mention's attributes, under their canonical keys. */
  static List<Highlight> of(Map<String, String> attrs) {
    Map<String, String> brief = new TreeMap<>();
    attrs.forEach(
        (key, value) -> {
          if (isBrief(key, value)) {
            brief.putIfAbsent(AttributeKeys.canonical(key), value);
          }
        });
    List<Highlight> highlights = new ArrayList<>(SHOWN);
    for (int i = 0; i < TELLING.size() && highlights.size() < SHOWN; i++) {
      String value = brief.remove(TELLING.get(i));
      if (value != null) {
        highlights.add(new Highlight(TELLING.get(i), value));
      }
    }
    brief.forEach(
        (key, value) -> {
          if (highlights.size() < SHOWN) {
            highlights.add(new Highlight(key, value));
          }
        });
    return highlights;
  }

  /** Lists are not, nor is what is too long to take in at a glance. */
  private static boolean isBrief(String key, String value) {
    return key.length() + value.length() <= MAX_LENGTH
        && !value.isBlank()
        && value.indexOf(';') < 0;
  }

  /** Joins the candidates if there is room, or in place of a rarer value of the same attribute. */
  void compete(List<Highlight> candidates, LongUnaryOperator countOfTerm) {
    for (int i = 0; i < candidates.size(); i++) {
      Highlight rival = candidates.get(i);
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

  static void write(List<Highlight> highlights, ByteWriter out) {
    out.varint(highlights.size());
    for (Highlight highlight : highlights) {
      int rank = highlight.rank();
      out.varint(rank);
      if (rank == TELLING.size()) {
        out.string(highlight.key);
      }
      out.string(highlight.value);
    }
  }

  static List<Highlight> read(ByteReader in) {
    List<Highlight> highlights = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      int rank = in.count();
      highlights.add(
          new Highlight(rank < TELLING.size() ? TELLING.get(rank) : in.string(), in.string()));
    }
    return highlights;
  }
}
