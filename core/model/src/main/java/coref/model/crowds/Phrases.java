package coref.model.crowds;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.features.TokenizedField;
import java.util.Arrays;

/**
 * The fixed phrases of one text, such as a form's standard wording or an agent's address: runs of
 * words that the fit found together in the texts of several parties.
 */
public final class Phrases {
  /** Fewer words are a term, such as "machine learning", which does tell a party's subject. */
  private static final int MIN_WORDS = 3;

  private static final double UNLISTED = Double.MAX_VALUE;
  private static final Phrases NONE = new Phrases(new double[0]);

  /** By word: its IDF after the word before it, if both are in a phrase. */
  private final double[] idfs;

  private Phrases(double[] idfs) {
    this.idfs = idfs;
  }

  public static Phrases in(TokenizedField field, IdfTable idfTable) {
    if (!field.isText()) {
      return NONE;
    }
    double[] idfs = new double[field.tokens().length + 1];
    Arrays.fill(idfs, UNLISTED);
    for (int t = 1, first = 0; t < idfs.length; t++) {
      if (t < field.tokens().length) {
        idfs[t] = idfTable.get(IdfKeys.phrase(field, t), UNLISTED);
      }
      if (idfs[t] == UNLISTED) {
        if (t - first < MIN_WORDS) {
          Arrays.fill(idfs, first, t, UNLISTED);
        }
        first = t;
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
