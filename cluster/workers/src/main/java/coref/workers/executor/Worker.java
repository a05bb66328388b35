package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import coref.dataflow.Precomputations;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer;
import coref.rpc.Scheduler;
import coref.store.snapshot.Segment;
import coref.store.worker.ShardTask;
import coref.workers.protocol.AttemptState;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Failure.Kind;
import coref.workers.protocol.Heartbeat;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * A node's end of the protocol. It only answers calls, and outlives distributors. Every wait is an
 * open call, so whoever waits for a dead or silent node hears of it from the {@link Transport}, and
 * names that node in its own answer.
 *
 * <p>This class decides which orders are obeyed, and when an attempt's data is dropped. A {@link
 * Participant} carries the orders out. Used on the event loop only.
 */
public final class Worker implements RpcServer.RpcHandler {
  /**
   * How long orders of an earlier term are refused after the last word of a later one. The fence
   * only saves work, since the epoch pointer is what stops a deposed distributor. It expires
   * because terms start again if ZooKeeper is restored.
   */
  private static final Duration FENCE = Duration.ofSeconds(30);

  private static final Duration LEASE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Enough for a task that is filling the heap to do so. */
  private static final Duration ENDED_TASKS_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration ENDED_TASKS_POLL_INTERVAL = Duration.ofMillis(10);

  /** Inboxes and writes may take a quarter of the heap. */
  private static final int LIVE_DIVISOR = 4;

  /** Sent mail is seldom read twice. A day's fits in this share, compressed; a load's spills. */
  private static final int SENT_DIVISOR = 16;

  private final PeerAddress address;
  private final String version;
  private final Scheduler loop;
  private final Transport transport;
  private final Machine machine;
  private final GridConnections connections;
  private final SpillBuffer.Budget liveBudget;
  private final SpillBuffer.Budget sentBudget;
  private final Map<Long, Participant> attempts = new TreeMap<>();

  /** The {@link Participant#origin} of each task that is running. The tasks' threads change it. */
  private final Multiset<Long> running = ConcurrentHashMultiset.create();

  private long term;
  private long termHeardAt;
  private int slownessPercent = 100;

  /**
   * @param version of coref. A view of any other is refused
   */
  public Worker(
      PeerAddress address, String version, Scheduler loop, Transport network, Machine machine) {
    this.address = address;
    this.version = version;
    this.loop = loop;
    this.machine = machine;
    transport = new LoopbackTransport(address, this, loop, network);
    connections = new GridConnections(loop, network);
    liveBudget = budget(LIVE_DIVISOR);
    sentBudget = budget(SENT_DIVISOR);
    loop.repeat(LEASE_CHECK_INTERVAL, () -> end(Participant::hasExpired));
  }

  private SpillBuffer.Budget budget(int divisor) {
    AtomicLong bytes = new AtomicLong(machine.heapBytes() / divisor);
    return new SpillBuffer.Budget(bytes, machine.spillFolder());
  }

  /** What its attempts hold in the heap, apart from running tasks and partly filled batches. */
  public long bufferedBytes() {
    long granted = machine.heapBytes() / LIVE_DIVISOR + machine.heapBytes() / SENT_DIVISOR;
    return granted - liveBudget.left().get() - sentBudget.left().get();
  }

  @Override
  public CompletableFuture<byte[]> answer(RpcMethod method, byte[] payload) {
    return switch (method) {
      case HEARTBEAT -> completedFuture(renew(Heartbeat.of(payload)).toBytes());
      case NOTE_SLOWNESS -> {
        slownessPercent = new ByteReader(payload).count();
        yield completedFuture(new byte[0]);
      }
      case RECALL -> completedFuture(newest().map(it -> it.state().toBytes()).orElse(new byte[0]));
      case VIEW, ROW_VIEW -> answerView(method, payload).thenApply(Outcome::toBytes);
      default -> answerInView(method, payload).thenApply(Outcome::toBytes);
    };
  }

