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
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's part in one view of an attempt: it runs its shards, receives and relays mail, and
 * passes orders on if it is the first of its row. Called on the event loop only.
 */
final class Participant {
  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);
  private static final int MAX_LENT_PER_OWN = 3;

  /** The attempt in which its shards were opened, which may be an earlier distributor's. */
  final long origin;

  final IdleCores idle;

  private final Peers peers;
  private final Map<Integer, ResidentShard> shards;
  private final Scheduler loop;
  private final Machine machine;
  private final Borrower.ShardOpener opener;
  private final RowMail rowMail;
  private final RowLeader rowLeader;

  /** By stage, since a replay sends the mail of several at once. */
  private final Map<Integer, Relay> relays = new HashMap<>();

  private final Set<Outbox> resends = ConcurrentHashMap.newKeySet();
  private volatile boolean superseded;
  private volatile long renewedAt;
  private AttemptState state;
  private Outbox outbox;
  private Lender lender;
  private Borrower borrower;
  private LoanTransfers transfers;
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
      Machine machine,
      Borrower.ShardOpener opener) {
    this.state = state;
    this.origin = origin;
    this.idle = idle;
    this.opener = opener;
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
      case FORECAST -> {
        if (lender != null) {
          lender.onForecast(in.count(), in.count(), in.varint());
        }
        yield completedFuture(new Outcome());
      }
      case BORROW ->
          lender == null
              ? completedFuture(new Outcome())
              : lend(lender, transfers, Lender.Request.read(in));
      case LOAN -> transfers.receive(in, payload, borrower::onArrival);
      case RETURN -> transfers.receive(in, payload, lender::takeBack);
      case FLUSH -> {
        Relay relay = relays.remove(in.count());
        yield relay == null ? completedFuture(new Outcome()) : relay.flush();
      }
      case PROGRESS -> {
        Outcome soFar = new Outcome();
        soFar.lastNodeCpuNanos = cpuSoFar();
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

  /**
   * With the tasks that it has lent, or a node would be dropped that its borrowers are rescuing. It
   * still has to send those and their mail, so they count only as far as it gets some CPU itself.
   */
  private long cpuSoFar() {
    long own = machine.processCpuNanos() - cpuAtStart;
    return own + (lender == null ? 0 : Math.min(lender.lentCpuNanos(), MAX_LENT_PER_OWN * own));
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
              .forEach(shard -> sum.add(shard.resend(order, mail -> out.send(shard.index, mail))));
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
    Map<Integer, Long> cpu = new ConcurrentHashMap<>();
    stopBorrowing();
    transfers = new LoanTransfers(peers, number, machine.mailThread());
    Borrower next = new Borrower(peers, loop, machine, opener, transfers, order, stage);
    borrower = next;
    lender =
        new Lender(
            peers.view(),
            order,
            loop,
            machine,
            shard -> {
              Outcome task = run(shard, order, stage, out, cpu);
              if (!waits) {
                next.forecast(task.taskNanos, busy.size());
              }
              return task;
            });
    tasks = lender.run(busy);
    idle.pauseFor(tasks);
    CompletableFuture<Outcome> ran = tasks;
    if (waits) {
      Lender current = lender;
      machine.mailThread().execute(() -> current.overlap(busy));
      ran = ran.thenApply(own -> countingOverlapsOnce(own, began));
    }
    // A light task waits for the disk, and a borrower would have even less of its shard in memory.
    // One that stores files takes as many bytes to lend as to store.
    if (order.ahead().isEmpty() && !waits) {
      var unused =
          ran.thenAccept(
              own -> next.start(own, busy.stream().mapToLong(it -> it.cpuNanos(number)).sum()));
    }
    OutcomeCollector all = new OutcomeCollector();
    all.expect(out.delivered());
    all.expect(
        ran.thenApply(
            own -> {
              log.onTasksDone();
              return finish(own, out, cpu.values().stream().mapToLong(Long::longValue).sum());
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
   * @param cpu is given what the task has used, by its shard
   */
  private Outcome run(
      ResidentShard shard,
      RunOrder order,
      Supplier<Stage> stage,
      Outbox out,
      Map<Integer, Long> cpu) {
    if (superseded || hasExpired()) {
      return Outcome.of(ended());
    }
    long began = loop.nanoTime();
    long cpuBefore = machine.threadCpuNanos();
    Outcome outcome = new Outcome();
    try {
      outcome.add(shard.run(order, stage.get(), mail -> out.send(shard.index, mail)));
    } catch (RuntimeException | Error e) {
      return failed(e);
    }
    if (outcome.times.hasLent()) {
      // Or else this node would seem to have been starved for that time.
      cpu.put(shard.index, outcome.taskNanos);
      shard.noteCpu(order.number(), outcome.taskNanos);
      return outcome;
    }
    outcome.exchangeNanos = Math.max(0, loop.nanoTime() - began - outcome.taskNanos);
    long cpuNanos = machine.threadCpuNanos() - cpuBefore;
    cpu.merge(shard.index, cpuNanos, Math::max);
    shard.noteCpu(order.number(), cpuNanos);
    outcome.times.add(shard.index, outcome.taskNanos + outcome.exchangeNanos, cpuNanos);
    return outcome;
  }

  private Outcome countingOverlapsOnce(Outcome own, long began) {
    own.taskNanos = Math.min(own.taskNanos, machine.coreCount() * (loop.nanoTime() - began));
    return own;
  }

  /** Answers once the borrower has the task, if there is one for it. */
  private CompletableFuture<Outcome> lend(Lender from, LoanTransfers by, Lender.Request request) {
    Outcome answer = new Outcome();
    return supplyAsync(() -> from.lend(request), machine.mailThread())
        .thenCompose(
            task -> {
              answer.mayLendLater = from.mayLendLater(request);
              if (task.isEmpty()) {
                return completedFuture(answer);
              }
              int shard = task.get().shard();
              return by.send(request.borrower(), RpcMethod.LOAN, task.get())
                  .thenApply(
                      arrived -> {
                        if (arrived) {
                          answer.lentShard = shard;
                        } else {
                          from.recall(shard);
                        }
                        return answer;
                      });
            });
  }

  private void stopBorrowing() {
    if (borrower != null) {
      borrower.stop();
    }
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
    stopBorrowing();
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
