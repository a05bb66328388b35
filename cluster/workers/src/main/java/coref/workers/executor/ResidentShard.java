package coref.workers.executor;

import com.google.common.collect.Lists;
import coref.dataflow.Packet;
import coref.dataflow.Stage;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteWriter;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.StageHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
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
  private record Done(Outcome outcome, int endWrite, int firstChunk, int endChunk) {}

  private static final int NO_REWIND = Integer.MAX_VALUE;

  final int index;
  private final byte[] segments;
  private final Rows rows;
  private final int chunkBytes;
  private final SpillBuffer.Budget liveBudget;
  private final SpillBuffer writes;
  private final SpillBuffer sent;

  /** The fingerprints of the stages that were ordered. An order means that all mail has come. */
  private final NavigableMap<Integer, Long> ordered = new ConcurrentSkipListMap<>();

  // Guarded by this.
  private final Map<Integer, Inbox> inboxes = new HashMap<>();
  private final List<TableSet> tablesOfWrites = new ArrayList<>();
  private int nextStage;
  private volatile int lastMailedStage = -1;
  private int rewoundTo = NO_REWIND;
  private boolean closed;
  private Thread running;

  // Guarded by oneTaskAtATime, since a new view repeats the order of a task that is under way.
  private final Object oneTaskAtATime = new Object();
  private final NavigableMap<Integer, Done> done = new TreeMap<>();
  private final List<BitSet> recipientsOfChunks = new ArrayList<>();
  private RuntimeException failure;

  ResidentShard(
      int index,
      byte[] segments,
      Rows rows,
      int chunkBytes,
      SpillBuffer.Budget liveBudget,
      SpillBuffer.Budget sentBudget) {
    this.index = index;
    this.segments = segments;
    this.rows = rows;
    this.chunkBytes = chunkBytes;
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
      if (inbox.last.raw(bytes, from, length).size() >= chunkBytes) {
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
  synchronized int rewindTo(StageHistory history) {
    for (Map.Entry<Integer, Long> order : ordered.entrySet()) {
      if (!history.has(order.getKey(), order.getValue())) {
        // A task may be running, so the next one drops the results.
        rewoundTo = Math.min(rewoundTo, order.getKey());
        ordered.remove(order.getKey());
      }
    }
    int reached = furthestStage();
    nextStage = Math.min(nextStage, reached + 1);
    for (int stage : List.copyOf(inboxes.keySet())) {
      if (stage > reached) {
        inboxes.remove(stage).chunks.close();
      }
    }
    return reached;
  }

  private synchronized void dropRewoundResults() {
    if (rewoundTo != NO_REWIND) {
      done.tailMap(rewoundTo, true).clear();
      int firstWrite = done.values().stream().mapToInt(Done::endWrite).max().orElse(0);
      int firstChunk = done.values().stream().mapToInt(Done::endChunk).max().orElse(0);
      writes.truncate(firstWrite);
      tablesOfWrites.subList(firstWrite, tablesOfWrites.size()).clear();
      sent.truncate(firstChunk);
      recipientsOfChunks.subList(firstChunk, recipientsOfChunks.size()).clear();
    }
    rewoundTo = NO_REWIND;
  }

  /**
   * Runs the stage unless it has been run. Either way its mail goes to the sender, but for the
   * chunks whose recipients are all ahead.
   */
  Outcome run(RunOrder order, Stage stage, Consumer<Iterator<byte[]>> sender) {
    synchronized (oneTaskAtATime) {
      Inbox inbox = beginStage(order);
      if (!done.containsKey(order.number())) {
        done.put(order.number(), runOnce(stage, inbox));
      }
      Done result = done.get(order.number());
      int[] chunks =
          IntStream.range(result.firstChunk, result.endChunk)
              .filter(chunk -> recipientsOfChunks.get(chunk).stream().anyMatch(order::isFor))
              .toArray();
      if (chunks.length > 0) {
        sender.accept(IntStream.of(chunks).mapToObj(sent::read).iterator());
      }
      return result.outcome;
    }
  }

  /** A task that has failed has used up its mail, so a repeated order fails in the same way. */
  private Done runOnce(Stage stage, Inbox inbox) {
    try {
      List<Packet> received = packetsOf(inbox);
      if (failure != null) {
        throw failure;
      }
      setRunning(Thread.currentThread());
      return received.isEmpty() && stage.needsMail()
          ? new Done(new Outcome(), 0, 0, 0)
          : compute(stage, received);
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } catch (Error e) {
      failure = new IllegalStateException(e);
      throw e;
    } finally {
      setRunning(null);
    }
  }

  private synchronized void setRunning(Thread thread) {
    if (closed) {
      Thread.interrupted(); // The interrupt of close() must not reach this thread's next task.
      throw new CancellationException("the attempt has ended");
    }
    running = thread;
  }

  /** Returns its inbox, or null. Later mail for it is dropped. */
  private synchronized Inbox beginStage(RunOrder order) {
    if (closed || !Objects.equals(ordered.get(order.number()), order.fingerprint())) {
      throw new CancellationException("the order has been withdrawn");
    }
    dropRewoundResults();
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

  private Done compute(Stage stage, List<Packet> received) {
    Outcome outcome = new Outcome();
    outcome.bytesReceived = received.stream().mapToLong(packet -> packet.bytes().length).sum();
    List<StageWrites> earlier = new ArrayList<>();
    writes.readAll().forEachRemaining(bytes -> earlier.add(new StageWrites(bytes)));
    ShardTask.Result result = rows.run(stage, earlier, received);
    received.clear();
    outcome.count(index, result.counters());
    outcome.shardsRun = 1;
    outcome.bytesWritten = result.writes().bytes().length;
    outcome.tablesRead = result.tablesRead();
    outcome.taskNanos = result.nanos();
    outcome.slowestShardNanos = result.nanos();
    outcome.slowestShard = index;
    if (!result.writes().isEmpty()) {
      addWrites(result.writes().bytes());
      outcome.digest += Mail.checksum(result.writes().bytes(), 0);
    }
    int firstChunk = sent.size();
    keep(result.packets(), outcome);
    return new Done(outcome, writes.size(), firstChunk, sent.size());
  }

  private void addWrites(byte[] bytes) {
    TableSet tables = new StageWrites(bytes).tables();
    writes.add(bytes);
    synchronized (this) {
      tablesOfWrites.add(tables);
    }
  }

  /**
   * By recipient, so that a lost shard's mail is in few chunks. Each shard begins with itself, or
   * else all would send to the same node at once. A packet can be collected once it is copied.
   */
  private void keep(List<Packet> packets, Outcome outcome) {
    packets.sort(Comparator.comparingLong(packet -> Integer.toUnsignedLong(packet.to() - index)));
    ByteWriter chunk = new ByteWriter();
    for (int i = 0; i < packets.size(); i++) {
      Packet packet = packets.set(i, null);
      outcome.mailed.set(packet.to());
      outcome.bytesSent += packet.bytes().length;
      Mail.write(packet, chunk);
      if (chunk.size() >= chunkBytes || i == packets.size() - 1) {
        byte[] bytes = chunk.toBytes();
        chunk.clear();
        outcome.digest += Mail.checksum(bytes, 0);
        addSent(bytes);
      }
    }
  }

  private void addSent(byte[] chunk) {
    BitSet recipients = new BitSet();
    Mail.forEach(chunk, (to, bytes, from, length) -> recipients.set(to));
    sent.add(chunk);
    recipientsOfChunks.add(recipients);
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

  /**
   * All that another holder needs to run a stage that reads only these tables. Nothing if it has
   * begun, or if that is more than so many bytes.
   */
  synchronized Optional<Loan> copyTask(int stage, TableSet tables, long maxBytes) {
    int[] needed =
        IntStream.range(0, tablesOfWrites.size())
            .filter(place -> tablesOfWrites.get(place).intersects(tables))
            .toArray();
    if (stage < nextStage
        || closed
        || rewoundTo != NO_REWIND
        || IntStream.of(needed).mapToLong(writes::length).sum() + mailBytes(stage) > maxBytes) {
      return Optional.empty();
    }
    List<byte[]> mail = new ArrayList<>();
    Inbox inbox = inboxes.get(stage);
    if (inbox != null) {
      inbox.chunks.readAll().forEachRemaining(mail::add);
      mail.add(inbox.last.toBytes());
    }
    return Optional.of(
        new Loan(
            stage, index, segments, IntStream.of(needed).mapToObj(writes::read).toList(), mail));
  }

  /**
   * Runs another node's task on a shard that was opened for it alone, and returns the result.
   *
   * @param tables those whose writes it was lent. If it reads any other, its result is worthless
   */
  Loan runBorrowed(Loan task, RunOrder order, Stage stage, TableSet tables, long maxBytes) {
    task.writes().forEach(this::addWrites);
    task.mail().forEach(chunk -> receive(task.stage(), chunk, 0, chunk.length));
    long bytesBefore = writes.bytes();
    onOrder(order.number(), order.fingerprint());
    Outcome outcome = run(order, stage, chunks -> {});
    if (!tables.containsAll(outcome.tablesRead)
        || writes.bytes() - bytesBefore + sent.bytes() > maxBytes) {
      return task.refusal();
    }
    List<byte[]> written = Lists.newArrayList(writes.read(task.writes().size(), writes.size()));
    return new Loan(
        task.stage(), index, outcome.toBytes(), written, Lists.newArrayList(sent.readAll()));
  }

  /** Stores a borrower's result as its own. If that fails, so does {@link #run}. */
  void storeResult(RunOrder order, Loan result) {
    synchronized (oneTaskAtATime) {
      Inbox inbox = beginStage(order);
      if (inbox != null) {
        inbox.chunks.close();
      }
      if (done.containsKey(result.stage()) || failure != null) {
        return;
      }
      try {
        result.writes().forEach(this::addWrites);
        int firstChunk = sent.size();
        result.mail().forEach(this::addSent);
        Outcome outcome = Outcome.of(result.head());
        outcome.times.addLent();
        done.put(result.stage(), new Done(outcome, writes.size(), firstChunk, sent.size()));
      } catch (RuntimeException e) {
        failure = e;
      }
    }
  }

  /** Drops all that it holds, and interrupts its task, which might otherwise store blobs. */
  synchronized void close() {
    closed = true;
    if (running != null) {
      running.interrupt();
      running = null;
    }
    writes.close();
    sent.close();
    inboxes.values().forEach(inbox -> inbox.chunks.close());
    inboxes.clear();
  }
}
