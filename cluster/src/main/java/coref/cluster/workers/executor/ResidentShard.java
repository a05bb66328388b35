package coref.cluster.workers.executor;

import coref.cluster.workers.protocol.Mail;
import coref.cluster.workers.protocol.Outcome;
import coref.inference.dataflow.Packet;
import coref.inference.dataflow.Stage;
import coref.model.codec.ByteWriter;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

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
  private final Rows rows;
  private final int chunkBytes;
  private final SpillBuffer.Budget liveBudget;
  private final SpillBuffer writes;
  private final SpillBuffer sent;

  // Guarded by this.
  private final Map<Integer, Inbox> inboxes = new HashMap<>();
  private int nextStage;
  private boolean closed;
  private Thread running;

  // Guarded by oneTaskAtATime, since a new view repeats the order of a task that is under way.
  private final Object oneTaskAtATime = new Object();
  private final Map<Integer, Done> done = new HashMap<>();
  private RuntimeException failure;

  ResidentShard(
      int index,
      Rows rows,
      int chunkBytes,
      SpillBuffer.Budget liveBudget,
      SpillBuffer.Budget sentBudget) {
    this.index = index;
    this.rows = rows;
    this.chunkBytes = chunkBytes;
    this.liveBudget = liveBudget;
    writes = new SpillBuffer(liveBudget);
    sent = new SpillBuffer(sentBudget);
  }

  /** Takes one packet for a stage. Mail for a stage that has begun is a repeat. */
  synchronized void receive(int stage, byte[] bytes, int from, int length) {
    if (stage >= nextStage && !closed) {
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

  private List<Packet> takeMail(int stage) {
    Inbox inbox;
    synchronized (this) {
      inbox = inboxes.remove(stage);
      nextStage = Math.max(nextStage, stage + 1);
    }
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
    outcome.taskNanos = result.nanos();
    outcome.slowestShardNanos = result.nanos();
    outcome.slowestShard = index;
    if (!result.writes().isEmpty()) {
      writes.add(result.writes().bytes());
      outcome.digest += Mail.checksum(result.writes().bytes(), 0);
    }
    int firstChunk = sent.size();
    keep(result.packets(), outcome);
    return new Done(outcome, firstChunk, sent.size());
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
