package coref.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coref.config.ClusterSecret;
import coref.rpc.tls.NodeTls;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.SSLEngineOptions;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Consumer;

/**
 * One end of a connection between peers. Each end first proves that it knows the secret, by signing
 * both ends' random challenges; the secret itself is never sent. Frames follow. All of it runs
 * inside TLS, unless that is switched off. Then the proofs also name the address that was called,
 * so that whoever listens in a stopped node's place cannot pass a handshake on to another.
 *
 * <pre>
 * caller: "coref/5 " challenge      called: challenge
 * caller: proof                     called: proof
 * frame:  length (4 bytes), id (4), code (1), payload
 * </pre>
 *
 * A call's code is its {@link RpcMethod}. Its reply has the same id, and {@link #DONE}, {@link
 * #FAILED} or {@link #BUSY}. Replies come in any order.
 */
final class RpcConnection {
  static final int DONE = 0;
  static final int FAILED = 1;
  static final int BUSY = 2;

  /** Its number changes with the meaning of the calls, so that no older node is heard. */
  private static final String GREETING = "coref/5 ";

  private static final int CHALLENGE_CHARS = 32;
  private static final int ID_AND_CODE_BYTES = 5;
  private static final int SPARE_BYTES = 512;
  private static final int NO_CALL = 0;
  private static final long KEEP_ALIVE_NANOS = 500_000_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  record Frame(int id, int code, byte[] payload) {}

  private final EventLoop loop;
  private final NetSocket socket;
  private final ClusterSecret secret;
  private final PieceReader pieces = new PieceReader();
  private Buffer unwritten;
  private boolean frameUnderWay;
  private long signalledAt;

  RpcConnection(EventLoop loop, NetSocket socket, ClusterSecret secret) {
    this.loop = loop;
    this.socket = socket;
    this.secret = secret;
    socket.handler(pieces);
    socket.exceptionHandler(failure -> socket.close());
  }

  static SSLEngineOptions tlsEngine() {
    return NodeTls.hasNativeEngine() ? new OpenSSLEngineOptions() : new JdkSSLEngineOptions();
  }

  /** The caller's side of the handshake, with the peer at this host and port. */
  void handshakeAsClient(String called, Runnable trusted) {
    String ours = challenge();
    socket.write(GREETING + ours);
    pieces.expect(
        CHALLENGE_CHARS,
        theirs -> {
          String both = ours + new String(theirs, ISO_8859_1) + unlessTls(called);
          socket.write(proof("caller", both));
          expectExactly(proof("called", both), trusted);
        });
  }

  /** The other side. A stranger is sent nothing that depends on the secret. */
  void handshakeAsServer(String called, Runnable trusted) {
    expectExactly(
        GREETING,
        () -> pieces.expect(CHALLENGE_CHARS, theirs -> challenge(theirs, called, trusted)));
  }

  private void challenge(byte[] theirs, String called, Runnable trusted) {
    String ours = challenge();
    String both = new String(theirs, ISO_8859_1) + ours + unlessTls(called);
    socket.write(ours);
    expectExactly(
        proof("caller", both),
        () -> {
          socket.write(proof("called", both));
          trusted.run();
        });
  }

  private String unlessTls(String called) {
    return socket.isSsl() ? "" : called;
  }

  private static String challenge() {
    byte[] random = new byte[CHALLENGE_CHARS / 2];
    RANDOM.nextBytes(random);
    return HexFormat.of().formatHex(random);
  }

  private String proof(String side, String challenges) {
    return secret.derive("peer/" + side + "/" + challenges);
  }

  /** Tells of each piece that arrives from now on, also in the middle of a long frame. */
  void onBytes(Runnable listener) {
    socket.handler(
        bytes -> {
          pieces.handle(bytes);
          listener.run();
        });
  }

  /**
   * The caller's ping waits behind a long frame, and would seem unanswered on a slow link. So while
   * such a frame arrives, this end sends a reply to no call now and then.
   */
  void keepCallerWaiting() {
    onBytes(
        () -> {
          if (frameUnderWay && System.nanoTime() - signalledAt > KEEP_ALIVE_NANOS) {
            signalledAt = System.nanoTime();
            send(new Frame(NO_CALL, DONE, new byte[0]));
          }
        });
  }

  void receive(Consumer<Frame> frames) {
    frameUnderWay = false;
    pieces.expect(
        Integer.BYTES + ID_AND_CODE_BYTES,
        bytes -> {
          frameUnderWay = true;
          signalledAt = System.nanoTime();
          ByteBuffer header = ByteBuffer.wrap(bytes);
          pieces.expect(
              header.getInt() - ID_AND_CODE_BYTES,
              payload -> {
                receive(frames);
                frames.accept(new Frame(header.getInt(), header.get(), payload));
              });
        });
  }

  /** Frames that are sent before the event loop gets to them leave in one write. Thread-safe. */
  synchronized void send(Frame frame) {
    if (unwritten == null) {
      unwritten = Buffer.buffer(SPARE_BYTES + frame.payload.length);
      loop.execute(() -> socket.write(takeUnwritten()));
    }
    unwritten
        .appendInt(ID_AND_CODE_BYTES + frame.payload.length)
        .appendInt(frame.id)
        .appendByte((byte) frame.code)
        .appendBytes(frame.payload);
  }

  private synchronized Buffer takeUnwritten() {
    RpcCounts.WRITES.increment();
    Buffer frames = unwritten;
    unwritten = null;
    return frames;
  }

  private void expectExactly(String text, Runnable then) {
    pieces.expect(
        text.length(),
        received -> {
          if (MessageDigest.isEqual(text.getBytes(ISO_8859_1), received)) {
            then.run();
          } else {
            socket.close();
          }
        });
  }
}
