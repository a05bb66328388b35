package coref.dataflow;

/**
 * Mail would be lost, or a stage has used a channel that it does not declare. That is a bug in a
 * stage or in their order, and never the fault of a mention or a machine.
 */
public final class ChannelException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  ChannelException(String message) {
    super(message);
  }

  public static boolean isCauseOf(Throwable failure) {
    return failure instanceof ChannelException
        || (failure.getCause() != null && isCauseOf(failure.getCause()));
  }
}
