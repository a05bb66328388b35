package coref.coordination.register;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.HashCode;
import coref.common.ThreadPools;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.register.RegisterValue.Version;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.EventLoop;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.StatusClient;
import coref.rpc.VoterBackOff;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Both ends of the registers' calls, on the voters' status ports. */
public final class RpcRegisters implements RegisterTransport {
  private static final Duration REREAD_VOTERS = Duration.ofMillis(500);

  /** On one core, Caffeine's own executor would start a thread for each read. */
  private static final Executor VOTERS_READER =
      Executors.newSingleThreadExecutor(ThreadPools.background("known-voters"));

  private final EventLoop loop = StatusClient.loop();
  private final StatusClient client;
  private final NodeAddress self;
  private final VoterBackOff backOff;

  private RpcRegisters(NodeConfig node) throws IOException {
    this.client = StatusClient.of(node);
    this.self = node.address();
    this.backOff = new VoterBackOff(node);
  }

  public static RegisterReader reader(NodeConfig node) throws IOException {
    // The file is read in the background, since a slow disk must not stop queries.
    LoadingCache<NodeConfig, VoterEnsemble> known =
        Caffeine.newBuilder()
            .executor(VOTERS_READER)
            .refreshAfterWrite(REREAD_VOTERS)
            .build(VoterEnsemble::known);
    known.put(node, VoterEnsemble.known(node));
    return new RegisterReader(node.address(), new RpcRegisters(node), () -> known.get(node));
  }

  /**
   * Has a gateway's reader use these relays, and be one for whoever asks. Returns what answers
   * {@link RpcMethod#REGISTER_READ}.
   */
  public static RpcHandler shareRounds(RegisterReader reader, Relays relays) {
    reader.useRelays(relays);
    return (call, payload) -> {
      ByteReader in = new ByteReader(payload);
      NodeAddress gateway = NodeAddress.parse(in.string());
      HashCode known = HashCode.fromBytes(in.bytes());
      long knownZxid = in.varint();
      Set<HashCode> knownParts = readHashes(in);
      return reader
          .readFor(gateway)
          .thenApply(
              value -> {
                ByteWriter out = new ByteWriter();
                if (!value.version().equals(new Version(knownZxid, known))) {
                  value.writeTo(out, knownParts);
                }
                return out.toBytes();
              });
    };
  }

  private static Set<HashCode> readHashes(ByteReader in) {
    Set<HashCode> hashes = new HashSet<>();
    while (in.hasMore()) {
      hashes.add(HashCode.fromBytes(in.bytes()));
    }
    return hashes;
  }

  /** The register of this voter. */
  public static final class Server implements RpcHandler {
    private final RpcRegisters transport;
    private final Register register;

    public Server(NodeConfig node, Register.Source source) throws IOException {
      this.transport = new RpcRegisters(node);
      this.register = new Register(source, transport);
    }

    /** Loads the register anew, unless nobody has ever needed it. */
    public CompletableFuture<?> reload() {
      return register.held().value().equals(RegisterValue.EMPTY)
          ? completedFuture(null)
          : register.ask(true, List.of());
    }

    @Override
    public CompletableFuture<byte[]> answer(RpcMethod call, byte[] payload) {
      ByteReader in = new ByteReader(payload);
      return call == RpcMethod.REGISTER_VERSION ? version(in) : completedFuture(value(in));
    }

    private CompletableFuture<byte[]> version(ByteReader in) {
      boolean reload = in.varint() == 1;
      List<NodeAddress> ahead = new ArrayList<>();
      while (in.hasMore()) {
        ahead.add(NodeAddress.parse(in.string()));
      }
      return register
          .ask(reload, ahead)
          .thenApply(it -> new ByteWriter().varint(it.zxid()).bytes(it.hash().asBytes()).toBytes());
    }

    private byte[] value(ByteReader in) {
      Set<HashCode> known = readHashes(in);
      Register.Held held = register.held();
      ByteWriter out = new ByteWriter().varint(held.term());
      held.value().writeTo(out, known);
      return out.toBytes();
    }
  }

  @Override
  public CompletableFuture<Version> ask(
      NodeAddress voter, boolean reload, List<NodeAddress> ahead) {
    if (!reload && !backOff.mayAsk(voter)) {
      return CompletableFuture.failedFuture(new IOException(voter + " has just failed to answer"));
    }
    ByteWriter out = new ByteWriter().varint(reload ? 1 : 0);
    ahead.forEach(other -> out.string(other.toString()));
    return call(voter, RpcMethod.REGISTER_VERSION, out)
        .whenComplete((in, failure) -> backOff.note(voter, failure == null))
        .thenApply(in -> new Version(in.varint(), HashCode.fromBytes(in.bytes())));
  }

  @Override
  public CompletableFuture<Register.Held> fetch(NodeAddress voter, RegisterValue known) {
    Map<HashCode, byte[]> parts = known.partsByHash();
    ByteWriter out = new ByteWriter();
    parts.keySet().forEach(hash -> out.bytes(hash.asBytes()));
    return call(voter, RpcMethod.REGISTER_VALUE, out)
        .thenApply(
            in -> {
              long term = in.varint();
              return new Register.Held(RegisterValue.read(in, parts), term);
            });
  }

  @Override
  public CompletableFuture<RegisterValue> readAt(NodeAddress relay, RegisterValue known) {
    Map<HashCode, byte[]> parts = known.partsByHash();
    ByteWriter out = new ByteWriter().string(self.toString());
    out.bytes(known.version().hash().asBytes()).varint(known.version().zxid());
    parts.keySet().forEach(hash -> out.bytes(hash.asBytes()));
    return client
        .callRegister(relay, NodePort.SHARD_SERVER, RpcMethod.REGISTER_READ, out.toBytes())
        .thenApply(
            reply -> reply.length == 0 ? known : RegisterValue.read(new ByteReader(reply), parts));
  }

  private CompletableFuture<ByteReader> call(NodeAddress voter, RpcMethod call, ByteWriter out) {
    return client
        .callRegister(voter, NodePort.VOTER_STATUS, call, out.toBytes())
        .thenApply(ByteReader::new);
  }

  @Override
  public Runnable schedule(long millis, Runnable task) {
    long timer = loop.vertx().setTimer(millis, id -> task.run());
    return () -> loop.vertx().cancelTimer(timer);
  }

  @Override
  public void execute(Runnable task) {
    loop.runInlineOrSchedule(task);
  }
}
