package coref.cluster.shifts;

import coref.cluster.shifts.Block.Holder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.util.ThreadUtils;

/**
 * Spark's connections to the other executors' block ports, made side by side. Logging in takes
 * several round trips, and a first task may need hundreds of connections.
 */
final class BlockConnections {
  private static final int AT_ONCE = 32;
  private static final int IDLE_SECONDS = 10;
  private static final Executor CONNECTORS =
      ThreadUtils.newDaemonCachedThreadPool("connector", AT_ONCE, IDLE_SECONDS);

  private final TransportClientFactory factory;
  private final Map<Holder, CompletableFuture<TransportClient>> connections = new HashMap<>();

  BlockConnections(BlockManager blocks) {
    try {
      factory =
          (TransportClientFactory)
              FieldUtils.readField(blocks.blockTransferService(), "clientFactory", true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("This version of Spark connects in another way", e);
    }
  }

  synchronized CompletableFuture<TransportClient> to(Holder holder) {
    CompletableFuture<TransportClient> last = connections.get(holder);
    if (last == null
        || (last.isDone() && (last.isCompletedExceptionally() || !last.join().isActive()))) {
      connections.put(holder, CompletableFuture.supplyAsync(() -> connect(holder), CONNECTORS));
    }
    return connections.get(holder);
  }

  private TransportClient connect(Holder holder) {
    try {
      return factory.createClient(holder.host(), holder.port());
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
