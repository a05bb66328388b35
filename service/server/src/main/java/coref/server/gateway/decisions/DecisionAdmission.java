package coref.server.gateway.decisions;

import static coref.server.gateway.decisions.WaitingDecisions.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import coref.client.ApiConstants;
import coref.inference.stages.decisions.ChainSize;
import coref.model.Decision;
import coref.query.SnapshotReader;
import coref.query.suggestions.SuggestionId;
import coref.server.BoundedThreadPool;
import coref.server.gateway.decisions.WaitingDecisions.Absent;
import coref.server.gateway.http.ProblemException;
import coref.store.log.AdmissionLog;
import coref.store.log.AdmissionLog.Entry;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Admits the decisions of all gateways in one order. Each is judged by the newest snapshot together
 * with all that were admitted before it, and that the snapshot lacks. So no chain passes its limit,
 * no suggestion is answered twice, and no request without a ticket undoes a later one. See
 * journal/admitting-decisions.md.
 *
 * <p>One thread judges the requests that wait, and appends those that it admits to the {@link
 * AdmissionLog}. If another gateway has appended meanwhile, it judges them again.
 */
public final class DecisionAdmission implements AutoCloseable {
  /** By then another gateway has stored a decision that it has admitted, or has given it up. */
  static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);

  private static final int TIMEOUT_SECONDS = 10;

  private static final String CHAIN_TOO_LONG =
      ("The mentions that \"same\" joins to these have over %d decisions. Revoke some and wait until"
              + " a snapshot holds that, or give the mentions one identifier instead.")
          .formatted(ChainSize.MAX_DECISIONS);

  private static final String ENTITY_TOO_LARGE =
      "The mentions that \"same\" joins to these have more values than a worker's heap can hold in one"
          + " entity. Add memory, and send it again.";

  private static final String ROOM_UNKNOWN =
      "Only the next snapshot will show whether this entity has room; send this again shortly."
          + " Nothing was stored.";

  private static final String NOT_SUGGESTED =
      "This is no longer suggested. Somebody may have decided on it; look at it again.";

  private static final String ANSWERED =
      "Somebody has decided on this meanwhile. Look at it again after the next snapshot.";

  private static final String ENTITIES_UNKNOWN =
      "This decision was revoked, and what its entities had in its epoch is no longer known. Look at"
          + " them again.";

  private static final String MADE_AGAIN =
      "A later request that makes this decision waits for a snapshot; send this again shortly."
          + " Nothing was stored.";

  /** What is read of the service. */
  public interface Snapshots {
    /** At least as new as any that was published before this call. */
    CompletableFuture<Manifest> latest();

    SnapshotReader reader(Manifest snapshot);

    CompletableFuture<Boolean> suggests(Manifest snapshot, SuggestionId suggestion);

    /** Whether this snapshot or a later one holds all of the ingest log. It blocks. */
    boolean isLogPublished(Manifest snapshot) throws IOException;
  }

  private record Request(
      Entry entry,
      SuggestionId answers,
      OptionalLong drawnTicket,
      CompletableFuture<?> ended,
      CompletableFuture<Optional<ProblemException>> objection) {}

  /** An entry of the log that no snapshot is known to hold. */
  private static final class Admitted {
    final Entry entry;
    final long batch;

    /** Whether it is in the ingest log by now, if it ever will be. */
    final BooleanSupplier hasEnded;

    /** From this epoch on, a snapshot lacks it only if it was never stored, or was erased. */
    long dueEpoch = Long.MAX_VALUE;

    boolean lookedUp;

    Admitted(Entry entry, long batch, BooleanSupplier hasEnded) {
      this.entry = entry;
      this.batch = batch;
      this.hasEnded = hasEnded;
    }
  }

  private final AdmissionLog log;
  private final Snapshots snapshots;
  private final LongSupplier chainBytes;
  private final LongSupplier nanos;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final BoundedThreadPool thread = new BoundedThreadPool("decision-admission", 1);
  private final List<Admitted> admitted = new ArrayList<>();
  private long end;

  /** Null if it has to be made anew from {@link #admitted}. */
  private WaitingDecisions waiting;

  public DecisionAdmission(
      AdmissionLog log, Snapshots snapshots, LongSupplier chainBytes, LongSupplier nanos) {
    this.chainBytes = chainBytes;
    this.log = log;
    this.snapshots = snapshots;
    this.nanos = nanos;
  }

  /**
   * Why the decision or revocation has to be refused, if it has. If not, it counts from now on.
   *
   * @param answers the suggestion that has to be open, or null
   * @param drawnTicket the one that the gateway has drawn, if the client has sent none
   * @param ended the caller completes it once the decision is stored or given up
   */
  public CompletableFuture<Optional<ProblemException>> admit(
      Entry entry, SuggestionId answers, OptionalLong drawnTicket, CompletableFuture<?> ended) {
    Request request = new Request(entry, answers, drawnTicket, ended, new CompletableFuture<>());
    var objection = request.objection.orTimeout(TIMEOUT_SECONDS, SECONDS);
    requests.add(request);
    thread.execute(this::admitBatch);
    return objection;
  }

  private void admitBatch() {
    List<Request> batch = new ArrayList<>();
    requests.drainTo(batch, AdmissionLog.MAX_BATCH);
    try {
      while (true) {
        batch.removeIf(request -> request.objection.isDone());
        if (batch.isEmpty()) {
          return;
        }
        tryToAdmit(batch);
      }
    } catch (IOException | RuntimeException e) {
      waiting = null;
      batch.forEach(request -> request.objection.completeExceptionally(e));
    }
  }

  /** Answers none of the requests if they have to be judged again. */
  private void tryToAdmit(List<Request> batch) throws IOException {
    Manifest snapshot = catchUp();
    Map<Decision, Absent> absent = waiting.lookUp(batch.stream().map(Request::entry).toList());
    LateRequestCheck lateness =
        new LateRequestCheck(
            batch.stream()
                .filter(request -> request.drawnTicket.isPresent())
                .map(request -> request.entry.decision())
                .collect(toSet()),
            snapshots.reader(snapshot).decisions(),
            admitted.stream().map(it -> it.entry));
    List<Request> accepted = new ArrayList<>();
    Map<Request, ProblemException> refused = new HashMap<>();
    for (Request request : batch) {
      Absent further = request.entry.revokes() ? null : absent.get(request.entry.decision());
      try {
        ProblemException reason =
            request.drawnTicket.isEmpty()
                ? null
                : lateness.objectionTo(request.entry, request.drawnTicket.getAsLong()).orElse(null);
        if (reason == null) {
          reason = reasonNotToBindAgain(request.entry, snapshot, accepted);
        }
        if (reason == null && further != null) {
          reason = reasonToRefuse(further, request.answers, snapshot);
        }
        if (reason != null) {
          refused.put(request, reason);
          continue;
        }
      } catch (RuntimeException e) {
        request.objection.completeExceptionally(
            e); // The others may not need the shard that failed.
        continue;
      }
      accepted.add(request);
      if (further != null) {
        waiting.add(further);
      }
    }
    if ((!refused.isEmpty() && forgetUnstored(snapshot)) || !append(accepted)) {
      waiting = null;
      return;
    }
    accepted.forEach(request -> request.objection.complete(Optional.empty()));
    refused.forEach(
        (request, reason) ->
            request.objection.complete(
                Optional.of(
                    reason
                        .header(ApiConstants.EPOCH_HEADER, Long.toString(snapshot.epoch()))
                        .member("epoch", snapshot.epoch()))));
  }

  /** Null if there is none. */
  private ProblemException reasonToRefuse(Absent further, SuggestionId answers, Manifest snapshot) {
    if (answers != null && !waiting.contains(further.decision())) {
      if (waiting.anyIsAbout(answers.entities())) {
        return conflict(ANSWERED);
      }
      if (!await(snapshots.suggests(snapshot, answers))) {
        return conflict(NOT_SUGGESTED);
      }
    }
    return switch (waiting.roomFor(further)) {
      case ENOUGH -> null;
      case TOO_MANY_DECISIONS -> conflict(CHAIN_TOO_LONG);
      case TOO_MANY_BYTES -> conflict(ENTITY_TOO_LARGE);
      case UNKNOWN -> ProblemException.overloaded(ROOM_UNKNOWN);
    };
  }

  /**
   * A decision on entities that is read after its revocation binds its mentions anew, and version
   * 0.2.0 logged too little of a first load for that. So the two events of a decision from a first
   * load may not wait together. Null if they would not.
   */
  private ProblemException reasonNotToBindAgain(
      Entry asked, Manifest snapshot, List<Request> accepted) {
    Decision decision = asked.decision();
    if (!decision.isOnEntities() || snapshot.knowsEntitiesOf(decision.epoch())) {
      return null;
    }
    Stream<Entry> opposed =
        Stream.concat(admitted.stream().map(it -> it.entry), accepted.stream().map(Request::entry))
            .filter(it -> it.decision().equals(decision) && it.revokes() != asked.revokes());
    if (asked.revokes()) {
      return opposed.anyMatch(made -> made.ticket() > asked.ticket())
          ? ProblemException.overloaded(MADE_AGAIN)
          : null;
    }
    return opposed.anyMatch(revoked -> revoked.ticket() < asked.ticket())
        ? conflict(ENTITIES_UNKNOWN)
        : null;
  }

  private static ProblemException conflict(String reason) {
    return new ProblemException(409, reason + " Nothing was stored.");
  }

  /** Brings {@link #waiting} up to date, and returns its snapshot. */
  private Manifest catchUp() throws IOException {
    AdmissionLog.Tail tail = log.read(end);
    long timeout = nanos.getAsLong() + STORE_TIMEOUT.toNanos();
    BooleanSupplier hasTimedOut = () -> nanos.getAsLong() - timeout >= 0;
    tail.batches()
        .forEach(
            (batch, entries) ->
                entries.forEach(entry -> admitted.add(new Admitted(entry, batch, hasTimedOut))));
    end = tail.end();
    List<Admitted> ended = ended();
    // Only now, so that it holds whatever was trimmed from the log.
    Manifest snapshot = await(snapshots.latest());
    ended.forEach(it -> it.dueEpoch = Math.min(it.dueEpoch, snapshot.epoch() + 2));
    if (waiting == null || waiting.epoch() != snapshot.epoch()) {
      waiting = new WaitingDecisions(snapshots.reader(snapshot), chainBytes.getAsLong());
      admitted.removeIf(it -> it.dueEpoch <= snapshot.epoch());
      admitted.forEach(it -> it.lookedUp = false);
    }
    Map<Decision, Absent> absent =
        waiting.lookUp(admitted.stream().filter(it -> !it.lookedUp).map(it -> it.entry).toList());
    for (Iterator<Admitted> entries = admitted.iterator(); entries.hasNext(); ) {
      Admitted one = entries.next();
      one.lookedUp = true;
      Absent found = absent.get(one.entry.decision());
      if (found == null || one.entry.revokes()) {
        // It may stand by an older ticket, and a later snapshot may show it revoked in between.
        continue;
      }
      if (found.lastMade() < one.entry.ticket()) {
        waiting.add(found);
      } else {
        // The snapshot shows that ticket, so the decision has been stored and then revoked.
        entries.remove();
      }
    }
    return snapshot;
  }

  private List<Admitted> ended() {
    return admitted.stream().filter(it -> it.hasEnded.getAsBoolean()).toList();
  }

  /** No epoch may come to show that a decision was never stored. Returns whether there was any. */
  private boolean forgetUnstored(Manifest snapshot) throws IOException {
    Set<Admitted> ended = Set.copyOf(ended());
    return !ended.isEmpty() && snapshots.isLogPublished(snapshot) && admitted.removeAll(ended);
  }

  private boolean append(List<Request> accepted) throws IOException {
    if (accepted.isEmpty()) {
      return true;
    }
    long needed = admitted.stream().mapToLong(it -> it.batch).min().orElse(end);
    if (!log.append(end, accepted.stream().map(Request::entry).toList(), needed)) {
      return false;
    }
    accepted.forEach(it -> admitted.add(new Admitted(it.entry, end, it.ended::isDone)));
    end++;
    return true;
  }

  @Override
  public void close() {
    thread.close();
  }
}
