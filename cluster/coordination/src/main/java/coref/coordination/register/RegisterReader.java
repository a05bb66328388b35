package coref.coordination.register;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import coref.config.NodeAddress;
import coref.coordination.register.RegisterValue.Version;
import coref.coordination.zookeeper.VoterEnsemble;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the registers. A <em>round</em> asks the voters for their versions, and ends as soon as a
 * majority of some value's own voters have named that value. Any later round hears one of those,
 * and registers only advance, so it finds no older value.
 *
 * <p>A busy gateway leaves its rounds to one of the {@link Relays}. The relay's round begins after
 * the call has arrived, so it proves as much as the gateway's own. Thread-safe.
 */
public final class RegisterReader {
  private static final long READ_MILLIS = 1_800;

  /** Enough for an election, without which the registers cannot load. */
  private static final long ANNOUNCE_MILLIS = 4_000;

  /** On busy cores a sound voter often takes half of this, and each further call takes its CPU. */
  private static final long HEDGE_MILLIS = 20;

  private static final long FIRST_RETRY_MILLIS = 5;
  private static final long MAX_RETRY_MILLIS = 200;

  /** A large value takes this long when all nodes fetch it. Asking more voters only adds load. */
  private static final long FETCH_MILLIS = 300;

  /** After so many failed rounds in a row the node is cut off, and keeps no request waiting. */
  private static final int CUT_OFF_ROUNDS = 3;

  private static final long CUT_OFF_MILLIS = 100;

  /** Rounds do not wait for a slow voter, so their questions to it would pile up. */
  private static final int MAX_UNANSWERED = 64;

  /**
   * A relay that has not answered so long after its interval is passed over, and the gateway asks
   * the voters.
   */
  private static final long RELAY_MILLIS = 20;

  /** One whose call has failed is passed over for this long. */
  private static final long FAILED_RELAY_MILLIS = 2_000;

  /** A voter that is behind names an older value in each round. */
  private static final int VALUES_CACHED = 8;

  interface RelayChoice {
    long MIN_INTERVAL_MILLIS = 5;

    /** In the order in which to try them. */
    List<NodeAddress> forNextRead();

    /** The least time between two rounds of a relay. */
    default long intervalMillis() {
      return MIN_INTERVAL_MILLIS;
    }
  }

  private final NodeAddress self;
  private final RegisterTransport transport;
  private final Supplier<VoterEnsemble> knownVoters;
  private final SharedCall<RegisterValue> reads = new SharedCall<>(this::readOnce);
  private final PacedRounds pacedRounds;
  private final Set<NodeAddress> lateRelays = new HashSet<>();

  /** The reads that wait for a relay, and for which the voters have not been asked. */
  private final Set<RelayedRead> leftToRelays = new LinkedHashSet<>();

  private final EvictingQueue<RegisterValue> fetched = EvictingQueue.create(VALUES_CACHED);
  private final Multiset<NodeAddress> unanswered = HashMultiset.create();
  private final Set<NodeAddress> fetchingFrom = new HashSet<>();
  private RegisterValue confirmed = RegisterValue.EMPTY;
  private volatile RegisterValue lastRead = RegisterValue.EMPTY;
  private volatile RelayChoice relays = List::of;
  private int failedRounds;
  private long readsBegun;
  private long lastReadNumber;
  private NodeAddress lastLateRelay;

  /** The majority that answered first in the last round. The next asks the others only if late. */
  private List<NodeAddress> quickest = List.of();

  /**
   * @param knownVoters the newest list that the node has heard of. No value with an older one is
   *     accepted, since it may come from a quorum of old disks
   */
  RegisterReader(
      NodeAddress self, RegisterTransport transport, Supplier<VoterEnsemble> knownVoters) {
    this.self = self;
    this.pacedRounds =
        new PacedRounds(transport, () -> new Round(false).start(), () -> relays.intervalMillis());
    this.transport = transport;
    this.knownVoters = knownVoters;
  }

  /**
   * A value at least as new as any that was read or announced, anywhere, before this call.
   * Concurrent calls share a round. Of two that overlap, the later to end may find the older value.
   */
  public CompletableFuture<RegisterValue> read() {
    return CompletableFuture.supplyAsync(this::nextRead, transport).thenCompose(read -> read);
  }

  /** From now on reads go to the first of these that answers in time. */
  void useRelays(RelayChoice relays) {
    this.relays = relays;
  }