  private Heartbeat.Reply renew(Heartbeat heartbeat) {
    if (accept(heartbeat.term())) {
      end(attempt -> heartbeat.hasEnded(attempt.id()));
      heartbeat.open().stream()
          .filter(attempts::containsKey)
          .forEach(open -> attempts.get(open).renewLease());
    }
    return new Heartbeat.Reply(
        version,
        term,
        attempts.isEmpty() ? 0 : machine.progress(),
        machine.asksToBeSpared(),
        machine.coreCount(),
        attempts.values().stream().mapToInt(Participant::furthestStage).max().orElse(-1),
        machine.stealPercent(),
        slownessPercent,
        machine.budget());
  }

  private Optional<Participant> newest() {
    return attempts.values().stream()
        .filter(attempt -> attempt.state().outlivesDistributor() && !attempt.hasExpired())
        .max(Comparator.comparing(Participant::state, AttemptState.OLDEST_FIRST));
  }

  /**
   * Whether to obey a distributor of this term. If it is a new one, the old one's work ends, but
   * for an attempt that the new one may continue.
   */
  private boolean accept(long offered) {
    if (offered < term && loop.since(termHeardAt).compareTo(FENCE) < 0) {
      return false;
    }
    if (offered != term) {
      end(attempt -> offered < term || !attempt.state().outlivesDistributor());
    }
    term = offered;
    termHeardAt = loop.nanoTime();
    return true;
  }

  private void end(Predicate<Participant> which) {
    for (Participant attempt : attempts.values().stream().filter(which).toList()) {
      attempts.remove(attempt.id().attempt());
      attempt.end();
    }
  }

  private CompletableFuture<Outcome> answerInView(RpcMethod method, byte[] payload) {
    ByteReader in = new ByteReader(payload);
    View.Id id = View.Id.read(in);
    if (!accept(id.term())) {
      return deposed();
    }
    Participant attempt = attempts.get(id.attempt());
    if (attempt == null || !attempt.id().equals(id) || attempt.hasExpired()) {
      return refuse(Kind.REFUSED, "it is not in this view, so it may have been restarted");
    }
    if (method == RpcMethod.END) {
      end(attempt::equals);
      return completedFuture(new Outcome());
    }
    return attempt.answer(method, in, payload);
  }

  /**
   * The distributor's version, the attempt, and then the segments of the shards that have moved.
   */
  private CompletableFuture<Outcome> answerView(RpcMethod method, byte[] payload) {
    ByteReader in = new ByteReader(payload);
    String offered = in.string();
    if (!offered.equals(version)) {
      return refuse(Kind.REFUSED, "it runs coref " + version + ", and not " + offered);
    }
    byte[] encoded = in.bytes();
    AttemptState state = AttemptState.of(encoded);
    View view = state.view();
    if (!accept(view.id.term())) {
      return deposed();
    }
    Peers peers = new Peers(view, view.nodes.indexOf(address), transport);
    boolean continues = newest().filter(held -> state.continues(held.state())).isPresent();
    CompletableFuture<Void> connected = connections.connect(peers, continues);
    return method == RpcMethod.VIEW
        ? adopt(peers, state, in)
            .thenCombine(
                CompletableFuture.allOf(connected, endedTasksStopped(loop.nanoTime())),
                (outcome, done) -> outcome)
        : connected.thenCompose(done -> passToRow(peers, encoded, in));
  }

  /**
   * An interrupted task may run on, and exhaust the heap. The next attempt waits for it, since its
   * own mentions would be blamed for that.
   */
  private CompletableFuture<Void> endedTasksStopped(long since) {
    if (attempts.values().stream().map(attempt -> attempt.origin).toList().containsAll(running)
        || loop.since(since).compareTo(ENDED_TASKS_TIMEOUT) > 0) {
      return completedFuture(null);
    }
    return completedFuture(since)
        .thenComposeAsync(
            this::endedTasksStopped, task -> loop.schedule(ENDED_TASKS_POLL_INTERVAL, task));
  }

  private CompletableFuture<Outcome> passToRow(Peers peers, byte[] view, ByteReader segments) {
    Map<Integer, ByteWriter> orders = new TreeMap<>();
    peers.ownRow().forEach(node -> orders.put(node, new ByteWriter().string(version).bytes(view)));
    while (segments.hasMore()) {
      int shard = segments.count();
      orders.get(peers.view().runner(shard)).varint(shard).bytes(segments.bytes());
    }
    OutcomeCollector all = new OutcomeCollector();
    orders.forEach((node, order) -> all.expect(peers.call(node, RpcMethod.VIEW, order.toBytes())));
    return all.close();
  }

