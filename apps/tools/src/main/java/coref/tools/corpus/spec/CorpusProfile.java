package coref.tools.corpus.spec;

/** The kinds of corpus. */
public enum CorpusProfile {
  /** Attributes, and a little text. */
  ORDINARY,
  /** Names and text, and no attributes. */
  TEXT,
  /** Ordinary, with one name that very many people share, and one giant entity. */
  SKEWED,
  /** Ordinary with rare family names and placeholders, beside news, patents and committees. */
  MIXED,
  /** Articles that name people in full and then in short, some of them very often. */
  NEWS,
  /** A list of names and homes with up to three adults each, and no dates or identifiers. */
  HOUSEHOLDS,
  /**
   * Ordinary, with several kinds of identifier under keys of their own, written in several ways.
   */
  IDENTIFIERS,
  /** Ordinary, with series of companies that share an office and all of a name but its number. */
  SERIES;

  /** Whether it has what real records showed, and the first three profiles lack. */
  public boolean isVaried() {
    return this == MIXED || this == NEWS;
  }

  /** The share of all mentions that have the hot name, and the share that name the giant. */
  double skew() {
    return this == SKEWED ? 0.1 : 0;
  }
}
