package coref.server.gateway.http;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps slow clients from crowding out the others. A connection is idle until the head of a request
 * is complete, however many bytes trickle in, and again from the end of the reply. When connections
 * run out, one is closed of the idle ones or of one caller's busy ones, whichever are more; when
 * memory does, of the caller who holds most the one that has held some for longest. All who have
 * shown no token count as one caller. Used on the event loop only.
 */
public final class ConnectionLimiter {
  /** For all heads of requests, and the bytes that are not decoded yet. */
  private static final long MAX_INPUT_BYTES = 32 << 20;

  private static final String STRANGERS = "";

  /** A client that has taken nothing of its reply for so long counts as not reading. */
  private static final Duration STALL_TIME = Duration.ofSeconds(5);

  /** Such clients together may keep this part of the memory. */
  private static final int STALLED_PART = 4;

  private record PendingWrite(long since, long replyBytes) {}

  private final GatewayLimits limits;
  private final Map<HttpConnection, PacedRequestDecoder> open = new HashMap<>();
  private final Map<HttpConnection, Long> idleSince = new LinkedHashMap<>();
  private final Map<HttpConnection, HttpServerRequest> busy = new LinkedHashMap<>();
  private final Map<HttpConnection, String> lastCallers = new HashMap<>();
  private final MemoryShares input = new MemoryShares(MAX_INPUT_BYTES);
  private final Map<HttpConnection, PendingWrite> writing = new LinkedHashMap<>();
  private final MemoryShares unread;

  public ConnectionLimiter(GatewayLimits limits) {
    this.limits = limits;
    this.unread =
        new MemoryShares(Math.min(limits.bytesInFlight(), limits.memoryBytes() / STALLED_PART));
  }

  public void opened(HttpConnection connection, HttpServerOptions options) {
    PacedAcceptor.installAbove(context(connection).channel());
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
    return busy.keySet().stream().collect(groupingBy(this::callerOf)).values().stream()
        .max(comparingInt(List::size))
        .filter(ofOneCaller -> ofOneCaller.size() >= idleSince.size())
        .map(this::oldestUploadOrNewest)
        .orElseGet(() -> idleSince.keySet().iterator().next());
  }

  private HttpConnection oldestUploadOrNewest(List<HttpConnection> connections) {
    return connections.stream()
        .filter(it -> !busy.get(it).isEnded())
        .findFirst()
        .orElse(connections.get(connections.size() - 1));
  }

  private String callerOf(HttpConnection connection) {
    return lastCallers.getOrDefault(connection, STRANGERS);
  }

  public void begin(HttpServerRequest request) {
    if (isOpen(request)) {
      idleSince.remove(request.connection());
      busy.put(request.connection(), request);
    }
  }

  /** Lets the body come. The caller is null on a route that needs no token. */
  public void admit(HttpServerRequest request, Caller caller) {
    PacedRequestDecoder decoder = open.get(request.connection());
    if (decoder != null) {
      lastCallers.put(request.connection(), caller == null ? STRANGERS : caller.account());
      decoder.admitted();
    }
  }

  public boolean isOpen(HttpServerRequest request) {
    return open.containsKey(request.connection());
  }

  /** Watches the write of one slice of a reply that has so many bytes in all. */
  Future<Void> watch(HttpConnection connection, long replyBytes, Future<Void> write) {
    if (write.isComplete()) {
      return write;
    }
    writing.put(connection, new PendingWrite(System.nanoTime(), replyBytes));
    return write.andThen(
        done -> {
          writing.remove(connection);
          unread.set(connection, 0);
        });
  }

  /**
   * Closes connections that do not read their replies: after the idle timeout, or sooner if the
   * replies hold too much memory. A connection that waits for this gateway is never closed for its
   * silence.
   */
  public void closeStalled() {
    long now = System.nanoTime();
    long timeout = limits.idleTimeout().toNanos();
    List.copyOf(Maps.filterValues(writing, it -> now - it.since > timeout).keySet())
        .forEach(this::close);
    ImmutableMap.copyOf(Maps.filterValues(writing, it -> now - it.since > STALL_TIME.toNanos()))
        .forEach((connection, write) -> unread.set(connection, write.replyBytes));
  }

  public void end(HttpServerRequest request) {
    PacedRequestDecoder decoder = open.get(request.connection());
    if (decoder != null) {
      busy.remove(request.connection());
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
    busy.remove(connection);
    lastCallers.remove(connection);
  }

  /** What the open connections hold of one kind of memory, in the order in which they began to. */
  private final class MemoryShares {
    private final Map<HttpConnection, Long> shares = new LinkedHashMap<>();
    private final long limit;
    private long total;

    MemoryShares(long limit) {
      this.limit = limit;
    }

    void set(HttpConnection connection, long bytes) {
      if (!open.containsKey(connection)) {
        return;
      }
      long growth = bytes - shares.getOrDefault(connection, 0L);
      shares.compute(connection, (same, before) -> bytes == 0 ? null : bytes);
      total += growth;
      while (growth > 0 && total > limit) {
        close(oldestOfGreediestCaller());
      }
    }

    private HttpConnection oldestOfGreediestCaller() {
      Map<String, Long> totals = new HashMap<>();
      shares.forEach((holder, bytes) -> totals.merge(callerOf(holder), bytes, Long::sum));
      String most = Collections.max(totals.entrySet(), Map.Entry.comparingByValue()).getKey();
      return shares.keySet().stream()
          .filter(holder -> callerOf(holder).equals(most))
          .findFirst()
          .orElseThrow();
    }
  }
}
