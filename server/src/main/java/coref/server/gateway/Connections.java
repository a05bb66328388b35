package coref.server.gateway;

import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps idle connections from crowding out busy ones. A connection is idle until the head of a
 * request is complete, however many bytes trickle in, and again from the end of the reply. Used on
 * the event loop only.
 */
final class Connections {
  private final int most;
  private final Duration patience;
  private final Set<HttpConnection> open = new HashSet<>();
  private final Map<HttpConnection, Long> idleSince = new LinkedHashMap<>();

  Connections(int most, Duration patience) {
    this.most = most;
    this.patience = patience;
  }

  void opened(HttpConnection connection) {
    open.add(connection);
    idleSince.put(connection, System.nanoTime());
    connection.closeHandler(closed -> forget(connection));
    // A client that hangs up is no news.
    connection.exceptionHandler(failure -> {});
    if (open.size() > most) {
      close(idleSince.keySet().iterator().next());
    }
  }

  /** Refuses, and hangs up, if the client sends requests without reading their replies. */
  boolean begin(HttpServerRequest request) {
    if (request.response().writeQueueFull()) {
      close(request.connection());
      return false;
    }
    idleSince.remove(request.connection());
    return true;
  }

  void end(HttpServerRequest request) {
    if (open.contains(request.connection())) {
      idleSince.put(request.connection(), System.nanoTime());
    }
  }

  void closeIdle() {
    long now = System.nanoTime();
    idleSince.entrySet().stream()
        .takeWhile(idle -> now - idle.getValue() > patience.toNanos())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::close);
  }

  private void close(HttpConnection connection) {
    forget(connection);
    connection.close();
  }

  private void forget(HttpConnection connection) {
    open.remove(connection);
    idleSince.remove(connection);
  }
}
