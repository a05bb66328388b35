package coref.cluster.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.rpc.EventLoop;
import coref.cluster.rpc.RpcClient;
import coref.cluster.rpc.RpcClient.PeerAddress;
import coref.cluster.rpc.RpcMethod;
import coref.cluster.rpc.RpcServer.RpcHandler;
import coref.cluster.tls.NodeTls;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import org.apache.curator.utils.ThreadUtils;

/**
 * How nodes request the web pages of a Spark master. With TLS between nodes, they call the
 * supervisor beside the master, which makes the request on its own machine. Spark's HTTPS would
 * open a further port, which answers anyone.
 */
public final class SparkPages {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int RELAY_THREADS = 4;
  private static final int RELAY_QUEUE = 64;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<NodeConfig, RpcClient> CLIENTS = new HashMap<>();

  /** Fetches a page, or posts a form to it if there is one. */
  interface Client {
    Response send(URI page, String form) throws IOException;
  }

  record Response(int status, String body) {}

  private record Request(String path, String form) {}

  private SparkPages() {}

  static Client ofExternalMasters() {
    return direct(null);
  }

  static Client ofOwnMasters(NodeConfig node) throws IOException {
    return NodeTls.isOn(node)
        ? throughSupervisors(rpcClient(node))
        : direct(SparkUiAuthFilter.nodeAuthorization(node));
  }

  private static synchronized RpcClient rpcClient(NodeConfig node) throws IOException {
    if (!CLIENTS.containsKey(node)) {
      Duration timeout = Duration.ofMillis(TIMEOUT_MILLIS);
      CLIENTS.put(node, new RpcClient(new EventLoop(), node, timeout, timeout.multipliedBy(4)));
    }
    return CLIENTS.get(node);
  }

  private static Client direct(String authorization) {
    return (page, form) -> {
      HttpURLConnection connection =
          (HttpURLConnection) page.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      connection.setInstanceFollowRedirects(false);
      if (authorization != null) {
        connection.setRequestProperty("Authorization", authorization);
      }
      if (form != null) {
        connection.setDoOutput(true);
        connection.getOutputStream().write(form.getBytes(UTF_8));
      }
      int status = connection.getResponseCode();
      if (status >= HttpURLConnection.HTTP_BAD_REQUEST) {
        connection.disconnect();
        return new Response(status, "");
      }
      try (InputStream in = connection.getInputStream()) {
        return new Response(status, new String(in.readAllBytes(), UTF_8));
      }
    };
  }

  private static Client throughSupervisors(RpcClient client) {
    return (page, form) -> {
      int port = page.getPort() - NodePort.MASTER_PAGES.ordinal() + NodePort.SUPERVISOR.ordinal();
      byte[] request = JSON.writeValueAsBytes(new Request(page.getRawPath(), form));
      var reply = client.call(new PeerAddress(page.getHost(), port), RpcMethod.SPARK_PAGE, request);
      try {
        return JSON.readValue(reply.get(TIMEOUT_MILLIS, MILLISECONDS), Response.class);
      } catch (ExecutionException e) {
        throw new IOException(e.getCause().getMessage(), e);
      } catch (TimeoutException e) {
        throw new IOException(page + " did not answer in time", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for " + page);
      }
    };
  }

  /**
   * The supervisor's end. While its master stands still, it refuses what does not fit the queue.
   */
  public static RpcHandler relay(NodeConfig node) throws IOException {
    Client master = direct(SparkUiAuthFilter.nodeAuthorization(node));
    URI root = URI.create("http://" + node.address().hostAndPort(NodePort.MASTER_PAGES));
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            RELAY_THREADS,
            RELAY_THREADS,
            0,
            SECONDS,
            new ArrayBlockingQueue<>(RELAY_QUEUE),
            ThreadUtils.newGenericThreadFactory("spark-pages"));
    return (method, payload) ->
        CompletableFuture.supplyAsync(
            () -> {
              try {
                Request request = JSON.readValue(payload, Request.class);
                return JSON.writeValueAsBytes(
                    master.send(root.resolve(request.path), request.form));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            threads);
  }
}
