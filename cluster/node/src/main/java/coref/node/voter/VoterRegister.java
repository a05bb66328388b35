package coref.node.voter;

import coref.config.NodeConfig;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.register.Register;
import coref.coordination.register.RegisterValue;
import coref.coordination.register.RpcRegisters;
import coref.replication.storage.RegisterLoader;
import coref.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.curator.utils.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects this voter's {@link Register} to its ZooKeeper server. */
final class VoterRegister implements Register.Source {
  private static final Logger LOG = LoggerFactory.getLogger(VoterRegister.class);

  private final RecoveringQuorumPeer peer;
  private final RegisterLoader loader;
  private final RpcRegisters.Server server;
  private final Executor thread =
      Executors.newSingleThreadExecutor(ThreadUtils.newGenericThreadFactory("register-loader"));

  /** What {@link #changes} gave before the last load that succeeded. */
  private volatile List<Long> loadedChanges = List.of();

  VoterRegister(NodeConfig node, RecoveringQuorumPeer peer) throws IOException {
    this.peer = peer;
    this.loader = new RegisterLoader(node);
    this.server = new RpcRegisters.Server(node, this);
  }

  CompletableFuture<byte[]> answer(RpcMethod call, byte[] payload) {
    return server.answer(call, payload);
  }

  /** A writer may have died between its commit and its announcement. */
  void reloadIfChanged() {
    try {
      if (!changes().equals(loadedChanges)) {
        server.reload().join();
      }
    } catch (RuntimeException e) {
      LOG.debug("Could not load the register: {}", e.toString());
    }
  }

  private List<Long> changes() {
    long lastChange = term() == 0 ? 0 : RegisterLoader.lastChange(peer::lastChangeOf);
    return List.of(term(), acceptedVoters(), lastChange);
  }

  @Override
  public CompletableFuture<RegisterValue> load(RegisterValue last) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            List<Long> changes = changes();
            RegisterValue loaded = loader.load(last);
            loadedChanges = changes;
            return loaded;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        thread);
  }

  @Override
  public long term() {
    return peer.lastLevelTerm();
  }

  @Override
  public long acceptedVoters() {
    return peer.acceptedVoters();
  }
}
