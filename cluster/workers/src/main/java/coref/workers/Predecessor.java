package coref.workers;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.store.worker.EpochInput;
import coref.workers.protocol.AttemptState;
import coref.workers.protocol.ObjectCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds out from the workers which attempt an earlier distributor has left unfinished. */
final class Predecessor {
  /** All workers of an attempt know it, so a few are enough. */
  private static final int WORKERS_ASKED = 8;

  private final WorkerRegistry registry;
  private Optional<AttemptState> attempt = Optional.empty();
  private boolean mayAsk = true;

  Predecessor(WorkerRegistry registry) {
    this.registry = registry;
  }

  /** Empty once this distributor has begun an attempt. */
  Optional<EpochInput> input() {
    if (mayAsk && attempt.isEmpty()) {
      attempt = ask(List.copyOf(registry.usable().keySet()));
    }
    return attempt.map(found -> ObjectCodec.read(found.input(), EpochInput.class));
  }

  private Optional<AttemptState> ask(List<PeerAddress> workers) {
    int count = Math.min(WORKERS_ASKED, workers.size());
    List<CompletableFuture<byte[]>> answers =
        IntStream.range(0, count)
            .mapToObj(i -> workers.get(i * workers.size() / count))
            .map(worker -> registry.transport.call(worker, RpcMethod.RECALL, new byte[0]))
            .map(answer -> answer.exceptionally(failure -> new byte[0]))
            .toList();
    return answers.stream()
        .map(registry.scheduler::await)
        .filter(answer -> answer.length > 0)
        .map(AttemptState::of)
        .filter(state -> state.view().id.term() < registry.term)
        .max(AttemptState.OLDEST_FIRST);
  }

  /** Whether {@link #input} has found an attempt that is yet to be taken. */
  boolean hasAttempt() {
    return attempt.isPresent();
  }

  /** The attempt whose input was found, for this distributor's first one to continue. */
  Optional<AttemptState> takeAttempt(int shards) {
    Optional<AttemptState> taken = attempt.filter(found -> found.view().shards() == shards);
    attempt = Optional.empty();
    mayAsk = false;
    return taken;
  }
}
