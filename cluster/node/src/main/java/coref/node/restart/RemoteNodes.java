package coref.node.restart;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Longs;
import coref.common.BadInputException;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.config.Release;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.node.restart.ClusterState.Node;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;

/** Reaches the nodes' supervisors and servers with the cluster's secret. Only one can be open. */
public final class RemoteNodes implements RollingRestart.Nodes, AutoCloseable {
  private static final String LOCK = "/coref/restart";
  private static final int CALL_TIMEOUT_SECONDS = 20;

  private final StatusClient client;
  private final CuratorFramework curator;
  private final MembershipCache membership;
  private long sessionOfLock;

  /** The session that had the lock when the cluster was last seen sound. */
  private long sessionOfCheck;

  /** Reaches the cluster as this node does. */
  public RemoteNodes(NodeConfig via) throws IOException {
    client = StatusClient.of(via);
    curator = ZooKeeperClients.connect(via);
    try {
      lock();
      sessionOfCheck = sessionOfLock;
    } catch (IOException e) {
      curator.close();
      throw e;
    }
    membership = new MembershipCache(curator);
  }

  private void lock() throws IOException {
    if (!ZooKeeperClients.call(() -> curator.blockUntilConnected(CALL_TIMEOUT_SECONDS, SECONDS))) {
      throw new IOException(
          "The cluster is not running, or is out of reach. No node was restarted.");
    }
    if (!holdsLock()) {
      throw new IOException(
          "Another `coref cluster restart` is under way. No node was restarted by this one.");
    }
  }

  /**
   * The lock goes with the session of a command that is killed or paused, so it may be taken anew.
   */
  private boolean holdsLock() throws IOException {
    return ZooKeeperClients.call(
        () -> {
          // A transaction, since only ZooKeeper's leader knows that a session has ended.
          curator.transaction().forOperations(curator.transactionOp().check().forPath("/"));
          long session = curator.getZookeeperClient().getZooKeeper().getSessionId();
          if (session != sessionOfLock
              && new InterProcessMutex(curator, LOCK).acquire(CALL_TIMEOUT_SECONDS, SECONDS)) {
            sessionOfLock = session;
          }
          return session == sessionOfLock;
        });
  }

  /** From a voter's node, since those keep track of the storage anyway. */
  @Override
  public ClusterState state() throws IOException {
    IOException failure = new IOException("no voter is known");
    for (NodeAddress voter : membership.get().voters()) {
      try {
        byte[] json = call(voter, NodePort.SHARD_SERVER, RpcMethod.CLUSTER_STATE, new byte[0]);
        return new ObjectMapper().readValue(json, ClusterState.class);
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  @Override
  public long runOf(Node node) throws IOException {
    return Longs.fromByteArray(
        call(node.address(), NodePort.SUPERVISOR, RpcMethod.RUN_ID, new byte[0]));
  }

  @Override
  public Optional<String> obstacleToRestart(Node node) throws IOException {
    byte[] text =
        call(
            node.address(),
            NodePort.SUPERVISOR,
            RpcMethod.CHECK_RESTART,
            Release.VERSION.getBytes(UTF_8));
    return text.length == 0 ? Optional.empty() : Optional.of(new String(text, UTF_8));
  }

  @Override
  public void restart(Node node, long run) throws IOException {
    if (!holdsLock()) {
      throw new BadInputException(
          "Another `coref cluster restart` has begun while this one was out of touch, and goes on in its place.");
    }
    if (sessionOfCheck != sessionOfLock) {
      List<String> problems = state().problems();
      if (!problems.isEmpty()) {
        throw new IOException(String.join("; ", problems));
      }
      sessionOfCheck = sessionOfLock;
    }
    call(node.address(), NodePort.SUPERVISOR, RpcMethod.RESTART, Longs.toByteArray(run));
  }

  @Override
  public boolean isReady(Node node) throws IOException {
    return call(node.address(), NodePort.SHARD_SERVER, RpcMethod.IS_READY, new byte[0])[0] == 1
        && client.ping(node.address(), NodePort.WORKER);
  }

  private byte[] call(NodeAddress node, NodePort port, RpcMethod method, byte[] payload)
      throws IOException {
    try {
      return client
          .call(node, port, method, payload)
          .orTimeout(CALL_TIMEOUT_SECONDS, SECONDS)
          .join();
    } catch (CompletionException e) {
      throw new IOException("a call to " + node + " failed: " + e.getCause().getMessage(), e);
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void sleep(Duration time) throws InterruptedException {
    Thread.sleep(time.toMillis());
  }

  @Override
  public void close() {
    membership.close();
    curator.close();
  }
}
