package coref.model.crowds;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.features.TokenizedField;

/**
 * The fixed phrases of one text, such as a form's standard wording, its labels, or an agent's
 * address: chains of words that the fit found together in the texts of several parties.
 */
public final class Phrases {
  /** From one label of a form to the next, over what was filled in. */
  public static final int MAX_DISTANCE = 6;

  /** Fewer words are a term, such as "machine learning", which does tell a party's subject. */
  private static final int MIN_WORDS_IN_A_ROW = 3;

  /** Of a chain with gaps. A subject's words come near each other too, but not so many in turn. */
  private static final int MIN_LABELS = 8;

  private static final double UNLISTED = Double.MAX_VALUE;
  private static final Phrases NONE = new Phrases(new double[0]);

  /** By word: its IDF after the word before it in its chain, if that is a phrase. */
  private final double[] idfs;

  private Phrases(double[] idfs) {
    this.idfs = idfs;
  }

  public static Phrases in(TokenizedField field, IdfTable idfTable) {
    if (!field.isText()) {
      return NONE;
    }
    int words = field.tokens().length;
    double[] idfs = new double[words];
    int[] rowOf = new int[words];
    int[] chainOf = new int[words];
    int[] inRow = new int[words];
    int[] inChain = new int[words];
    for (int t = 0; t < words; t++) {
      idfs[t] = UNLISTED;
      rowOf[t] = t;
      chainOf[t] = t;
      for (int earlier = t - 1; earlier >= Math.max(0, t - MAX_DISTANCE); earlier--) {
        idfs[t] = idfTable.get(IdfKeys.phrase(field, earlier, t), UNLISTED);
        if (idfs[t] != UNLISTED) {
          rowOf[t] = earlier + 1 == t ? rowOf[earlier] : t;
          chainOf[t] = chainOf[earlier];
          break;
        }
        if (earlier + 1 == t && !idfTable.has(IdfKeys.label(field, t))) {
          break;
        }
      }
      inRow[rowOf[t]]++;
      inChain[chainOf[t]]++;
    }
    for (int t = 0; t < words; t++) {
      boolean followsInARow = rowOf[t] != t && inRow[rowOf[t]] >= MIN_WORDS_IN_A_ROW;
      if (!followsInARow && inChain[chainOf[t]] < MIN_LABELS) {
        idfs[t] = UNLISTED;
      }
    }
    return new Phrases(idfs);
  }

  /** In nats: the most that the word at this index adds to those before it. */
  public double idf(int index) {
    return index < idfs.length ? idfs[index] : UNLISTED;
  }

  /** Whether the word at this index is in a phrase. */
  public boolean has(int index) {
    return idf(index) != UNLISTED || idf(index + 1) != UNLISTED;
  }
}
