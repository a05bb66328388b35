package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.SilenceWatch;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Passes the distributor's orders on to a row of one view. Used on the event loop only. */
final class RowLeader {
  private final Peers peers;
  private final Scheduler loop;
  private final RowMail rowMail;
  private StragglerWatch watch;

  RowLeader(Peers peers, Scheduler loop, RowMail rowMail) {
    this.peers = peers;
    this.loop = loop;
    this.rowMail = rowMail;
    watch = new StragglerWatch(loop, peers);
  }

  /** Has the row's nodes run a stage or resend its mail, and then its relays pass that on. */
  CompletableFuture<Outcome> passOn(RpcMethod method, ByteReader in) {
    BitSet busy = BitSet.valueOf(in.bytes());
    StragglerWatch stragglers = new StragglerWatch(loop, peers);
    SilenceWatch silence =
        new SilenceWatch(loop, peers.transport(), Duration.ofMillis(in.varint()));
    int stage = in.count();
    byte[] order = in.bytes();
    Map<Integer, byte[]> mail = Map.of();
    if (method == RpcMethod.RUN) {
      mail = rowMail.take(stage - 1);
      watch = stragglers;
    }
    OutcomeCollector ran = new OutcomeCollector();
    for (int node : peers.ownRow().filter(busy::get).toArray()) {
      byte[] own = mail.containsKey(node) ? withMail(order, mail.get(node)) : order;
      CompletableFuture<Outcome> run = peers.call(node, method, own);
      ran.expect(stragglers.watch(node, silence.watch(peers.view(), peers.self(), node, run)));
    }
    return ran.close()
        .thenComposeAsync(
            row -> row.failed() ? completedFuture(row) : passMailOn(stage, row), loop);
  }

  /** Of the last order to run a stage. */
  CompletableFuture<Outcome> stragglers(boolean replaying) {
    return watch.stragglers(replaying);
  }

  private static byte[] withMail(byte[] order, byte[] mail) {
    return new ByteWriter().raw(order, 0, order.length).bytes(mail).toBytes();
  }

  private CompletableFuture<Outcome> passMailOn(int stage, Outcome row) {
    byte[] order = peers.view().message(0).varint(stage).toBytes();
    OutcomeCollector all = new OutcomeCollector();
    row.relays.stream().forEach(node -> all.expect(peers.call(node, RpcMethod.FLUSH, order)));
    row.relays.clear();
    row.relays.set(peers.self(), !row.lightMail.isEmpty());
    all.expect(rowMail.passOn(stage, row.lightMail.stream().map(Mail::open).toList()));
    row.lightMail.clear();
    return all.close().thenApply(flushed -> flushed.failed() ? flushed : row);
  }
}
