package coref.server.gateway.decisions;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import coref.inference.schema.EntityIds;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.changelog.NetChanges;
import coref.query.results.MentionErasedException;
import coref.query.shard.ChainLimitQuery.Link;
import coref.query.shard.ChangeLogQueries;
import coref.store.log.AdmissionLog.Entry;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One snapshot, and the admitted decisions that it lacks. Its methods block while they read the
 * snapshot, and only one thread may call them.
 */
final class WaitingDecisions {
  private static final int TIMEOUT_SECONDS = 8;
  private static final int QUERIES_AT_ONCE = 256;

  private final SnapshotReader reader;
  private final ChainLimit chains = new ChainLimit();
  private final Set<Decision> waiting = new HashSet<>();
  private final Map<String, String> entityOfMention = new HashMap<>();

  /**
   * A decision that does not stand in the snapshot.
   *
   * @param lastMade the ticket with which it was last made before its revocation, or 0
   * @param link null if it is on entities
   */
  record Absent(Decision decision, long lastMade, Link link) {}

  WaitingDecisions(SnapshotReader reader) {
    this.reader = reader;
  }

  long epoch() {
    return reader.shards().epoch();
  }

  /** Leaves out the decisions that stand in the snapshot. */
  Map<Decision, Absent> lookUp(Collection<Entry> entries) {
    List<Decision> all = entries.stream().map(Entry::decision).distinct().toList();
    var links = reader.decisions().chains(all.stream().filter(it -> !it.isOnEntities()).toList());
    var onEntities =
        CompletableFutures.inBatches(
            all.stream().filter(Decision::isOnEntities).toList(),
            QUERIES_AT_ONCE,
            some -> CompletableFutures.all(some.stream().map(this::lookUpOnEntities).toList()));
    return Stream.concat(
            await(links).stream().map(link -> new Absent(link.decision(), link.lastMade(), link)),
            await(onEntities).stream().flatMap(List::stream))
        .collect(toMap(Absent::decision, absent -> absent));
  }

  private CompletableFuture<List<Absent>> lookUpOnEntities(Decision decision) {
    return reader
        .decisions()
        .state(decision)
        .thenApply(
            state ->
                state.filter(DecisionState::isActive).isPresent()
                    ? List.of()
                    : List.of(
                        new Absent(decision, state.map(DecisionState::lastMade).orElse(0L), null)));
  }

  boolean contains(Decision decision) {
    return waiting.contains(decision);
  }

  boolean hasRoomFor(Absent absent) {
    return absent.link == null || chains.hasRoomFor(absent.link);
  }

  void add(Absent absent) {
    waiting.add(absent.decision);
    if (absent.link != null) {
      chains.add(absent.link);
    }
  }

  /** Whether a decision waits that is on just these entities, or on mentions of just these. */
  boolean anyIsAbout(Set<String> entities) {
    List<String> unknown =
        waiting.stream()
            .flatMap(decision -> decision.mentions().stream())
            .filter(mention -> !entityOfMention.containsKey(mention))
            .distinct()
            .toList();
    for (List<String> some : Lists.partition(unknown, QUERIES_AT_ONCE)) {
      List<String> found =
          await(CompletableFutures.all(some.stream().map(this::entityOf).toList()));
      for (int i = 0; i < some.size(); i++) {
        entityOfMention.put(some.get(i), found.get(i));
      }
    }
    return waiting.stream().map(this::entitiesOf).anyMatch(entities::equals);
  }

  private Set<String> entitiesOf(Decision decision) {
    return Stream.concat(
            decision.entities().stream(), decision.mentions().stream().map(entityOfMention::get))
        .collect(toSet());
  }

  /** Empty for a mention that was erased or lost. */
  private CompletableFuture<String> entityOf(String mention) {
    return reader
        .shards()
        .query(new ChangeLogQueries.Stays(mention, new NetChanges.Span(epoch(), epoch(), epoch())))
        .thenApply(stays -> stays.isEmpty() ? "" : EntityIds.format(stays.get(0).entity()))
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof MentionErasedException
                    ? completedFuture("")
                    : failedFuture(failure));
  }

  static <T> T await(CompletableFuture<T> future) {
    return future.copy().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }
}
