package coref.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import org.apache.curator.utils.ThreadUtils;

/**
 * Tells one record to whoever knows the secret, for what nodes must learn while ZooKeeper is down.
 *
 * <p>The asker sends a nonce and its MAC. The answer is JSON and a MAC over the nonce and the JSON,
 * so it cannot be an old one. Anyone else gets no byte.
 */
public final class StatusPort implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 1_000;
  private static final int MAX_CONNECTIONS = 256;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final ExecutorService ASKERS = threads(Integer.MAX_VALUE);

  private final ServerSocket listener = new ServerSocket();
  private final ExecutorService answerers = threads(2 * MAX_CONNECTIONS);
  private final Queue<Socket> open = new ArrayDeque<>();
  private final ClusterSecret secret;
  private final Supplier<?> status;

  public StatusPort(InetSocketAddress address, ClusterSecret secret, Supplier<?> status)
      throws IOException {
    this.secret = secret;
    this.status = status;
    listener.setReuseAddress(true);
    try {
      listener.bind(address, MAX_CONNECTIONS);
    } catch (IOException e) {
      listener.close();
      throw new IOException("Cannot listen on %s: %s".formatted(address, e.getMessage()), e);
    }
    answerers.execute(this::accept);
  }

  /** The status of each node that answers in time. They are asked at once. */
  public static <T> Map<NodeAddress, T> askAll(
      Collection<NodeAddress> nodes, NodePort port, ClusterSecret secret, Class<T> type) {
    Map<NodeAddress, CompletableFuture<Optional<T>>> asked = new HashMap<>();
    for (NodeAddress node : nodes) {
      asked.put(node, askAsync(node, port, secret, type));
    }
    Map<NodeAddress, T> answers = new HashMap<>();
    asked.forEach((node, answer) -> answer.join().ifPresent(status -> answers.put(node, status)));
    return answers;
  }

  public static <T> CompletableFuture<Optional<T>> askAsync(
      NodeAddress node, NodePort port, ClusterSecret secret, Class<T> type) {
    return CompletableFuture.supplyAsync(() -> ask(node, port, secret, type), ASKERS);
  }

  public static <T> Optional<T> ask(
      NodeAddress node, NodePort port, ClusterSecret secret, Class<T> type) {
    try (Socket socket = new Socket()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(node.socket(port), TIMEOUT_MILLIS);
      String nonce = UUID.randomUUID().toString();
      send(socket, secret, "ask/", nonce);
      return Optional.ofNullable(JSON.readValue(receive(socket, secret, "answer/" + nonce), type));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Whether the node's machine accepts or refuses a connection before TCP would try again. */
  public static CompletableFuture<Boolean> isReachable(NodeAddress node, NodePort port) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (Socket socket = new Socket()) {
            socket.connect(node.socket(port), TIMEOUT_MILLIS * 9 / 10);
            return true;
          } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
          }
        },
        ASKERS);
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        evictOldestFor(socket);
        try {
          answerers.execute(() -> answer(socket));
        } catch (RejectedExecutionException e) {
          socket.close();
        }
      } catch (IOException e) {
        // Closed, or this one connection failed: the loop's condition tells which.
      }
    }
  }

  /** An honest asker is done within moments, so the oldest is likely a stranger who trickles. */
  private void evictOldestFor(Socket socket) throws IOException {
    open.removeIf(Socket::isClosed);
    if (open.size() == MAX_CONNECTIONS) {
      open.remove().close();
    }
    open.add(socket);
  }

  private void answer(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      String nonce = receive(socket, secret, "ask/");
      send(socket, secret, "answer/" + nonce, JSON.writeValueAsString(status.get()));
    } catch (IOException e) {
      // A stranger, or an asker who gave up. Neither is owed anything.
    }
  }

  private static void send(Socket socket, ClusterSecret secret, String context, String text)
      throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeUTF(text);
    out.writeUTF(secret.derive("status/" + context + text));
  }

  private static String receive(Socket socket, ClusterSecret secret, String context)
      throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    String text = in.readUTF();
    byte[] expected = secret.derive("status/" + context + text).getBytes(UTF_8);
    if (!MessageDigest.isEqual(expected, in.readUTF().getBytes(UTF_8))) {
      throw new IOException("The peer does not know the secret");
    }
    return text;
  }

  private static ExecutorService threads(int most) {
    return new ThreadPoolExecutor(
        0,
        most,
        10_000,
        MILLISECONDS,
        new SynchronousQueue<>(),
        ThreadUtils.newGenericThreadFactory("status"));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    answerers.shutdownNow();
  }
}
