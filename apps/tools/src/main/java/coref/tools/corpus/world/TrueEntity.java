package coref.tools.corpus.world;

/** Someone whom filings can name. */
public sealed interface TrueEntity permits Person, Company {
  /** The planted truth: no two entities of a world have the same. */
  long id();

  Community community();

  /** Where the person lives, or the company is registered. */
  StreetAddress address(int date);

  /** The number that the state knows it by. It never changes. */
  String identifier();

  /** A number of its own, unlike a landline or a switchboard. */
  Phone phone();

  /** An address of its own. */
  String email();
}
