package coref.server.gateway.decisions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.stages.decisions.ChainSize;
import coref.model.Decision;
import coref.query.shard.ChainLimitQuery.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps chains of "same" within {@link ChainSize#MAX_DECISIONS}. It counts those of the newest
 * snapshot, and those that this gateway has admitted and the snapshot lacks. It does not know which
 * wait at other gateways.
 */
public final class ChainLimit {
  /** A decision that no snapshot shows after so many epochs was erased, or was never stored. */
  private static final int EPOCHS_TO_WAIT = 3;

  /** Reads one snapshot. It leaves out the decisions that stand there. */
  public interface ChainReader {
    CompletableFuture<List<Link>> chains(List<Decision> pairs);
  }

  private final Map<Decision, Admission> waiting = new HashMap<>();

  private Chains newest;

  /** The newest epoch when a decision was admitted, and its {@link Link#lastMade} in that epoch. */
  private record Admission(long epoch, long lastMade) {}

  /** One snapshot's chains, with the waiting decisions added. */
  private static final class Chains {
    final long epoch;
    final ChainReader reader;
    final Map<Long, Long> parents = new HashMap<>();
    final Map<Long, Long> ends = new HashMap<>();
    final Set<Decision> added = new HashSet<>();
    CompletableFuture<Void> ready;

    Chains(long epoch, ChainReader reader) {
      this.epoch = epoch;
      this.reader = reader;
    }

    ChainSize find(ChainSize stored) {
      long chain = stored.chain();
      while (parents.containsKey(chain)) {
        chain = parents.get(chain);
      }
      return new ChainSize(chain, ends.getOrDefault(chain, stored.ends()));
    }

    void add(Link link) {
      added.add(link.decision());
      for (ChainSize stored : List.of(link.first(), link.second())) {
        ChainSize size = find(stored);
        ends.put(size.chain(), size.ends() + 1);
      }
      ChainSize one = find(link.first());
      ChainSize other = find(link.second());
      if (link.decision().kind() == Decision.Kind.SAME && one.chain() != other.chain()) {
        long longer = one.ends() > other.ends() ? one.chain() : other.chain();
        parents.put(longer == one.chain() ? other.chain() : one.chain(), longer);
        ends.put(longer, one.ends() + other.ends());
      }
    }
  }

  /** Whether there is room for the decision. If so, it counts from now on. */
  public CompletableFuture<Boolean> admit(Decision decision, long epoch, ChainReader reader) {
    if (decision.isOnEntities()) {
      return completedFuture(true);
    }
    Chains chains = chainsAt(epoch, reader);
    return chains
        .ready
        .thenCompose(ready -> chains.reader.chains(List.of(decision)))
        .thenApply(links -> links.isEmpty() ? Optional.of(true) : tryAdmit(links.get(0), chains))
        .thenCompose(
            admitted ->
                admitted
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> admit(decision, epoch, reader)));
  }

  /** Empty if a newer snapshot has come meanwhile. */
  private synchronized Optional<Boolean> tryAdmit(Link link, Chains chains) {
    if (chains != newest) {
      return Optional.empty();
    }
    Decision decision = link.decision();
    if (!chains.added.contains(decision)) {
      if (ChainSize.isOverLimit(
          decision.kind(), chains.find(link.first()), chains.find(link.second()))) {
        return Optional.of(false);
      }
      chains.add(link);
    }
    waiting.put(decision, new Admission(chains.epoch, link.lastMade()));
    return Optional.of(true);
  }

  private synchronized Chains chainsAt(long epoch, ChainReader reader) {
    if (newest == null || newest.epoch < epoch) {
      newest = new Chains(epoch, reader);
      waiting.values().removeIf(since -> since.epoch + EPOCHS_TO_WAIT < epoch);
    }
    Chains chains = newest;
    if (chains.ready == null || chains.ready.isCompletedExceptionally()) {
      chains.ready =
          chains
              .reader
              .chains(List.copyOf(waiting.keySet()))
              .thenAccept(links -> addWaiting(links, chains));
    }
    return chains;
  }

  private synchronized void addWaiting(List<Link> links, Chains chains) {
    if (chains == newest) {
      links.stream().filter(this::isStillWaiting).forEach(chains::add);
      waiting.keySet().retainAll(chains.added);
    }
  }

  /** If the snapshot shows a later making, the decision has been stored and then revoked. */
  private boolean isStillWaiting(Link link) {
    Admission admission = waiting.get(link.decision());
    return admission != null && admission.lastMade == link.lastMade();
  }
}
