package coref.server.gateway.http;

import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps slow clients from crowding out the others. A connection is idle until the head of a request
 * is complete, however many bytes trickle in, and again from the end of the reply. When connections
 * run out, the longest idle is closed; when memory does, the one that has left a reply unread for
 * longest. Used on the event loop only.
 */
public final class ConnectionLimiter {
  private final GatewayLimits limits;
  private final Set<HttpConnection> open = new HashSet<>();
  private final Map<HttpConnection, Long> idleSince = new LinkedHashMap<>();
  private final Map<HttpConnection, Long> unread = new LinkedHashMap<>();
  private long unreadBytes;

  public ConnectionLimiter(GatewayLimits limits) {
    this.limits = limits;
  }

  public void opened(HttpConnection connection) {
    open.add(connection);
    idleSince.put(connection, System.nanoTime());
    connection.closeHandler(closed -> forget(connection));
    // A client that hangs up is no news.
    connection.exceptionHandler(failure -> {});
    if (open.size() > limits.connections()) {
      close(idleSince.keySet().iterator().next());
    }
  }

  public void begin(HttpServerRequest request) {
    idleSince.remove(request.connection());
  }

  /** Counts the bytes against the connection until they have left. */
  Future<Void> written(HttpConnection connection, long bytes, Future<Void> left) {
    if (!left.isComplete() && open.contains(connection)) {
      unread.merge(connection, bytes, Long::sum);
      unreadBytes += bytes;
      left.onComplete(done -> read(connection, bytes));
      while (unreadBytes > limits.bytesInFlight() && unread.size() > 1) {
        close(unread.keySet().iterator().next());
      }
    }
    return left;
  }

  private void read(HttpConnection connection, long bytes) {
    if (unread.containsKey(connection)) {
      unreadBytes -= bytes;
      unread.compute(connection, (same, held) -> held == bytes ? null : held - bytes);
    }
  }

  public void end(HttpServerRequest request) {
    if (open.contains(request.connection())) {
      idleSince.put(request.connection(), System.nanoTime());
    }
  }

  public void closeIdle() {
    long now = System.nanoTime();
    idleSince.entrySet().stream()
        .takeWhile(idle -> now - idle.getValue() > limits.idleTimeout().toNanos())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::close);
  }

  private void close(HttpConnection connection) {
    forget(connection);
    // Closing gracefully would wait for a client that does not read.
    var unused = ((ConnectionBase) connection).channelHandlerContext().close();
  }

  private void forget(HttpConnection connection) {
    open.remove(connection);
    idleSince.remove(connection);
    read(connection, unread.getOrDefault(connection, 0L));
  }
}
