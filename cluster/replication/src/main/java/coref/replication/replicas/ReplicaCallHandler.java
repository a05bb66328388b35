package coref.replication.replicas;

import coref.common.ThreadPools;
import coref.config.NodeConfig;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.BusyException;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes the calls of a {@link RemoteReplica} to the node's own folder. Each kind has its own
 * threads, so that reads and orders do not wait behind syncs.
 */
public final class ReplicaCallHandler implements RpcServer.RpcHandler {
  /** Writers are told to wait while so much is in memory. */
  private static final long MAX_QUEUED_BYTES = 24 << 20;

  /** A file system commits concurrent syncs together, so many small files need many threads. */
  private final Executor writes = threads(16, "replica-write");

  private final Executor reads = threads(4, "replica-read");
  private final Executor relays = threads(2, "replica-relay");
  private final Executor checks = threads(2, "replica-check");
  private final Executor orders = threads(2, "replica-orders");
  private final AtomicLong queuedBytes = new AtomicLong();
  private final ReplicaPeer own;
  private final long cluster;

  public ReplicaCallHandler(ReplicaPeer own, NodeConfig node) throws IOException {
    this.own = own;
    this.cluster = RemoteReplica.clusterOf(node);
  }

  private static Executor threads(int count, String name) {
    return Executors.newFixedThreadPool(count, ThreadPools.background(name));
  }

  @Override
  public CompletableFuture<byte[]> answer(RpcMethod method, byte[] payload) {
    ByteReader in = new ByteReader(payload);
    ReplicaCall call = ReplicaCall.values()[in.count()];
    if (method != RpcMethod.REPLICA || in.fixed64() != cluster) {
      return CompletableFuture.failedFuture(new IOException("it belongs to another cluster"));
    }
    if (call == ReplicaCall.WRITE && queuedBytes.get() > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(new BusyException());
    }
    queuedBytes.addAndGet(payload.length);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return run(call, in);
          } catch (IOException e) {
            throw new CompletionException(e);
          } finally {
            queuedBytes.addAndGet(-payload.length);
          }
        },
        threadsFor(call));
  }

  private Executor threadsFor(ReplicaCall call) {
    return switch (call) {
      case WRITE, LINK -> writes;
      case READ, HOLDING, VERIFIED -> reads;
      case RELAY -> relays;
      case INSPECT, VOUCH -> checks;
      case FOLLOW, LIST_AFTER, DISCARD, SUMMARY -> orders;
    };
  }

  private byte[] run(ReplicaCall call, ByteReader in) throws IOException {
    ByteWriter out = new ByteWriter();
    switch (call) {
      case WRITE -> own.write(BlobFile.read(in), in.fixed64(), in.varint(), in.bytes());
      case LINK -> own.link(BlobFile.read(in), Path.of(in.string()));
      case READ -> own.read(in.fixed64(), in.varint(), in.count()).ifPresent(out::bytes);
      case RELAY -> out.bytes(own.relay(BlobFile.read(in), WireLists.readNodes(in), in.varint()));
      case HOLDING -> WireLists.writeIds(out, own.holding(WireLists.readIds(in)));
      case VERIFIED ->
          WireLists.writeIds(out, own.verified(WireLists.read(in, () -> BlobFile.read(in))));
      case INSPECT ->
          WireLists.write(
              out,
              own.inspect(WireLists.read(in, () -> BlobFile.read(in))),
              state -> out.varint(state.ordinal()));
      case VOUCH -> WireLists.writeIds(out, own.vouch(PlanStamp.read(in), WireLists.readIds(in)));
      case FOLLOW -> own.follow(ReplicaOrders.read(in)).writeTo(out);
      case LIST_AFTER -> WireLists.writeIds(out, own.listAfter(in.varint()));
      case DISCARD -> own.discard(in.fixed64(), WireLists.readIds(in));
      case SUMMARY -> own.summary().writeTo(out);
    }
    return out.toBytes();
  }
}
