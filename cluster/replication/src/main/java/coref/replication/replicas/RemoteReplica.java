package coref.replication.replicas;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.ThreadPools;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.rpc.BusyException;
import coref.rpc.EventLoop;
import coref.rpc.RpcClient;
import coref.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A {@link ReplicaPeer} in another process. {@link ReplicaCallHandler} is the other end. */
public final class RemoteReplica implements ReplicaPeer {
  private static final Duration MAX_SILENCE = Duration.ofSeconds(5);
  private static final Duration MAX_IDLE = Duration.ofMinutes(5);

  /** For a node that answers pings while its disk hangs. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The same for calls that sync or read whole files. */
  private static final Duration WHOLE_FILE_TIMEOUT = Duration.ofSeconds(90);

  static final long INSPECTED_BYTES_PER_CALL = 128 << 20;

  private static final long BUSY_PAUSE_MILLIS = 50;

  private final RpcClient client;
  private final RpcClient.PeerAddress address;
  private final long cluster;

  private RemoteReplica(RpcClient client, NodeAddress node, long cluster) {
    this.client = client;
    this.address = new RpcClient.PeerAddress(node.host(), node.port(NodePort.REPLICAS));
    this.cluster = cluster;
  }

  /** A hash of the id of the node's cluster, which goes with every request. */
  static long clusterOf(NodeConfig node) throws IOException {
    return Hashes.of(NodeIdentity.clusterOf(node));
  }

  /** The real network, for as long as the loop is open. */
  public static ReplicaNetwork network(EventLoop loop, NodeConfig self) throws IOException {
    long cluster = clusterOf(self);
    RpcClient client = new RpcClient(loop, self, MAX_SILENCE, MAX_IDLE);
    return new ReplicaNetwork(
        node -> new RemoteReplica(client, node, cluster),
        Executors.newCachedThreadPool(ThreadPools.background("replica-call")),
        System::nanoTime);
  }

  @Override
  public void write(BlobFile file, long upload, long offset, byte[] chunk) throws IOException {
    call(ReplicaCall.WRITE, out -> file.writeTo(out).fixed64(upload).varint(offset).bytes(chunk));
  }

  @Override
  public void link(BlobFile file, Path written) throws IOException {
    call(ReplicaCall.LINK, out -> file.writeTo(out).string(written.toAbsolutePath().toString()));
  }

  @Override
  public Optional<byte[]> read(long id, long offset, int length) throws IOException {
    ByteReader in = call(ReplicaCall.READ, out -> out.fixed64(id).varint(offset).varint(length));
    return in.hasMore() ? Optional.of(in.bytes()) : Optional.empty();
  }

  @Override
  public byte[] relay(BlobFile file, List<NodeAddress> sources, long offset) throws IOException {
    return call(
            ReplicaCall.RELAY,
            out -> WireLists.writeNodes(file.writeTo(out), sources).varint(offset))
        .bytes();
  }

  @Override
  public List<Long> holding(List<Long> ids) throws IOException {
    return WireLists.readIds(call(ReplicaCall.HOLDING, out -> WireLists.writeIds(out, ids)));
  }

  @Override
  public List<Long> verified(List<BlobFile> files) throws IOException {
    return WireLists.readIds(
        call(ReplicaCall.VERIFIED, out -> WireLists.write(out, files, file -> file.writeTo(out))));
  }

  @Override
  public List<CopyState> inspect(List<BlobFile> files) throws IOException {
    List<CopyState> states = new ArrayList<>();
    for (List<BlobFile> some : inCalls(files)) {
      ByteReader in =
          call(ReplicaCall.INSPECT, out -> WireLists.write(out, some, file -> file.writeTo(out)));
      states.addAll(WireLists.read(in, () -> CopyState.values()[in.count()]));
    }
    return states;
  }

  /** So that even a slow disk reads the files of one call in time. A large file goes alone. */
  static List<List<BlobFile>> inCalls(List<BlobFile> files) {
    List<List<BlobFile>> calls = new ArrayList<>();
    long bytes = 0;
    for (BlobFile file : files) {
      if (calls.isEmpty() || bytes + file.bytes() > INSPECTED_BYTES_PER_CALL) {
        calls.add(new ArrayList<>());
        bytes = 0;
      }
      calls.get(calls.size() - 1).add(file);
      bytes += file.bytes();
    }
    return calls;
  }

  @Override
  public List<Long> vouch(PlanStamp stamp, List<Long> ids) throws IOException {
    return WireLists.readIds(
        call(ReplicaCall.VOUCH, out -> WireLists.writeIds(stamp.writeTo(out), ids)));
  }

  @Override
  public ReplicaReport follow(ReplicaOrders orders) throws IOException {
    return ReplicaReport.read(call(ReplicaCall.FOLLOW, orders::writeTo));
  }

  @Override
  public List<Long> listAfter(long epoch) throws IOException {
    return WireLists.readIds(call(ReplicaCall.LIST_AFTER, out -> out.varint(epoch)));
  }

  @Override
  public void discard(long term, List<Long> ids) throws IOException {
    call(ReplicaCall.DISCARD, out -> WireLists.writeIds(out.fixed64(term), ids));
  }

  @Override
  public FolderSummary summary() throws IOException {
    return FolderSummary.read(call(ReplicaCall.SUMMARY, out -> {}));
  }

  private ByteReader call(ReplicaCall call, Consumer<ByteWriter> arguments) throws IOException {
    ByteWriter out = new ByteWriter().varint(call.ordinal()).fixed64(cluster);
    arguments.accept(out);
    byte[] request = out.toBytes();
    long deadline = System.nanoTime() + timeoutOf(call).toNanos();
    try {
      while (true) {
        try {
          var reply = client.call(address, RpcMethod.REPLICA, request);
          return new ByteReader(reply.get(deadline - System.nanoTime(), NANOSECONDS));
        } catch (ExecutionException e) {
          if (!BusyException.is(e)) {
            throw new IOException(e.getCause().getMessage(), e.getCause());
          }
          Thread.sleep(BUSY_PAUSE_MILLIS);
        }
      }
    } catch (TimeoutException e) {
      throw new IOException(
          "the server at %s:%d did not answer in time".formatted(address.host(), address.port()),
          e);
    } catch (InterruptedException e) {
      throw ReplicaNetwork.interrupted();
    }
  }

  private static Duration timeoutOf(ReplicaCall call) {
    return switch (call) {
      case WRITE, LINK, INSPECT, VOUCH -> WHOLE_FILE_TIMEOUT;
      default -> TIMEOUT;
    };
  }
}
