package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.features.Name;
import java.util.Arrays;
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

  final int weight;

  /** Of a company's name: whether a legal form came with it. */
  final boolean complete;

  private final int hash;

  Value(String[] words, int[] weights, boolean complete) {
    this.complete = complete;
    this.words = words;
    this.weights = weights;
    int sum = 0;
    int code = 0;
    for (int i = 0; i < words.length; i++) {
      sum += weights[i];
      code = code * 1_000_003 + words[i].hashCode();
    }
    this.weight = sum;
    this.hash = code;
  }

  Value(String code, int weight) {
    this(new String[] {code}, new int[] {weight}, false);
  }

  static int units(double nats) {
    return (int) Math.round(nats * PER_NAT);
  }

  String first() {
    return words[0];
  }

  String last() {
    return words[words.length - 1];
  }

  /** The weight of the words whose bits are not set. */
  int weightWithout(int loose) {
    int sum = weight;
    for (int rest = loose; rest != 0; rest &= rest - 1) {
      sum -= weights[Integer.numberOfTrailingZeros(rest)];
    }
    return sum;
  }

  void writeTo(ByteWriter out) {
    out.varint(2L * words.length + (complete ? 1 : 0));
    for (int i = 0; i < words.length; i++) {
      out.string(words[i]).varint(weights[i]);
    }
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
    return new Value(words, weights, header % 2 == 1);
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
    return other instanceof Value value
        && hash == value.hash
        && complete == value.complete
        && Arrays.equals(words, value.words);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return String.join(" ", words);
  }
}