  private CompletableFuture<Outcome> adopt(Peers peers, AttemptState state, ByteReader segments) {
    View view = peers.view();
    end(Participant::hasExpired);
    Participant before = attempts.get(view.id.attempt());
    if (before != null
        && before.id().term() == term
        && before.id().version() >= view.id.version()) {
      return refuse(Kind.REFUSED, "it knows a later view");
    }
    if (before == null) {
      before = newest().filter(attempt -> state.continues(attempt.state())).orElse(null);
    }
    long origin = before == null ? view.id.attempt() : before.origin;
    IdleCores idle = before == null ? idleCores() : before.idle;
    Map<Integer, ResidentShard> held = before == null ? new TreeMap<>() : before.supersede();
    attempts.values().remove(before);
    end(attempt -> attempt.id().term() != term);
    Map<Integer, ResidentShard> shards =
        takeShards(state, peers.self(), held, segments, origin, idle);
    held.values().forEach(shard -> machine.mailThread().execute(shard::close));
    Participant attempt = new Participant(peers, state, origin, idle, shards, loop, machine);
    attempts.put(view.id.attempt(), attempt);
    machine.setModelSource(view.parentInRow(peers.self()));
    if (!view.shardsOf(peers.self()).allMatch(shards::containsKey)) {
      end(attempt::equals);
      return refuse(Kind.REFUSED, "it has lost its shards, so it may have been restarted");
    }
    return before == null ? completedFuture(new Outcome()) : attempt.rewindShards();
  }

  /** Their cache takes only what leaves half of the budget to inboxes and writes. */
  private IdleCores idleCores() {
    long half = machine.heapBytes() / LIVE_DIVISOR / 2;
    return new IdleCores(machine, new Precomputations(liveBudget.left(), half));
  }

  /** This node's shards in a view. Those that it can go on with are taken out of the held ones. */
  private Map<Integer, ResidentShard> takeShards(
      AttemptState state,
      int self,
      Map<Integer, ResidentShard> held,
      ByteReader segments,
      long origin,
      IdleCores idle) {
    Map<Integer, ResidentShard> shards = new TreeMap<>();
    while (segments.hasMore()) {
      int shard = segments.count();
      byte[] files = segments.bytes();
      boolean known = held.containsKey(shard) && held.get(shard).isBasedOn(files);
      shards.put(
          shard, known ? held.remove(shard) : open(state.view(), origin, idle, shard, files));
    }
    for (int shard : state.view().shardsOf(self).toArray()) {
      if (!shards.containsKey(shard) && held.containsKey(shard)) {
        shards.put(shard, held.remove(shard));
        if (state.mailedStage() > 0) {
          int stage = state.mailedStage();
          shards.get(shard).onOrder(stage, state.history().fingerprint(stage));
        }
      }
    }
    return shards;
  }

  private ResidentShard open(View view, long origin, IdleCores idle, int shard, byte[] segments) {
    List<Segment> base = Segment.read(new ByteReader(segments));
    Sharding sharding = view.sharding();
    ResidentShard.Rows rows =
        (stage, earlier, mail) -> {
          running.add(origin);
          try {
            ShardTask task = new ShardTask(stage, sharding, shard, base);
            return idle.cache.host(() -> machine.run(task, earlier, mail));
          } finally {
            running.remove(origin);
          }
        };
    ParcelPacker packer = new ParcelPacker(view, view.nodes.indexOf(address));
    return new ResidentShard(shard, segments, rows, packer, liveBudget, sentBudget);
  }

  private CompletableFuture<Outcome> deposed() {
    return refuse(Kind.DEPOSED, "it obeys the distributor of term " + term);
  }

  private static CompletableFuture<Outcome> refuse(Kind kind, String reason) {
    return completedFuture(Outcome.of(Failure.ofCallee(kind, reason)));
  }
}
