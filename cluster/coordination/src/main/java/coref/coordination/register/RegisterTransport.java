package coref.coordination.register;

import coref.config.NodeAddress;
import coref.coordination.register.RegisterValue.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The network and the timers of the protocol. Tasks run, and answers arrive, on one thread. Every
 * call ends some time. Timers only cause retries and failures, and never an answer.
 */
interface RegisterTransport extends Executor {
  /** Calls {@link Register#ask}. */
  CompletableFuture<Version> ask(NodeAddress voter, boolean reload, List<NodeAddress> ahead);

  /** Calls {@link Register#held}. What the caller has already need not be sent. */
  CompletableFuture<Register.Held> fetch(NodeAddress voter, RegisterValue known);

  /** Calls {@link RegisterReader#readFor}. If the value is the known one, it gives that object. */
  CompletableFuture<RegisterValue> readAt(NodeAddress relay, RegisterValue known);

  /** Returns what cancels the task. */
  Runnable schedule(long millis, Runnable task);
}
