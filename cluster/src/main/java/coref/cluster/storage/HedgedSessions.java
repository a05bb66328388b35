package coref.cluster.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.config.NodeConfig;
import coref.cluster.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * Two sessions with different voters. A session takes seconds to leave a silent voter, and a query
 * cannot wait so long: a request that is late on one is repeated on the other.
 */
class HedgedSessions implements AutoCloseable {
  private static final Duration HEDGE_AFTER = Duration.ofMillis(100);
  private static final Duration DEADLINE = Duration.ofMillis(1_800);
  private static final Duration RETRY_AFTER = Duration.ofMillis(20);

  /** After this long without an answer the node is cut off, and no request is kept waiting. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(6);

  private static final int FIRST_CONNECT_MILLIS = 5_000;

  private final List<CuratorFramework> sessions = new ArrayList<>();
  private volatile int preferred;
  private volatile long answeredNanos = System.nanoTime();

  /** Waits a little for a connection, so that the first request need not fail. */
  HedgedSessions(NodeConfig node) throws IOException {
    int millis = ZooKeeperClients.shortSessionMillis(node);
    sessions.add(ZooKeeperClients.connect(node, millis, at -> at % 2 == 0));
    sessions.add(ZooKeeperClients.connect(node, millis, at -> at % 2 == 1));
    ZooKeeperClients.call(
        () -> sessions.get(0).blockUntilConnected(FIRST_CONNECT_MILLIS, MILLISECONDS));
  }

  /** The first success of a request that is safe to repeat. A short election only delays it. */
  <T> T call(Function<ZooKeeper, CompletableFuture<T>> request) throws IOException {
    long deadline = System.nanoTime() + DEADLINE.toNanos();
    while (true) {
      try {
        return race(request, deadline);
      } catch (IOException e) {
        long now = System.nanoTime();
        if (!isLostConnection(e)
            || now - deadline > 0
            || now - answeredNanos > ELECTION_TIMEOUT.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_AFTER.toNanos());
      }
    }
  }

  private static boolean isLostConnection(IOException failure) {
    return failure.getCause() instanceof KeeperException cause && cause.code() != Code.NONODE;
  }

  private <T> T race(Function<ZooKeeper, CompletableFuture<T>> request, long deadline)
      throws IOException {

    CompletableFuture<T> result = new CompletableFuture<>();
    AtomicInteger failures = new AtomicInteger();
    int first = preferred;
    try {
      return LedgerClient.await(send(first, request, result, failures), HEDGE_AFTER);
    } catch (IOException lateOrFailed) {
      var unused = send(1 - first, request, result, failures);
      return LedgerClient.await(result, Duration.ofNanos(deadline - System.nanoTime()));
    }
  }

  private <T> CompletableFuture<T> send(
      int session,
      Function<ZooKeeper, CompletableFuture<T>> request,
      CompletableFuture<T> result,
      AtomicInteger failures)
      throws IOException {
    var client = sessions.get(session).getZookeeperClient();
    CompletableFuture<T> reply =
        client.isConnected()
            ? request.apply(ZooKeeperClients.call(client::getZooKeeper))
            : CompletableFuture.failedFuture(KeeperException.create(Code.CONNECTIONLOSS));
    return reply.whenComplete(
        (value, failure) -> {
          if (failure == null && result.complete(value)) {
            preferred = session;
            answeredNanos = System.nanoTime();
          } else if (failure != null && failures.incrementAndGet() == sessions.size()) {
            result.completeExceptionally(failure);
          }
        });
  }

  static CompletableFuture<Code> commit(ZooKeeper session, Op... ops) {
    CompletableFuture<Code> result = new CompletableFuture<>();
    session.multi(
        List.of(ops), (code, path, context, all) -> result.complete(Code.get(code)), null);
    return result;
  }

  static CompletableFuture<byte[]> read(ZooKeeper session, String znode) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    session.getData(
        znode,
        false,
        (code, path, context, bytes, stat) -> {
          if (Code.get(code) == Code.OK) {
            result.complete(bytes);
          } else {
            result.completeExceptionally(KeeperException.create(Code.get(code), path));
          }
        },
        null);
    return result;
  }

  @Override
  public void close() {
    sessions.forEach(CuratorFramework::close);
  }
}
