package coref.distributor;

/** The passes of an attempt have not taken each item of its cut once, so it is not published. */
final class IncompleteEpochException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  IncompleteEpochException(long epoch, long acknowledged, long taken) {
    super(
        ("epoch %d is not published: the log has %d mentions and decisions for it, but its passes"
                + " have taken %d. They stay in the log")
            .formatted(epoch, acknowledged, taken));
  }
}
