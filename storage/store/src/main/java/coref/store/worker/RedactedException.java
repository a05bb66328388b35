package coref.store.worker;

import coref.common.BadInputException;
import java.util.concurrent.CancellationException;

/**
 * A stage's failure without its message. Failures go to logs and to the record of attempts, where
 * no erasure reaches, and a library's message may quote the text that it failed on. Ours never do,
 * unless they are about bad input.
 */
final class RedactedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private RedactedException(Throwable original) {
    super(
        original.getClass().getName() + " (its message is left out, as it may quote a mention)",
        original.getCause() == null ? null : new RedactedException(original.getCause()));
    setStackTrace(original.getStackTrace());
  }

  /**
   * The failure itself if it quotes nothing, or is a machine's, which callers have to recognise.
   */
  static RuntimeException ifNeeded(RuntimeException failure) {
    boolean mayQuote = false;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (hasAMeaningToCallers(cause)) {
        return failure;
      }
      mayQuote |= cause instanceof BadInputException || isALibrarys(cause);
    }
    return mayQuote ? new RedactedException(failure) : failure;
  }

  /** Such as a failed read, or a corrupt segment, whatever library has noticed it. */
  private static boolean hasAMeaningToCallers(Throwable failure) {
    return !(failure instanceof RuntimeException)
        || failure instanceof CancellationException
        || (failure.getClass().getName().startsWith("coref.")
            && !(failure instanceof BadInputException));
  }

  private static boolean isALibrarys(Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    return failure.getMessage() != null
        && frames.length > 0
        && !frames[0].getClassName().startsWith("coref.");
  }
}
