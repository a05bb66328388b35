package coref.inference.stages.admission;

/**
 * Whether a table's row was taken for another party when it was first admitted. A replay needs that
 * if an earlier version judged the row, since the rule may have changed. For an unnumbered party,
 * any but {@link #OPEN} says that version 0.4.0 has numbered it.
 */
public enum Verdict {
  /** Today's rule decides. */
  OPEN,
  STRANGER,
  CORRECTION,
  /** It did not replace the stored body. So it was a stranger if it outranks that. */
  LEFT_OUT;

  private static final int SHIFT = Long.SIZE - 2;
  private static final Verdict[] ALL = values();

  /** Puts it in the top bits of an epoch, as {@link MentionInput#readWithEpochs} gives them. */
  public long stamp(long epoch) {
    return (long) ordinal() << SHIFT | epoch;
  }

  static Verdict in(long stamp) {
    return ALL[(int) (stamp >>> SHIFT)];
  }

  static long epochIn(long stamp) {
    return stamp & ((1L << SHIFT) - 1);
  }
}
