package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.base.Suppliers;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.AttemptState;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Heartbeat;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.StageHistory;
import coref.workers.protocol.View;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's part in one view of an attempt: it runs its shards, receives and relays mail, and
 * passes orders on if it is the first of its row. Called on the event loop only.
 */
final class Participant {
  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);

  /** The attempt in which its shards were opened, which may be an earlier distributor's. */
  final long origin;

  final IdleCores idle;

  private final Peers peers;
  private final Map<Integer, ResidentShard> shards;
  private final Scheduler loop;
  private final Machine machine;
  private final RowMail rowMail;
  private final RowLeader rowLeader;

  /** By stage, since a replay sends the mail of several at once. */
  private final Map<Integer, Relay> relays = new HashMap<>();

  private final Set<Outbox> resends = ConcurrentHashMap.newKeySet();
  private volatile boolean superseded;
  private volatile long renewedAt;
  private AttemptState state;
  private Outbox outbox;
  private long cpuAtStart;
  private long stageBegan;

  /** Whether the stage stores files, so that its time is that of other nodes' disks. */
  private boolean waitsForOthers;

  private CompletableFuture<Outcome> tasks = completedFuture(new Outcome());

  Participant(
      Peers peers,
      AttemptState state,
      long origin,
      IdleCores idle,
      Map<Integer, ResidentShard> shards,
      Scheduler loop,
      Machine machine) {
    this.state = state;
    this.origin = origin;
    this.idle = idle;
    this.peers = peers;
    this.shards = shards;
    this.loop = loop;
    this.machine = machine;
    rowMail = new RowMail(peers);
    rowLeader = new RowLeader(peers, loop, rowMail);
    renewedAt = loop.nanoTime();
  }

  View.Id id() {
    return peers.view().id;
  }

  AttemptState state() {
    return state;
  }

  /**
   * Has the shards drop what the view's history disowns, and says how far each has come. The mail
   * thread does it, after any mail of the last view that still waits there.
   */
  CompletableFuture<Outcome> rewindShards() {
    StageHistory history = state.history();
    Supplier<Outcome> rewind =
        () -> {
          Outcome outcome = new Outcome();
          shards.forEach((index, shard) -> outcome.reached.put(index, shard.rewindTo(history)));
          outcome.reached.values().removeIf(stage -> stage == 0);
          return outcome;
        };
    return supplyAsync(rewind, machine.mailThread()).exceptionally(this::failed);
  }

  int furthestStage() {
    return shards.values().stream().mapToInt(ResidentShard::furthestStage).max().orElse(0);
  }

  void renewLease() {
    renewedAt = loop.nanoTime();
  }

  boolean hasExpired() {
    return loop.since(renewedAt).compareTo(Heartbeat.LEASE) > 0;
  }

  /**
   * @param in the payload, after the view's id
   */
  CompletableFuture<Outcome> answer(RpcMethod method, ByteReader in, byte[] payload) {
    return switch (method) {
      case ROW_RUN -> rowLeader.passOn(RpcMethod.RUN, in);
      case ROW_RESEND -> rowLeader.passOn(RpcMethod.RESEND, in);
      case ROW_PROGRESS -> rowLeader.stragglers(in.count() == 1);
      case RESEND -> resend(RunOrder.read(in));
      case RUN -> receiveAndRun(RunOrder.read(in), in);
      case MAIL, RELAY, ROW_MAIL -> receive(method, in, payload);
      case FLUSH -> {
        Relay relay = relays.remove(in.count());
        yield relay == null ? completedFuture(new Outcome()) : relay.flush();
      }
      case PROGRESS -> {
        Outcome soFar = new Outcome();
        soFar.lastNodeCpuNanos = machine.processCpuNanos() - cpuAtStart;
        soFar.lastNodeNanos = waitsForOthers ? 0 : loop.nanoTime() - stageBegan;
        soFar.nodesRun = tasks.isDone() ? 1 : 0;
        yield completedFuture(soFar);
      }
      case ROW_END -> {
        peers.ownRow().forEach(node -> peers.call(node, RpcMethod.END, payload));
        yield completedFuture(new Outcome());
      }
      default -> throw new IllegalArgumentException("a worker does not answer " + method);
    };
  }

  /** Answers for the shards that are past the stage. It may overlap with any other order. */
  private CompletableFuture<Outcome> resend(RunOrder order) {
    Outbox out = new Outbox(peers, order, delivery(order.number()), machine.mailThread());
    resends.add(out);
    Supplier<Outcome> fromMemory =
        () -> {
          Outcome sum = new Outcome();
          shards.values().stream()
              .filter(shard -> !superseded && !order.isFor(shard.index))
              .forEach(shard -> sum.add(shard.resend(order, out::send)));
          out.close();
          return sum;
        };
    OutcomeCollector all = new OutcomeCollector();
    all.expect(out.delivered().whenComplete((sent, never) -> resends.remove(out)));
    all.expect(supplyAsync(fromMemory, machine.mailThread()).exceptionally(this::failed));
    return all.close();
  }

  /**
   * Light mail of the stage before may follow the order. A later view may have dropped it again.
   */
  private CompletableFuture<Outcome> receiveAndRun(RunOrder order, ByteReader in) {
    if (!in.hasMore()) {
      return run(order);
    }
    return deliver(order.number() - 1, Mail.open(in.bytes()))
        .thenComposeAsync(
            mail -> {
              Outcome ready = superseded ? Outcome.of(ended()) : mail;
              return ready.failed() ? completedFuture(ready) : run(order);
            },
            loop);
  }

  /** Completes once every shard has run the stage and its mail has left. */
  private CompletableFuture<Outcome> run(RunOrder order) {
    int number = order.number();
    state = state.after(order);
    shards.values().forEach(shard -> shard.onOrder(number, order.fingerprint()));
    boolean needsMail = order.stage().needsMail();
    boolean waits = order.stage().isLight() || order.stage().waitsForStorage();
    List<ResidentShard> busy =
        shards.values().stream()
            .filter(shard -> order.isFor(shard.index) && (!needsMail || shard.mayHaveMail(number)))
            .toList();
    long began = loop.nanoTime();
    StageLog log = new StageLog(loop);
    Supplier<Stage> stage = Suppliers.memoize(order.stage()::decode);
    Outbox out = new Outbox(peers, order, delivery(number), machine.mailThread());
    outbox = out;
    cpuAtStart = machine.processCpuNanos();
    stageBegan = began;
    waitsForOthers = order.stage().waitsForStorage();
    LongAdder cpu = new LongAdder();
    TaskQueue queue = new TaskQueue(busy, machine, shard -> run(shard, order, stage, out, cpu));
    tasks = queue.run();
    idle.pauseFor(tasks);
    CompletableFuture<Outcome> ran = tasks;
    if (waits) {
      machine.mailThread().execute(() -> queue.overlap(number));
      ran = ran.thenApply(own -> countingOverlapsOnce(own, began));
    }
    OutcomeCollector all = new OutcomeCollector();
    all.expect(out.delivered());
    all.expect(
        ran.thenApply(
            own -> {
              log.onTasksDone();
              return finish(own, out, cpu.sum());
            }));
    return all.close()
        .thenApply(
            own -> {
              log.onMailDelivered(id().attempt(), number, stage, own);
              if (!own.failed()) {
                writeEarlySegments(number);
              }
              return own;
            });
  }

  /** Uses the wait at this stage's barrier. A shard that is begun by the next order is finished. */
  private void writeEarlySegments(int stage) {
    List<ResidentShard> due =
        shards.values().stream().filter(ResidentShard::hasEarlySegmentsDue).toList();
    Runnable write =
        () ->
            due.stream()
                .takeWhile(shard -> shard.furthestStage() == stage)
                .forEach(ResidentShard::writeEarlySegments);
    for (int core = 0; core < Math.min(machine.coreCount(), due.size()); core++) {
      machine.spareThreads().execute(write);
    }
  }

  /**
   * @param cpu is given what the task has used
   */
  private Outcome run(
      ResidentShard shard, RunOrder order, Supplier<Stage> stage, Outbox out, LongAdder cpu) {
    if (superseded || hasExpired()) {
      return Outcome.of(ended());
    }
    long began = loop.nanoTime();
    long cpuBefore = machine.threadCpuNanos();
    Outcome outcome = new Outcome();
    try {
      outcome.add(shard.run(order, stage.get(), out::send));
    } catch (RuntimeException | Error e) {
      return failed(e);
    }
    outcome.exchangeNanos = Math.max(0, loop.nanoTime() - began - outcome.taskNanos);
    long cpuNanos = machine.threadCpuNanos() - cpuBefore;
    cpu.add(cpuNanos);
    outcome.times.add(shard.index, outcome.taskNanos + outcome.exchangeNanos, cpuNanos);
    return outcome;
  }

  private Outcome countingOverlapsOnce(Outcome own, long began) {
    own.taskNanos = Math.min(own.taskNanos, machine.coreCount() * (loop.nanoTime() - began));
    return own;
  }

  private Outcome failed(Throwable thrown) {
    if (superseded || hasExpired()) {
      return Outcome.of(ended());
    }
    LOG.warn("A task failed", thrown);
    return Outcome.of(Failure.thrownOn(peers.self(), thrown));
  }

  private Failure ended() {
    return Failure.of(Failure.Kind.REFUSED, peers.self(), peers.self(), "it has left this view");
  }

  private Outcome finish(Outcome own, Outbox out, long cpuNanos) {
    if (!own.failed()) {
      own.lastNode = peers.self();
      own.lastNodeCpuNanos = cpuNanos;
      own.lastNodeNanos = own.taskNanos;
      own.nodeNanos = own.taskNanos;
      own.nodesRun = 1;
      out.close();
    }
    return own;
  }

  /** Mail is acknowledged only once it is in its inbox, which holds the sender back. */
  private CompletableFuture<Outcome> receive(RpcMethod method, ByteReader in, byte[] payload) {
    int stage = in.count();
    if (in.fixed32() != Mail.checksum(payload, in.position())) {
      return CompletableFuture.failedFuture(new IOException("mail has the wrong checksum"));
    }
    if (method == RpcMethod.RELAY) {
      return relays.computeIfAbsent(stage, any -> new Relay(peers, stage)).add(in);
    }
    return method == RpcMethod.MAIL ? deliver(stage, in) : rowMail.passOn(stage, List.of(in));
  }

  private CompletableFuture<Outcome> deliver(int stage, ByteReader parcels) {
    Supplier<Outcome> deliver =
        () -> {
          Mail.forEachParcel(parcels, parcel -> parcel.forEachPacket(delivery(stage)));
          return new Outcome();
        };
    return supplyAsync(deliver, machine.mailThread()).exceptionally(this::failed);
  }

  private Mail.Visitor delivery(int stage) {
    return (to, bytes, from, length) -> shards.get(to).receive(stage + 1, bytes, from, length);
  }

  /**
   * Hands the shards to the next view. A task that has begun goes on, and that finds its result.
   */
  Map<Integer, ResidentShard> supersede() {
    superseded = true;
    if (outbox != null) {
      outbox.abandon(ended());
    }
    resends.forEach(out -> out.abandon(ended()));
    return new TreeMap<>(shards);
  }

  void end() {
    idle.end();
    for (ResidentShard shard : supersede().values()) {
      machine.mailThread().execute(shard::close);
    }
  }
}
