package coref.store.segment;

/** A segment's bytes are not those that were written. Nothing read from them was passed on. */
public final class CorruptSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptSegmentException(String message) {
    super(message);
  }
}