  /** A {@link #read} for another gateway. It is never passed on to a further relay. */
  CompletableFuture<RegisterValue> readFor(NodeAddress gateway) {
    return completedFuture(gateway).thenComposeAsync(pacedRounds::next, transport);
  }

  /** Of the {@link #read}s that have succeeded, what the last to begin has found. */
  public RegisterValue lastRead() {
    return lastRead;
  }

  /** Makes every later read show all that ZooKeeper has committed before this call. */
  public CompletableFuture<RegisterValue> announce() {
    return CompletableFuture.supplyAsync(() -> new Round(true).start(), transport)
        .thenCompose(round -> round);
  }

  private CompletableFuture<RegisterValue> nextRead() {
    if (failedRounds < CUT_OFF_ROUNDS) {
      return reads.next();
    }
    CompletableFuture<RegisterValue> read = reads.next().copy();
    var unused = transport.schedule(CUT_OFF_MILLIS, () -> read.completeExceptionally(noMajority()));
    return read;
  }

  private CompletableFuture<RegisterValue> readOnce(Runnable letNextBegin) {
    long number = ++readsBegun;
    return chooseRelay()
        .map(relay -> readThrough(relay, letNextBegin))
        .orElseGet(() -> new Round(false).start())
        .thenApply(
            value -> {
              if (number > lastReadNumber) {
                lastReadNumber = number;
                lastRead = value;
              }
              return value;
            });
  }

  /**
   * A gateway stays with one of its first two relays until that one is late. So it mostly uses the
   * quicker machine, and the quickest of all gets at most twice its share of the calls.
   */
  private Optional<NodeAddress> chooseRelay() {
    return relays.forNextRead().stream()
        .filter(relay -> !lateRelays.contains(relay))
        .min(Comparator.comparing(relay -> relay.equals(lastLateRelay)));
  }

  /** If the next read waited for this one's answer, it would miss the relay's next round too. */
  private CompletableFuture<RegisterValue> readThrough(NodeAddress relay, Runnable letNextBegin) {
    Runnable cancel = transport.schedule(relays.intervalMillis() / 2, letNextBegin);
    return (relay.equals(self) ? pacedRounds.next(self) : new RelayedRead().start(relay))
        .whenComplete((value, failure) -> cancel.run());
  }

  /** Takes the relay's answer, or once that is late or of no use, whichever of two comes first. */
  private final class RelayedRead {
    private final CompletableFuture<RegisterValue> result = new CompletableFuture<>();

    CompletableFuture<RegisterValue> start(NodeAddress relay) {
      leftToRelays.add(this);
      Runnable cancelHedge =
          transport.schedule(
              relays.intervalMillis() + RELAY_MILLIS, () -> askVotersInPlaceOf(relay));
      var unused =
          transport
              .readAt(relay, confirmed)
              .whenComplete(
                  (value, failure) -> {
                    cancelHedge.run();
                    if (value != null && value.voters().version() >= knownVoters.get().version()) {
                      lateRelays.remove(relay);
                      accept(value);
                    } else {
                      askVotersInPlaceOf(relay);
                      var unusedTimer =
                          transport.schedule(FAILED_RELAY_MILLIS, () -> lateRelays.remove(relay));
                    }
                  });
      return result;
    }

    private void accept(RegisterValue value) {
      leftToRelays.remove(this);
      if (!result.isDone()) {
        confirmed = valueOf(value.version()).orElse(value);
        failedRounds = 0;
        result.complete(confirmed);
      }
    }

    /** The round begins after all reads that are under way, so it serves them all. */
    private void askVotersInPlaceOf(NodeAddress relay) {
      if (leftToRelays.contains(this)) {
        List<RelayedRead> served = List.copyOf(leftToRelays);
        leftToRelays.clear();
        lateRelays.add(relay);
        lastLateRelay = relay;
        var unused =
            new Round(false)
                .start()
                .whenComplete(
                    (value, failure) ->
                        served.forEach(read -> SharedCall.complete(read.result, value, failure)));
      }
    }
  }

  private static IOException noMajority() {
    return new IOException("No majority of ZooKeeper's voters confirms the newest epoch");
  }

  private Optional<RegisterValue> valueOf(Version version) {
    return confirmed.version().equals(version)
        ? Optional.of(confirmed)
        : fetched.stream().filter(value -> value.version().equals(version)).findAny();
  }

