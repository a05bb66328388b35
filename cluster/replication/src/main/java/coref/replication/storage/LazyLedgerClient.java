package coref.replication.storage;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.MembershipCache;
import coref.replication.bookkeeper.LedgerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A BookKeeper client that connects in the background, so a process can start without a quorum. */
final class LazyLedgerClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LazyLedgerClient.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long RETRY_MILLIS = 500;

  private final CompletableFuture<LedgerClient> ledgers = new CompletableFuture<>();

  LazyLedgerClient(NodeConfig node, CuratorFramework curator) {
    Thread thread = new Thread(() -> connect(node, curator), "connect-to-bookkeeper");
    thread.setDaemon(true);
    thread.start();
  }

  private void connect(NodeConfig node, CuratorFramework curator) {
    try {
      while (!ledgers.isDone()) {
        try {
          LedgerClient connected = LedgerClient.connect(node);
          if (!node.zone().isEmpty()) {
            connected.spreadOverZones(new MembershipCache(curator));
          }
          if (!ledgers.complete(connected)) {
            connected.close();
          }
        } catch (IOException e) {
          LOG.info("Waiting for the cluster's storage: {}", e.getMessage());
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException | RuntimeException e) {
      ledgers.completeExceptionally(e);
    }
  }

  LedgerClient get() throws IOException {
    return LedgerClient.await(ledgers, TIMEOUT);
  }

  @Override
  public void close() {
    if (!ledgers.completeExceptionally(new IOException("The storage is closed"))) {
      var unused = ledgers.thenAccept(LedgerClient::close);
    }
  }
}
