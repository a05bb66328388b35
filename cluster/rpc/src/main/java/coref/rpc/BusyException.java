package coref.rpc;

import java.io.IOException;

/** A node has turned work down because it is behind. It is alive, and has what was asked for. */
public final class BusyException extends IOException {
  private static final long serialVersionUID = 1L;

  public BusyException() {
    super("the node is overloaded");
  }

  /** Whether the failure is one, as it is or as a future has wrapped it. */
  public static boolean is(Throwable failure) {
    return failure instanceof BusyException || failure.getCause() instanceof BusyException;
  }

  /** Refusing has to be cheap. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
