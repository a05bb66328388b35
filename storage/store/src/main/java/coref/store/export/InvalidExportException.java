package coref.store.export;

/** An export is not what its snapshot.json says. The message tells what is wrong. */
public final class InvalidExportException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InvalidExportException(String message) {
    super(message);
  }
}
