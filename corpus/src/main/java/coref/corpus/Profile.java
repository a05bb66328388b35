package coref.corpus;

/** The kinds of corpus. */
public enum Profile {
  /** Attributes, and a little text. */
  ORDINARY,
  /** Names and text, and no attributes. */
  TEXT,
  /** Ordinary, with one name that very many people share, and one giant entity. */
  SKEWED;

  /** The share of all mentions that have the hot name, and the share that name the giant. */
  double skew() {
    return this == SKEWED ? 0.1 : 0;
  }
}
