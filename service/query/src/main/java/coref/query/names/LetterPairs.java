package coref.query.names;

/** The pairs of neighbouring letters in some words, with their ends, as a set of 256 bits. */
public record LetterPairs(long a, long b, long c, long d) {
  /** Of words with spaces between them. */
  public static LetterPairs of(String words) {
    long[] bits = new long[4];
    int previous = ' ';
    for (int i = 0; i <= words.length(); i++) {
      int letter = i < words.length() ? words.charAt(i) : ' ';
      int bit = ((previous * 131 + letter) * 0x9E3779B1) >>> 24;
      bits[bit / Long.SIZE] |= 1L << bit;
      previous = letter;
    }
    return new LetterPairs(bits[0], bits[1], bits[2], bits[3]);
  }

  /** Dice's coefficient: 1 for equal sets, and about 0 for words that are unlike. */
  public double dice(LetterPairs other) {
    return 2.0 * shared(other) / (shared(this) + other.shared(other));
  }

  private int shared(LetterPairs other) {
    return Long.bitCount(a & other.a)
        + Long.bitCount(b & other.b)
        + Long.bitCount(c & other.c)
        + Long.bitCount(d & other.d);
  }
}