  /** Counts only the answers to its own questions. */
  private final class Round {
    private final boolean reload;
    private final CompletableFuture<RegisterValue> result = new CompletableFuture<>();
    private final Set<NodeAddress> voters = new LinkedHashSet<>();
    private final Set<NodeAddress> awaited = new HashSet<>();
    private final Map<NodeAddress, Version> lastAnswers = new LinkedHashMap<>();
    private final SetMultimap<Version, NodeAddress> holders = HashMultimap.create();

    /** Each is fetched from one voter, and once that is late, from one more at each retry. */
    private final Set<Version> fetching = new HashSet<>();

    /** For so long only the quickest are asked. */
    private final long hedgeMillis;

    private long oldestVoters;
    private Runnable cancelRetry;

    Round(boolean reload) {
      this.reload = reload;
      hedgeMillis = reload || quickest.isEmpty() ? 0 : HEDGE_MILLIS;
    }

    CompletableFuture<RegisterValue> start() {
      voters.addAll(confirmed.voters().voters());
      askAll(0);
      return result;
    }

    private void askAll(long waitedMillis) {
      long left = (reload ? ANNOUNCE_MILLIS : READ_MILLIS) - waitedMillis;
      if (left <= 0) {
        failedRounds += reload ? 0 : 1;
        result.completeExceptionally(noMajority());
        return;
      }
      boolean asksFew = waitedMillis < hedgeMillis;
      long retryMillis = Math.max(waitedMillis - hedgeMillis, FIRST_RETRY_MILLIS);
      long pause = Math.min(left, asksFew ? hedgeMillis : Math.min(retryMillis, MAX_RETRY_MILLIS));
      cancelRetry = transport.schedule(pause, () -> askAll(waitedMillis + pause));
      VoterEnsemble known = knownVoters.get();
      oldestVoters = known.version();
      voters.addAll(known.voters());
      if (waitedMillis >= FETCH_MILLIS || fetchingFrom.isEmpty()) {
        fetching.clear();
      }
      (asksFew ? quickest : List.copyOf(voters)).forEach(this::ask);
    }

    private void ask(NodeAddress voter) {
      if (unanswered.count(voter) >= MAX_UNANSWERED || !awaited.add(voter)) {
        return;
      }
      unanswered.add(voter);
      var unused =
          transport
              .ask(voter, reload && !lastAnswers.containsKey(voter), aheadOf(voter))
              .whenComplete(
                  (version, failure) -> {
                    unanswered.remove(voter);
                    awaited.remove(voter);
                    if (version != null && !result.isDone()) {
                      heard(voter, version);
                    }
                  });
    }

    private List<NodeAddress> aheadOf(NodeAddress voter) {
      Version own = lastAnswers.get(voter);
      return own == null
          ? List.of()
          : lastAnswers.keySet().stream()
              .filter(other -> lastAnswers.get(other).zxid() > own.zxid())
              .toList();
    }

    private void heard(NodeAddress voter, Version version) {
      lastAnswers.put(voter, version);
      holders.put(version, voter);
      valueOf(version).ifPresentOrElse(this::confirmIfHeld, () -> fetch(voter, version));
    }

    private void fetch(NodeAddress voter, Version version) {
      if (fetchingFrom.contains(voter) || !fetching.add(version)) {
        return;
      }
      fetchingFrom.add(voter);
      var unused =
          transport
              .fetch(voter, confirmed)
              .whenComplete(
                  (held, failure) -> {
                    fetchingFrom.remove(voter);
                    if (held != null) {
                      if (valueOf(held.value().version()).isEmpty()) {
                        fetched.add(held.value());
                      }
                      confirmIfHeld(held.value());
                    }
                  });
    }

    private void confirmIfHeld(RegisterValue value) {
      VoterEnsemble own = value.voters();
      if (result.isDone() || own.version() < oldestVoters) {
        return;
      }
      Set<NodeAddress> holding = holders.get(value.version());
      if (own.byId().values().stream().filter(holding::contains).count() >= own.quorum()) {
        confirmed = value;
        quickest = own.byId().values().stream().filter(holding::contains).toList();
        failedRounds = 0;
        cancelRetry.run();
        result.complete(value);
      } else {
        own.byId().values().stream().filter(voters::add).toList().forEach(this::ask);
      }
    }
  }
}
