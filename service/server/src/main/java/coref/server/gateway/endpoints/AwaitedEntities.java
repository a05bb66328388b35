package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.inference.schema.BodyFingerprint;
import coref.query.SnapshotReader;
import coref.query.results.MentionErasedException;
import coref.query.results.ResolvedMention;
import coref.server.gateway.backend.SnapshotSelector;
import coref.store.snapshot.Manifest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the entities of one request's mentions, in the first snapshot that holds them. That is the
 * first that has each mention as it was sent. If one is erased, outdated or in conflict, none ever
 * will, and it is the first that is certain to cover the request.
 */
final class AwaitedEntities {
  static final int MAX_MENTIONS = 100;

  /** With the 8 s that storing may take, it stays below the usual timeouts of 30 s. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static final Executor AFTER_PAUSE =
      CompletableFuture.delayedExecutor(50, MILLISECONDS, Runnable::run);

  /** By mention id. */
  record Entities(long epoch, Map<String, String> ids) {}

  private final SnapshotSelector epochs;
  private final Function<Manifest, SnapshotReader> readers;
  private final Predicate<Manifest> holdsAllOfGateway;
  private final Map<String, Set<Long>> sent;
  private final CompletableFuture<Optional<Entities>> answer = new CompletableFuture<>();

  // One step runs at a time, and each follows the completion of the one before.
  private long wanted;
  private Entities last;

  /** An epoch that is known to cover the request. */
  private long certain = Long.MAX_VALUE;

  /**
   * @param holdsAllOfGateway whether nothing that this gateway has acknowledged waits any more
   * @param sent the fingerprints of each id's bodies
   */
  AwaitedEntities(
      SnapshotSelector epochs,
      Function<Manifest, SnapshotReader> readers,
      Predicate<Manifest> holdsAllOfGateway,
      Map<String, Set<Long>> sent) {
    this.epochs = epochs;
    this.readers = readers;
    this.holdsAllOfGateway = holdsAllOfGateway;
    this.sent = sent;
  }

  /**
   * Call it once the mentions are durable. It never fails, and is empty if no answer comes in time.
   *
   * @param first the newest epoch at some time since the request began
   */
  CompletableFuture<Optional<Entities>> from(long first) {
    wanted = first;
    poll();
    return answer.completeOnTimeout(Optional.empty(), TIMEOUT.toMillis(), MILLISECONDS);
  }

  private void poll() {
    if (!answer.isDone()) {
      var unused =
          newest()
              .thenCompose(this::advance)
              .whenCompleteAsync((step, e) -> awaitNext(), AFTER_PAUSE);
    }
  }

  private void awaitNext() {
    if (!answer.isDone()) {
      var unused = epochs.laterThan(wanted - 1).thenRun(this::poll);
    }
  }

  /** The log forgets what a later epoch holds. So if nothing waits, the epoch is learned again. */
  private CompletableFuture<Manifest> newest() {
    return epochs
        .latest()
        .thenCompose(
            newest -> {
              certain = Math.min(certain, newest.epoch() + 2); // Promise 5.
              return holdsAllOfGateway.test(newest)
                  ? epochs.latest().thenApply(this::noteAsCertain)
                  : completedFuture(newest);
            });
  }

  private Manifest noteAsCertain(Manifest snapshot) {
    certain = Math.min(certain, snapshot.epoch());
    return snapshot;
  }

  /** Looks at each snapshot up to this one, unless an earlier one gives the answer. */
  private CompletableFuture<Void> advance(Manifest newest) {
    if (last != null && (last.ids.size() == sent.size() || last.epoch >= certain)) {
      answer.complete(Optional.of(last));
    }
    if (answer.isDone() || wanted > newest.epoch()) {
      return completedFuture(null);
    }
    CompletableFuture<Manifest> next =
        wanted == newest.epoch()
            ? completedFuture(newest)
            : epochs.retained(wanted).thenApply(found -> found.orElse(newest));
    return next.thenCompose(this::entitiesIn)
        .thenCompose(
            entities -> {
              last = entities;
              wanted = entities.epoch + 1;
              return advance(newest);
            });
  }

  private CompletableFuture<Entities> entitiesIn(Manifest snapshot) {
    SnapshotReader reader = readers.apply(snapshot);
    Map<String, CompletableFuture<Optional<String>>> asked = new LinkedHashMap<>();
    sent.keySet().forEach(id -> asked.put(id, entityOf(id, reader)));
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new))
        .thenApply(
            all -> {
              Map<String, String> ids = new LinkedHashMap<>();
              asked.forEach((id, found) -> found.join().ifPresent(entity -> ids.put(id, entity)));
              return new Entities(snapshot.epoch(), ids);
            });
  }

  /** Another body under the same id may name somebody else, so its entity is not given. */
  private CompletableFuture<Optional<String>> entityOf(String id, SnapshotReader reader) {
    return reader
        .mention(id)
        .thenApply(
            found ->
                found
                    .filter(it -> sent.get(id).contains(BodyFingerprint.of(it.mention())))
                    .map(ResolvedMention::entity))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof MentionErasedException
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }
}
