package coref.server.gateway.http;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps slow clients from crowding out the others. A connection is idle until the head of a request
 * is complete, however many bytes trickle in, and again from the end of the reply. When connections
 * run out, one is closed of the idle ones or of one caller's unfinished uploads, whichever are
 * more; when memory does, the one that has held some for longest. Used on the event loop only.
 */
public final class ConnectionLimiter {
  /** For all heads of requests, and the bytes that are not decoded yet. */
  private static final long MAX_INPUT_BYTES = 32 << 20;

  private record Admitted(HttpServerRequest request, String caller) {}

  private final GatewayLimits limits;
  private final Map<HttpConnection, PacedRequestDecoder> open = new HashMap<>();
  private final Map<HttpConnection, Long> idleSince = new LinkedHashMap<>();
  private final Map<HttpConnection, Admitted> admitted = new LinkedHashMap<>();
  private final MemoryShares input = new MemoryShares(MAX_INPUT_BYTES);
  private final MemoryShares unread;

  public ConnectionLimiter(GatewayLimits limits) {
    this.limits = limits;
    this.unread = new MemoryShares(limits.bytesInFlight());
  }

  public void opened(HttpConnection connection, HttpServerOptions options) {
    PacedRequestDecoder decoder =
        new PacedRequestDecoder(options, bytes -> input.set(connection, bytes));
    context(connection).pipeline().replace("httpDecoder", "httpDecoder", decoder);
    open.put(connection, decoder);
    idleSince.put(connection, System.nanoTime());
    connection.closeHandler(closed -> forget(connection));
    // A client that hangs up is no news.
    connection.exceptionHandler(failure -> {});
    if (open.size() > limits.connections()) {
      close(mostDispensable());
    }
  }

  private HttpConnection mostDispensable() {
    return admitted.values().stream()
        .filter(it -> !it.request.isEnded())
        .collect(groupingBy(Admitted::caller, mapping(it -> it.request.connection(), toList())))
        .values()
        .stream()
        .max(comparingInt(List::size))
        .filter(uploads -> uploads.size() >= idleSince.size())
        .map(uploads -> uploads.get(0))
        .orElseGet(() -> idleSince.keySet().iterator().next());
  }

  public void begin(HttpServerRequest request) {
    idleSince.remove(request.connection());
  }

  /** Lets the body come. The caller is null on a route that needs no token. */
  public void admit(HttpServerRequest request, Caller caller) {
    PacedRequestDecoder decoder = open.get(request.connection());
    if (decoder != null) {
      String who = caller == null ? "" : caller.account();
      admitted.put(request.connection(), new Admitted(request, who));
      decoder.admitted();
    }
  }

  public boolean isOpen(HttpServerRequest request) {
    return open.containsKey(request.connection());
  }

  /** Counts the bytes against the connection until they have left. */
  Future<Void> written(HttpConnection connection, long bytes, Future<Void> left) {
    if (!left.isComplete()) {
      unread.add(connection, bytes);
      left.onComplete(done -> unread.add(connection, -bytes));
    }
    return left;
  }

  public void end(HttpServerRequest request) {
    PacedRequestDecoder decoder = open.get(request.connection());
    if (decoder != null) {
      admitted.remove(request.connection());
      idleSince.put(request.connection(), System.nanoTime());
      decoder.answered();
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
    var unused = context(connection).close();
  }

  private static ChannelHandlerContext context(HttpConnection connection) {
    return ((ConnectionBase) connection).channelHandlerContext();
  }

  private void forget(HttpConnection connection) {
    input.set(connection, 0);
    unread.set(connection, 0);
    open.remove(connection);
    idleSince.remove(connection);
    admitted.remove(connection);
  }

  /** What the open connections hold of one kind of memory, in the order in which they began to. */
  private final class MemoryShares {
    private final Map<HttpConnection, Long> shares = new LinkedHashMap<>();
    private final long limit;
    private long total;

    MemoryShares(long limit) {
      this.limit = limit;
    }

    void add(HttpConnection connection, long bytes) {
      set(connection, shares.getOrDefault(connection, 0L) + bytes);
    }

    void set(HttpConnection connection, long bytes) {
      if (!open.containsKey(connection)) {
        return;
      }
      long growth = bytes - shares.getOrDefault(connection, 0L);
      shares.compute(connection, (same, before) -> bytes == 0 ? null : bytes);
      total += growth;
      while (growth > 0 && total > limit && shares.size() > 1) {
        close(shares.keySet().iterator().next());
      }
    }
  }
}
