package coref.workers.protocol;

import coref.dataflow.Counters;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.workers.stragglers.Straggler;
import coref.workers.stragglers.TaskTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The answer to an order. Those of shards add up to a node's, and those of nodes to a row's. */
public final class Outcome {
  private record Payload(int shard, byte[] bytes) {}

  /** Null if the order was carried out. If not, no other field means anything. */
  public Failure failure;

  /** The shards that were sent mail. */
  public final BitSet mailed = new BitSet();

  /** The nodes that hold mail for others. */
  public final BitSet relays = new BitSet();

  /** Each node's light mail, as a {@linkplain Mail#message message} for its row's leader. */
  public final List<byte[]> lightMail = new ArrayList<>();

  /** In the answer to a view: by shard, the last stage for which it has its mail, unless 0. */
  public final Map<Integer, Integer> reached = new HashMap<>();

  /** In a row leader's answer to the question for them. */
  public final List<Straggler> stragglers = new ArrayList<>();

  /** Of all writes and mail. A stage that is run again must give the same. */
  public long digest;

  /** What the tasks have written. It is not sent to other nodes. */
  public long bytesWritten;

  public long bytesSent;
  public long bytesReceived;
  public long taskNanos;
  public long exchangeNanos;
  public long shardsRun;
  public long slowestShardNanos;
  public int slowestShard;
  public long lastNodeNanos;
  public long lastNodeCpuNanos;
  public int lastNode;
  public long nodeNanos;
  public long nodesRun;
  public final TaskTimes times = new TaskTimes();

  private final Map<String, Long> sums = new HashMap<>();
  private final List<Payload> payloads = new ArrayList<>();

  public static Outcome of(Failure failure) {
    Outcome outcome = new Outcome();
    outcome.failure = failure;
    return outcome;
  }

  /** A call that fails is held against the node that was called. */
  public static CompletableFuture<Outcome> ofCall(
      int caller, int callee, CompletableFuture<byte[]> answer) {
    return answer
        .thenApply(Outcome::of)
        .thenApply(read -> read.failed() ? of(read.failure.answeredBy(callee)) : read)
        .exceptionally(
            cause -> {
              String message = Failure.unwrap(cause).toString();
              return of(Failure.of(Failure.Kind.UNREACHABLE, callee, caller, message));
            });
  }

  public boolean failed() {
    return failure != null;
  }

  public void count(int shard, Counters counters) {
    sums.putAll(counters.sums());
    counters.encodedReports().forEach(bytes -> payloads.add(new Payload(shard, bytes)));
  }

  public Counters counters() {
    Counters counters = new Counters();
    sums.forEach(counters::add);
    payloads.sort(Comparator.comparingInt(Payload::shard));
    payloads.forEach(payload -> counters.addEncodedReport(payload.bytes));
    return counters;
  }

  public void add(Outcome other) {
    other.sums.forEach((name, sum) -> sums.merge(name, sum, Long::sum));
    payloads.addAll(other.payloads);
    mailed.or(other.mailed);
    relays.or(other.relays);
    lightMail.addAll(other.lightMail);
    reached.putAll(other.reached);
    stragglers.addAll(other.stragglers);
    digest += other.digest;
    bytesWritten += other.bytesWritten;
    bytesSent += other.bytesSent;
    bytesReceived += other.bytesReceived;
    taskNanos += other.taskNanos;
    exchangeNanos += other.exchangeNanos;
    shardsRun += other.shardsRun;
    nodeNanos += other.nodeNanos;
    nodesRun += other.nodesRun;
    times.add(other.times);
    if (other.slowestShardNanos > slowestShardNanos) {
      slowestShardNanos = other.slowestShardNanos;
      slowestShard = other.slowestShard;
    }
    if (other.lastNodeNanos > lastNodeNanos) {
      lastNodeNanos = other.lastNodeNanos;
      lastNodeCpuNanos = other.lastNodeCpuNanos;
      lastNode = other.lastNode;
    }
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(failed() ? 1 : 0);
    if (failed()) {
      failure.writeTo(out);
      return out.toBytes();
    }
    out.bytes(mailed.toByteArray()).bytes(relays.toByteArray()).fixed64(digest);
    out.varint(bytesSent).varint(bytesReceived);
    out.varint(taskNanos).varint(exchangeNanos).varint(shardsRun);
    out.varint(slowestShardNanos).varint(slowestShard).varint(nodeNanos).varint(nodesRun);
    out.varint(lastNodeNanos).varint(lastNodeCpuNanos).varint(lastNode).varint(sums.size());
    sums.forEach((name, sum) -> out.string(name).signed(sum));
    out.varint(lightMail.size());
    lightMail.forEach(out::bytes);
    out.varint(reached.size());
    reached.forEach((shard, stage) -> out.varint(shard).varint(stage));
    out.varint(stragglers.size());
    stragglers.forEach(straggler -> straggler.writeTo(out));
    times.writeTo(out);
    payloads.forEach(payload -> out.varint(payload.shard).bytes(payload.bytes));
    return out.toBytes();
  }

  /** No bytes stand for a success with nothing to report. */
  public static Outcome of(byte[] bytes) {
    Outcome outcome = new Outcome();
    if (bytes.length == 0) {
      return outcome;
    }
    ByteReader in = new ByteReader(bytes);
    if (in.count() == 1) {
      return of(Failure.read(in));
    }
    outcome.mailed.or(BitSet.valueOf(in.bytes()));
    outcome.relays.or(BitSet.valueOf(in.bytes()));
    outcome.digest = in.fixed64();
    outcome.bytesSent = in.varint();
    outcome.bytesReceived = in.varint();
    outcome.taskNanos = in.varint();
    outcome.exchangeNanos = in.varint();
    outcome.shardsRun = in.varint();
    outcome.slowestShardNanos = in.varint();
    outcome.slowestShard = in.count();
    outcome.nodeNanos = in.varint();
    outcome.nodesRun = in.varint();
    outcome.lastNodeNanos = in.varint();
    outcome.lastNodeCpuNanos = in.varint();
    outcome.lastNode = in.count();
    for (int left = in.items(); left > 0; left--) {
      outcome.sums.put(in.internedString(), in.signed());
    }
    for (int left = in.items(); left > 0; left--) {
      outcome.lightMail.add(in.bytes());
    }
    for (int left = in.items(); left > 0; left--) {
      outcome.reached.put(in.count(), in.count());
    }
    for (int left = in.items(); left > 0; left--) {
      outcome.stragglers.add(Straggler.read(in));
    }
    outcome.times.readFrom(in);
    while (in.hasMore()) {
      outcome.payloads.add(new Payload(in.count(), in.bytes()));
    }
    return outcome;
  }
}
