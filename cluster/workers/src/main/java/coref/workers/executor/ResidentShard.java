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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One shard during one attempt: its writes, the mail that waits for it, and all the mail that it
 * has sent. The last is what lets a lost shard be run again without any other being run again.
 */
final class ResidentShard {
  /** Runs a stage on the shard's rows. */
  interface Rows {
    ShardTask.Result run(Stage stage, List<StageWrites> earlier, List<Packet> received);
  }

  private record Inbox(SpillBuffer chunks, ByteWriter last) {}

  /** A stage that has been run, with the places of its mail in {@link #sent}. */
  private record Done(Outcome outcome, int firstChunk, int endChunk) {}

  final int index;
  private final byte[] segments;
  private final Rows rows;
  private final int chunkBytes;
  private final SpillBuffer.Budget liveBudget;
  private final SpillBuffer writes;
  private final SpillBuffer sent;

  // Guarded by this.
  private final Map<Integer, Inbox> inboxes = new HashMap<>();
  private final List<TableSet> tablesOfWrites = new ArrayList<>();
  private int nextStage;
  private volatile int lastMailedStage = -1;
  private boolean closed;
  private Thread running;

  // Guarded by oneTaskAtATime, since a new view repeats the order of a task that is under way.
  private final Object oneTaskAtATime = new Object();
  private final Map<Integer, Done> done = new HashMap<>();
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

  /** Runs the stage unless it has been run. Either way its mail goes to the sender. */
  Outcome run(int number, Stage stage, Consumer<Iterator<byte[]>> sender) {
    synchronized (oneTaskAtATime) {
      if (!done.containsKey(number)) {
        done.put(number, runOnce(number, stage));
      }
      Done result = done.get(number);
      if (result.endChunk > result.firstChunk) {
        sender.accept(sent.read(result.firstChunk, result.endChunk));
      }
      return result.outcome;
    }
  }

  /** A task that has failed has used up its mail, so a repeated order fails in the same way. */
  private Done runOnce(int number, Stage stage) {
    if (failure != null) {
      throw failure;
    }
    setRunning(Thread.currentThread());
    try {
      List<Packet> received = takeMail(number);
      return received.isEmpty() && stage.needsMail()
          ? new Done(new Outcome(), 0, 0)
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
  private synchronized Inbox beginStage(int stage) {
    nextStage = Math.max(nextStage, stage + 1);
    return inboxes.remove(stage);
  }

  private List<Packet> takeMail(int stage) {
    Inbox inbox = beginStage(stage);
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
    return new Done(outcome, firstChunk, sent.size());
  }

  private void addWrites(byte[] bytes) {
    TableSet tables = new StageWrites(bytes).tables();
    writes.add(bytes);
    synchronized (this) {
      tablesOfWrites.add(tables);
    }
  }

  /** Each packet can be collected as soon as it has been copied. */
  private void keep(List<Packet> packets, Outcome outcome) {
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
        sent.add(bytes);
      }
    }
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
  Loan runBorrowed(Loan task, Stage stage, TableSet tables, long maxBytes) {
    task.writes().forEach(this::addWrites);
    task.mail().forEach(chunk -> receive(task.stage(), chunk, 0, chunk.length));
    long bytesBefore = writes.bytes();
    Outcome outcome = run(task.stage(), stage, chunks -> {});
    if (!tables.containsAll(outcome.tablesRead)
        || writes.bytes() - bytesBefore + sent.bytes() > maxBytes) {
      return task.refusal();
    }
    List<byte[]> written = Lists.newArrayList(writes.read(task.writes().size(), writes.size()));
    return new Loan(
        task.stage(), index, outcome.toBytes(), written, Lists.newArrayList(sent.readAll()));
  }

  /** Stores a borrower's result as its own. If that fails, so does {@link #run}. */
  void storeResult(Loan result) {
    synchronized (oneTaskAtATime) {
      if (done.containsKey(result.stage()) || failure != null) {
        return;
      }
      try {
        Inbox inbox = beginStage(result.stage());
        if (inbox != null) {
          inbox.chunks.close();
        }
        result.writes().forEach(this::addWrites);
        int firstChunk = sent.size();
        result.mail().forEach(sent::add);
        Outcome outcome = Outcome.of(result.head());
        outcome.times.addLent();
        done.put(result.stage(), new Done(outcome, firstChunk, sent.size()));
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
