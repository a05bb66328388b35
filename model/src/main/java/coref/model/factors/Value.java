package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import coref.model.Model;
import coref.model.features.Name;
import coref.model.features.Nicknames;
import java.util.Objects;

/**
 * A value of a slot, with its weights baked in: the words of a name, or a single code. Under one
 * model, equal words have equal weights.
 */
public final class Value implements Comparable<Value> {
  /** Weights are stored in eighths of a nat, so that most fit a byte. */
  static final int PER_NAT = 8;

  /** The score of one stored unit of weight. */
  static final int UNIT = Model.NAT / PER_NAT;

  final String[] words;

  /** For each word, how unlikely it is that a stranger has it too. */
  final int[] weights;

  /** Of the whole, which may be less than its words' sum. */
  final int weight;

  /** Of a company's name: whether a legal form came with it. */
  final boolean complete;

  /** So long that two values with the same are taken to be equal. */
  private final long fingerprint;

  /** By word, once it has been asked for. */
  private int[] letters;

  private String joined;

  Value(String[] words, int[] weights, int weight, boolean complete) {
    this.words = words;
    this.weights = weights;
    this.weight = weight;
    this.complete = complete;
    long hash = complete ? 1 : 0;
    for (String word : words) {
      hash = Hashes.of(hash, Hashes.of(word));
    }
    fingerprint = hash;
  }

  Value(String code, int weight) {
    this(new String[] {code}, new int[] {weight}, weight, false);
  }

  static int units(double nats) {
    return (int) Math.round(nats * PER_NAT);
  }

  public double nats() {
    return (double) weight / PER_NAT;
  }

  String first() {
    return words[0];
  }

  String last() {
    return words[words.length - 1];
  }

  /** Whether a company's name is long and has no legal form, as an affiliation. */
  static boolean isDescription(int words, boolean complete) {
    return words >= 5 && !complete;
  }

  boolean isDescription() {
    return isDescription(words.length, complete);
  }

  /** The words without spaces. */
  String joined() {
    if (joined == null) {
      joined = String.join("", words);
    }
    return joined;
  }

  /** A bit for each letter of a word, and the sign bit if it is among the nicknames. */
  int letters(int word) {
    if (letters == null) {
      letters = new int[words.length];
    }
    if (letters[word] == 0) {
      int bits = Nicknames.isKnown(words[word]) ? Integer.MIN_VALUE : 0;
      for (int i = 0; i < words[word].length(); i++) {
        bits |= 1 << (words[word].charAt(i) % 31);
      }
      letters[word] = bits;
    }
    return letters[word];
  }

  /** The weight of the words whose bits are not set. */
  int weightWithout(int loose) {
    int sum = 0;
    for (int i = 0; i < weights.length; i++) {
      sum += (loose >> i & 1) == 0 ? weights[i] : 0;
    }
    return sum;
  }

  void writeTo(ByteWriter out) {
    out.varint(2L * words.length + (complete ? 1 : 0));
    for (int i = 0; i < words.length; i++) {
      out.string(words[i]).varint(weights[i]);
    }
    out.varint(weight);
  }

  static Value read(ByteReader in) {
    int header = in.count();
    int count = Objects.checkIndex(header / 2, Name.MOST_WORDS + 1);
    String[] words = new String[count];
    int[] weights = new int[count];
    for (int i = 0; i < count; i++) {
      words[i] = in.string();
      weights[i] = in.count();
    }
    return new Value(words, weights, in.count(), header % 2 == 1);
  }

  /** The more telling value first. */
  @Override
  public int compareTo(Value other) {
    if (words.length != other.words.length) {
      return other.words.length - words.length;
    }
    for (int i = 0; i < words.length; i++) {
      int order = other.words[i].length() - words[i].length();
      order = order != 0 ? order : words[i].compareTo(other.words[i]);
      if (order != 0) {
        return order;
      }
    }
    return Boolean.compare(other.complete, complete);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Value value && fingerprint == value.fingerprint;
  }

  @Override
  public int hashCode() {
    return (int) fingerprint;
  }

  @Override
  public String toString() {
    return String.join(" ", words);
  }
}
