package coref.coordination.register;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.config.NodeAddress;
import coref.coordination.register.RegisterValue.Version;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One voter's copy of what requests need. Its value is always a committed one, and only advances.
 *
 * <ul>
 *   <li>It starts empty, and answers nothing until it has loaded a value from ZooKeeper. That one
 *       is at least as new as any that it held before a restart, whatever became of the disk.
 *   <li>It takes a newer value from another register, so that readers can agree during an election.
 *   <li>It answers nothing while its voter has accepted a newer list of voters than the value has.
 *       A majority does so before the list changes, so replaced voters confirm nothing.
 * </ul>
 *
 * <p>Thread-safe. It changes on the transport's thread only.
 */
public final class Register {
  /** What a register needs of ZooKeeper. None of it may block. */
  public interface Source {
    /** A value with all that was committed before this call. It may reuse parts of the last. */
    CompletableFuture<RegisterValue> load(RegisterValue last);

    /** The last term in which this process has caught up with a leader, or 0. */
    long term();

    /** The version of the last list of voters that this one has accepted, committed or not. */
    long acceptedVoters();
  }

  /**
   * A value, and the voter's term at its last load. Values pass only between registers of one term.
   * A write can be lost with two of three disks, and the third register must not bring it back.
   */
  record Held(RegisterValue value, long term) {}

  private final Source source;
  private final RegisterTransport transport;
  private final Set<NodeAddress> fetchingFrom = new HashSet<>();
  private final SharedCall<Void> loads = new SharedCall<>(letNextBegin -> load());
  private volatile Held held = new Held(RegisterValue.EMPTY, 0);

  Register(Source source, RegisterTransport transport) {
    this.source = source;
    this.transport = transport;
  }

  /**
   * The version of the value.
   *
   * @param reload whether it must have all that was committed before this call
   * @param ahead voters whose values the caller has found to be newer
   */
  CompletableFuture<Version> ask(boolean reload, List<NodeAddress> ahead) {
    RegisterValue value = held.value;
    if (!ahead.isEmpty()) {
      transport.execute(() -> ahead.forEach(this::catchUpWith));
    }
    if (!reload && mayAnswer(value)) {
      return completedFuture(value.version());
    }
    return completedFuture(loads)
        .thenComposeAsync(SharedCall::next, transport)
        .thenCompose(loaded -> answer());
  }

  Held held() {
    return held;
  }

  private boolean mayAnswer(RegisterValue value) {
    return !value.equals(RegisterValue.EMPTY)
        && value.voters().version() >= source.acceptedVoters();
  }

  private CompletableFuture<Version> answer() {
    return mayAnswer(held.value)
        ? completedFuture(held.value.version())
        : failedFuture(new IOException("the voters are being changed"));
  }

  private CompletableFuture<Void> load() {
    RegisterValue before = held.value;
    long term = source.term();
    return source
        .load(before)
        // So that a failure too is handled on the transport's thread.
        .whenCompleteAsync(
            (loaded, failure) -> {
              // What was taken from another register meanwhile may be newer.
              if (loaded != null && (held.value.equals(before) || !isNewer(held.value, loaded))) {
                held = new Held(loaded, term);
              }
            },
            transport)
        .thenApply(loaded -> null);
  }

  private void catchUpWith(NodeAddress voter) {
    if (held.term == 0 || !fetchingFrom.add(voter)) {
      return;
    }
    var unused =
        transport
            .fetch(voter, held.value)
            .whenComplete(
                (theirs, failure) -> {
                  fetchingFrom.remove(voter);
                  if (theirs != null
                      && theirs.term == held.term
                      && isNewer(theirs.value, held.value)) {
                    held = theirs;
                  }
                });
  }

  private static boolean isNewer(RegisterValue value, RegisterValue than) {
    return value.version().zxid() > than.version().zxid();
  }
}
