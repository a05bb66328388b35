package coref.cluster.zookeeper;

import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.state.SessionConnectionStateErrorPolicy;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;

/** Connects a node's processes to ZooKeeper. */
public final class ZooKeepers {
  /** Longer than an election of ZooKeeper's leader takes, so that sessions outlive one. */
  public static final int SESSION_MILLIS = 10_000;

  private static final int CONNECT_MILLIS = 2_000;

  private ZooKeepers() {}

  /**
   * A started client that follows the voters as they change. It may not have connected yet. Its
   * calls fail within seconds when ZooKeeper is out of reach, and are never repeated for the
   * caller.
   */
  public static CuratorFramework connect(NodeConfig node) throws IOException {
    CuratorFramework curator =
        CuratorFrameworkFactory.builder()
            .connectString(connectString(node))
            .sessionTimeoutMs(SESSION_MILLIS)
            .connectionTimeoutMs(CONNECT_MILLIS)
            .retryPolicy(new RetryNTimes(0, 0))
            .connectionStateErrorPolicy(new SessionConnectionStateErrorPolicy())
            .defaultData(new byte[0])
            .build();
    curator.start();
    return curator;
  }

  /**
   * The voters as this node last knew them, for a library that makes its own client. From this call
   * on, every ZooKeeper client of this JVM presents the cluster's secret.
   */
  public static String connectString(NodeConfig node) throws IOException {
    return node.seeds().stream()
        .map(seed -> seed.hostAndPort(Port.VOTER_CLIENT))
        .collect(Collectors.joining(","));
  }

  /** Makes a Curator call, which declares that it throws anything. */
  public static <T> T call(Callable<T> call) throws IOException {
    try {
      return call.call();
    } catch (IOException | RuntimeException e) {
      throw e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for ZooKeeper");
    } catch (Exception e) {
      throw new IOException("ZooKeeper: " + e.getMessage(), e);
    }
  }

  /** Creates an empty znode and its parents, unless it is there. */
  public static void ensure(CuratorFramework curator, String path) throws IOException {
    call(
        () -> {
          try {
            return curator.create().creatingParentsIfNeeded().forPath(path);
          } catch (KeeperException.NodeExistsException e) {
            return path;
          }
        });
  }
}
