package coref.workers.executor;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A row leader's part in moving light mail. Such mail comes in a node's answer to its order, goes
 * from leader to leader, and reaches its recipient in the next order. So a small stage costs a node
 * one call, and waits for no relay. Used on the event loop only. See
 * journal/a-feed-on-160-nodes.md.
 */
final class RowMail {
  private final Peers peers;
  private final View view;
  private final ParcelPacker packer;

  /**
   * Packets by the stage that sent them, and then by node. A quick row's mail can come before this
   * row has been ordered to run that stage.
   */
  private final Map<Integer, Map<Integer, ByteWriter>> held = new HashMap<>();

  RowMail(Peers peers) {
    this.peers = peers;
    view = peers.view();
    packer = new ParcelPacker(view, peers.self());
  }

  /** Completes once each packet of these messages is with the leader of its recipient's row. */
  CompletableFuture<Outcome> passOn(int stage, List<ByteReader> messages) {
    Map<Integer, ByteWriter> byLeader = new TreeMap<>();
    Mail.Visitor sort =
        (shard, bytes, from, length) -> {
          int leader = view.leader(view.rowOf(view.runner(shard)));
          if (leader == peers.self()) {
            hold(stage, shard, bytes, from, length);
          } else {
            byLeader.computeIfAbsent(leader, any -> new ByteWriter()).raw(bytes, from, length);
          }
        };
    messages.forEach(in -> Mail.forEachParcel(in, parcel -> parcel.forEachPacket(sort)));
    OutcomeCollector all = new OutcomeCollector();
    byLeader.forEach(
        (leader, packets) ->
            all.expect(peers.call(leader, RpcMethod.ROW_MAIL, message(stage, packets))));
    return all.close();
  }

  private void hold(int stage, int shard, byte[] bytes, int from, int length) {
    held.computeIfAbsent(stage, any -> new HashMap<>())
        .computeIfAbsent(view.runner(shard), any -> new ByteWriter())
        .raw(bytes, from, length);
  }

  /** By node, a {@linkplain Mail#message message} with what that stage has sent to it. */
  Map<Integer, byte[]> take(int stage) {
    Map<Integer, byte[]> messages = new HashMap<>();
    held.getOrDefault(stage, Map.of())
        .forEach((node, packets) -> messages.put(node, message(stage, packets)));
    held.remove(stage);
    return messages;
  }

  private byte[] message(int stage, ByteWriter packets) {
    return Mail.message(view, stage, List.of(packer.repack(packets.toBytes())));
  }
}
