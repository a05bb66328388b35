package coref.workers.executor;

import coref.dataflow.Packet;
import coref.dataflow.Stage;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteWriter;
import coref.store.worker.EarlySegments;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.Parcel;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.StageHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One shard during one attempt: its writes, the mail that waits for it, and all the mail that it
 * has sent. The last is what lets a lost shard be run again without any other being run again.
 *
 * <p>It remembers each stage's result under the stage's fingerprint. So it can be taken into any
 * view of any distributor, and {@linkplain #rewindTo keeps} what that one's history agrees with.
 */
final class ResidentShard {
  /** Runs a stage on the shard's rows. */
  interface Rows {
    ShardTask.Result run(Stage stage, List<StageWrites> earlier, List<Packet> received);
  }

  private record Inbox(SpillBuffer chunks, ByteWriter last) {}

  /** A stage that has been run, with the places of its writes and its mail in their buffers. */
  private record Done(Outcome outcome, int endWrite, int firstParcel, int endParcel) {}

  /** A task under way. It is abandoned if its order is withdrawn. */
  private static final class Run {
    final Thread thread = Thread.currentThread();
    final List<StageWrites> earlier = new ArrayList<>();
    final int stage;
    final List<Packet> received;
    volatile boolean abandoned;

    Run(int stage, List<Packet> received) {
      this.stage = stage;
      this.received = received;
    }
  }

  final int index;
  private final byte[] segments;
  private final Rows rows;
  private final ParcelPacker packer;
  private final SpillBuffer.Budget liveBudget;
  private final SpillBuffer writes;
  private final SpillBuffer sent;

  /** The fingerprints of the stages that were ordered. An order means that all mail has come. */
  private final NavigableMap<Integer, Long> ordered = new ConcurrentSkipListMap<>();

  /** Each view has its own. It is replaced under this shard's lock. */
  private volatile EarlySegments early = new EarlySegments();

  // Guarded by this.
  private final Map<Integer, Inbox> inboxes = new HashMap<>();
  private final List<TableSet> tablesOfWrites = new ArrayList<>();
  private int nextStage;
  private volatile int lastMailedStage = -1;
  private boolean closed;
  private Run running;

  /**
   * A new view repeats the order of a task that is under way. It is taken before the other locks.
   */
  private final Object oneTaskAtATime = new Object();

  // Guarded by results, which is taken before this, and is not held while a task computes.
  private final Object results = new Object();
  private final NavigableMap<Integer, Done> done = new TreeMap<>();
  private final List<int[]> recipientsOfParcels = new ArrayList<>();
  private RuntimeException failure;

  ResidentShard(
      int index,
      byte[] segments,
      Rows rows,
      ParcelPacker packer,
      SpillBuffer.Budget liveBudget,
      SpillBuffer.Budget sentBudget) {
    this.index = index;
    this.segments = segments;
    this.rows = rows;
    this.packer = packer;
    this.liveBudget = liveBudget;
    writes = new SpillBuffer(liveBudget);
    sent = new SpillBuffer(sentBudget);
  }

  /** Takes one packet for a stage. Mail for a stage that has begun is a repeat. */
  synchronized void receive(int stage, byte[] bytes, int from, int length) {
    if (stage >= nextStage && !closed) {
      lastMailedStage = Math.max(lastMailedStage, stage);
      Inbox inbox =
          inboxes.computeIfAbsent(
              stage, any -> new Inbox(new SpillBuffer(liveBudget), new ByteWriter()));
      if (inbox.last.raw(bytes, from, length).size() >= packer.view().settings.batchBytes()) {
        inbox.chunks.add(inbox.last.toBytes());
        inbox.last.clear();
      }
    }
  }

  boolean isBasedOn(byte[] segments) {
    return Arrays.equals(this.segments, segments);
  }

  /** It takes no lock, since a spill may hold that for long. */
  void onOrder(int stage, long fingerprint) {
    ordered.put(stage, fingerprint);
  }

  int furthestStage() {
    Map.Entry<Integer, Long> last = ordered.lastEntry();
    return last == null ? 0 : last.getKey();
  }

  /**
   * Forgets the stages that are not in this history, and any mail that may be incomplete.
   *
   * @return the last stage for which it needs no mail
   */
  int rewindTo(StageHistory history) {
    synchronized (results) {
      ordered.entrySet().removeIf(order -> !history.has(order.getKey(), order.getValue()));
      done.keySet().retainAll(ordered.keySet());
      int endParcel = done.values().stream().mapToInt(Done::endParcel).max().orElse(0);
      sent.truncate(endParcel);
      recipientsOfParcels.subList(endParcel, recipientsOfParcels.size()).clear();
      return rewindInputs(done.values().stream().mapToInt(Done::endWrite).max().orElse(0));
    }
  }

  private synchronized int rewindInputs(int endWrite) {
    if (running != null && !ordered.containsKey(running.stage)) {
      abandonRun();
    }
    early.close();
    early = new EarlySegments();
    writes.truncate(endWrite);
    tablesOfWrites.subList(endWrite, tablesOfWrites.size()).clear();
    int reached = furthestStage();
    nextStage = Math.min(nextStage, reached + 1);
    for (int stage : List.copyOf(inboxes.keySet())) {
      if (stage > reached) {
        inboxes.remove(stage).chunks.close();
      }
    }
    return reached;
  }

  /**
   * Runs the stage unless it has been run. Either way its mail goes to the sender, but for the
   * parcels whose recipients are all ahead. The sender is called under a lock.
   */
  Outcome run(RunOrder order, Stage stage, Consumer<Iterator<Parcel>> sender) {
    if (!hasResult(order)) {
      synchronized (oneTaskAtATime) {
        begin(order, stage).ifPresent(run -> compute(run, stage));
      }
    }
    synchronized (results) {
      requireOrdered(order);
      Done result = done.get(order.number());
      if (result == null) {
        throw failure != null ? failure : new CancellationException("the task was abandoned");
      }
      return resend(order, sender);
    }
  }

  /** The same for a stage that it is past. It has no result if it had nothing to do then. */
  Outcome resend(RunOrder order, Consumer<Iterator<Parcel>> sender) {
    synchronized (results) {
      Done result = done.getOrDefault(order.number(), new Done(new Outcome(), 0, 0, 0));
      int[] parcels =
          IntStream.range(result.firstParcel, result.endParcel)
              .filter(place -> IntStream.of(recipientsOfParcels.get(place)).anyMatch(order::isFor))
              .toArray();
      if (parcels.length > 0) {
        sender.accept(IntStream.of(parcels).mapToObj(sent::read).map(Parcel::new).iterator());
      }
      return result.outcome;
    }
  }

  private boolean hasResult(RunOrder order) {
    synchronized (results) {
      return done.containsKey(order.number());
    }
  }

  /**
   * Reads the task's input, unless there is nothing to compute. A task that has failed has used up
   * its mail, so a repeated order fails in the same way.
   */
  private Optional<Run> begin(RunOrder order, Stage stage) {
    synchronized (results) {
      Inbox inbox = beginStage(order);
      try {
        Run run = new Run(order.number(), packetsOf(inbox));
        if (failure != null || done.containsKey(run.stage)) {
          return Optional.empty();
        }
        if (run.received.isEmpty() && stage.needsMail()) {
          done.put(run.stage, new Done(new Outcome(), 0, 0, 0));
          return Optional.empty();
        }
        writes.readAll().forEachRemaining(bytes -> run.earlier.add(new StageWrites(bytes)));
        setRunning(run);
        return Optional.of(run);
      } catch (RuntimeException | Error e) {
        recordFailure(e);
        throw e;
      }
    }
  }

  private void recordFailure(Throwable thrown) {
    synchronized (results) {
      failure = thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
    }
  }

  private synchronized void setRunning(Run run) {
    if (closed) {
      throw new CancellationException("the attempt has ended");
    }
    running = run;
  }

  private synchronized void endRun(Run run) {
    running = null;
    run.received.clear();
    run.earlier.clear();
    if (run.abandoned) {
      Thread.interrupted(); // That must not reach a spill file, or this thread's next task.
    }
  }

  private synchronized void abandonRun() {
    if (running != null) {
      running.abandoned = true;
      running.thread.interrupt();
      running = null;
    }
  }

  private synchronized void requireOrdered(RunOrder order) {
    if (closed || !Objects.equals(ordered.get(order.number()), order.fingerprint())) {
      throw new CancellationException("the order has been withdrawn");
    }
  }

  /** Returns its inbox, or null. Later mail for it is dropped. */
  private synchronized Inbox beginStage(RunOrder order) {
    requireOrdered(order);
    nextStage = Math.max(nextStage, order.number() + 1);
    return inboxes.remove(order.number());
  }

  private static List<Packet> packetsOf(Inbox inbox) {
    List<Packet> packets = new ArrayList<>();
    if (inbox == null) {
      return packets;
    }
    try {
      inbox.chunks.readAll().forEachRemaining(chunk -> Mail.decode(chunk, packets));
    } finally {
      inbox.chunks.close();
    }
    Mail.decode(inbox.last.toBytes(), packets);
    packets.sort(Packet.ORDER);
    List<Packet> distinct = new ArrayList<>(packets.size());
    for (Packet packet : packets) {
      if (distinct.isEmpty()
          || Packet.ORDER.compare(distinct.get(distinct.size() - 1), packet) < 0) {
        distinct.add(packet);
      }
    }
    return distinct;
  }

  private void compute(Run run, Stage stage) {
    Outcome outcome = new Outcome();
    outcome.bytesReceived = run.received.stream().mapToLong(packet -> packet.bytes().length).sum();
    try {
      ShardTask.Result result = early.host(() -> rows.run(stage, run.earlier, run.received));
      synchronized (results) {
        endRun(run);
        if (!run.abandoned) {
          done.put(run.stage, store(result, outcome));
        }
      }
    } catch (RuntimeException | Error e) {
      endRun(run);
      if (!run.abandoned) {
        recordFailure(e);
        throw e;
      }
    }
  }

  boolean hasEarlySegmentsDue() {
    return early.isDue();
  }

  /** It may run beside a task, so it reads no spilled writes: they would take further memory. */
  void writeEarlySegments() {
    early.write(
        (stage, tables) ->
            writesInHeap(tables).ifPresent(earlier -> rows.run(stage, earlier, List.of())));
  }

  private synchronized Optional<List<StageWrites>> writesInHeap(TableSet tables) {
    int[] places = placesOfWrites(tables);
    return IntStream.of(places).allMatch(writes::isInHeap)
        ? Optional.of(IntStream.of(places).mapToObj(writes::read).map(StageWrites::new).toList())
        : Optional.empty();
  }

  private synchronized int[] placesOfWrites(TableSet tables) {
    return IntStream.range(0, tablesOfWrites.size())
        .filter(place -> tablesOfWrites.get(place).intersects(tables))
        .toArray();
  }

  private Done store(ShardTask.Result result, Outcome outcome) {
    outcome.count(index, result.counters());
    outcome.shardsRun = 1;
    outcome.bytesWritten = result.writes().bytes().length;
    outcome.taskNanos = result.nanos();
    outcome.slowestShardNanos = result.nanos();
    outcome.slowestShard = index;
    if (!result.writes().isEmpty()) {
      addWrites(result.writes().bytes());
      outcome.digest += Mail.checksum(result.writes().bytes(), 0);
    }
    int firstParcel = sent.size();
    keep(result.packets(), outcome);
    return new Done(outcome, writes.size(), firstParcel, sent.size());
  }

  private void addWrites(byte[] bytes) {
    TableSet tables = new StageWrites(bytes).tables();
    writes.add(bytes);
    synchronized (this) {
      tablesOfWrites.add(tables);
    }
  }

  private void keep(List<Packet> packets, Outcome outcome) {
    for (Packet packet : packets) {
      outcome.mailed.set(packet.to());
      outcome.bytesSent += packet.bytes().length;
    }
    outcome.digest += packer.pack(packets, this::addSent);
  }

  private void addSent(Parcel parcel) {
    sent.add(parcel.bytes());
    recipientsOfParcels.add(parcel.recipients());
  }

  /**
   * False if the stage was sent nothing. It takes no lock, since a spill may hold that for long.
   */
  boolean mayHaveMail(int stage) {
    return stage <= lastMailedStage;
  }

  /** What waits for a stage that has not begun. */
  synchronized long mailBytes(int stage) {
    Inbox inbox = inboxes.get(stage);
    return inbox == null ? 0 : inbox.chunks.bytes() + inbox.last.size();
  }

  long writtenBytes() {
    return writes.bytes();
  }

  /** Drops all that it holds, and interrupts its task, which might otherwise store blobs. */
  synchronized void close() {
    closed = true;
    abandonRun();
    early.close();
    writes.close();
    sent.close();
    inboxes.values().forEach(inbox -> inbox.chunks.close());
    inboxes.clear();
  }
}
