package coref.cluster.storage;

import coref.cluster.bookkeeper.Ledgers;
import coref.cluster.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A BookKeeper client that connects in the background, so a process can start without a quorum. */
final class LazyLedgers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LazyLedgers.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long RETRY_MILLIS = 500;

  private final CompletableFuture<Ledgers> ledgers = new CompletableFuture<>();

  LazyLedgers(NodeConfig node) {
    Thread thread = new Thread(() -> connect(node), "connect-to-bookkeeper");
    thread.setDaemon(true);
    thread.start();
  }

  private void connect(NodeConfig node) {
    try {
      while (!ledgers.isDone()) {
        try {
          Ledgers connected = Ledgers.connect(node);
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

  Ledgers get() throws IOException {
    return Ledgers.await(ledgers, PATIENCE);
  }

  void onceConnected(Consumer<Ledgers> action) {
    var unused = ledgers.thenAccept(action);
  }

  @Override
  public void close() {
    if (!ledgers.completeExceptionally(new IOException("The storage is closed"))) {
      onceConnected(Ledgers::close);
    }
  }
}
