package coref.inference.schema;

/**
 * A period in which an id named a mention. Negative epochs stand for snapshots before a
 * renumbering, and far lower ones for those that an upgrade has inferred, whose true epochs are not
 * known.
 *
 * @param since the first epoch of the period
 * @param until the first epoch after it
 * @param party {@link #UNCORRECTED}, or the fingerprint of the party that the mention named before
 *     it was corrected to another
 */
public record FormerId(long id, long since, long until, long party) {
  public static final long UNCORRECTED = 0;

  private static final long FIRST_MERGE = -(1L << 40);

  public FormerId(long id, long since, long until) {
    this(id, since, until, UNCORRECTED);
  }

  /** An id that was retired at an unknown epoch while it named the mention. */
  public static FormerId undated(long id) {
    return new FormerId(id, 0, 1);
  }

  /** From formats 8 and 9: the id named the mention before the merge with this number. */
  public static FormerId beforeMerge(long id, long merge) {
    return new FormerId(id, FIRST_MERGE + merge, 0);
  }

  /** One inferred snapshot of the id, which is before all others and has this number. */
  public static FormerId inferred(long id, long number) {
    return new FormerId(id, 2 * FIRST_MERGE + number, 2 * FIRST_MERGE + number + 1);
  }

  /** Whether the end of a period is the epoch of a snapshot, and not one that was inferred. */
  public static boolean isDated(long epoch) {
    return epoch != 0 && epoch > FIRST_MERGE / 2;
  }

  public boolean isCorrected() {
    return party != UNCORRECTED;
  }

  public FormerId withParty(long party) {
    return new FormerId(id, since, until, party);
  }
}
