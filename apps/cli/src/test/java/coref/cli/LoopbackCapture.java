package coref.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/** Records the TCP traffic to and from some ports, as tcpdump does. Needs Linux, and root. */
final class LoopbackCapture {
  private static final int AF_PACKET = 17;
  private static final int SOCK_DGRAM = 2;
  private static final int IPV4_IN_NETWORK_ORDER = 0x0008;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUFFORCE = 33;
  private static final int TCP = 6;
  private static final int SYN = 2;

  /**
   * The data of one packet.
   *
   * @param port the one that was listened on
   * @param opening whether these are the first bytes that a caller sent on its connection
   */
  record Payload(int port, boolean opening, String bytes) {}

  /** The C library. */
  public interface Sockets extends Library {
    int socket(int domain, int type, int protocol);

    int setsockopt(int socket, int level, int name, int[] value, int length);

    long recv(int socket, byte[] buffer, long length, int flags);

    int close(int socket);
  }

  private final Sockets libc;
  private final int socket;
  private final IntPredicate ports;
  private final Thread reader = new Thread(this::read, "capture");
  private final List<Payload> payloads = new ArrayList<>();
  private final Map<Integer, Integer> firstSequenceByPorts = new HashMap<>();
  private volatile boolean stopped;

  private LoopbackCapture(Sockets libc, int socket, IntPredicate ports) {
    this.libc = libc;
    this.socket = socket;
    this.ports = ports;
  }

  /** Empty if this process may not capture. */
  static Optional<LoopbackCapture> start(IntPredicate ports) {
    if (!Platform.isLinux()) {
      return Optional.empty();
    }
    Sockets libc = Native.load(Platform.C_LIBRARY_NAME, Sockets.class);
    int socket = libc.socket(AF_PACKET, SOCK_DGRAM, IPV4_IN_NETWORK_ORDER);
    if (socket < 0) {
      return Optional.empty();
    }
    libc.setsockopt(socket, SOL_SOCKET, SO_RCVBUFFORCE, new int[] {64 << 20}, Integer.BYTES);
    LoopbackCapture capture = new LoopbackCapture(libc, socket, ports);
    capture.reader.setDaemon(true);
    capture.reader.start();
    return Optional.of(capture);
  }

  List<Payload> stop() throws InterruptedException {
    stopped = true;
    reader.join();
    libc.close(socket);
    return payloads;
  }

  private void read() {
    byte[] packet = new byte[1 << 16];
    while (!stopped) {
      int length = (int) libc.recv(socket, packet, packet.length, MSG_DONTWAIT);
      if (length < 0) {
        LockSupport.parkNanos(10_000_000);
      } else if (packet[9] == TCP) {
        record(ByteBuffer.wrap(packet), length);
      }
    }
  }

  private void record(ByteBuffer packet, int length) {
    int tcp = 4 * (packet.get(0) & 0xf);
    int from = packet.getChar(tcp);
    int to = packet.getChar(tcp + 2);
    if (!ports.test(from) && !ports.test(to)) {
      return;
    }
    int sequence = packet.getInt(tcp + 4);
    int data = tcp + 4 * ((packet.get(tcp + 12) & 0xf0) >> 4);
    if (packet.get(tcp + 13) == SYN) {
      firstSequenceByPorts.put(packet.getInt(tcp), sequence + 1);
    } else if (length > data) {
      payloads.add(
          new Payload(
              ports.test(to) ? to : from,
              Integer.valueOf(sequence).equals(firstSequenceByPorts.get(packet.getInt(tcp))),
              new String(packet.array(), data, length - data, ISO_8859_1)));
    }
  }
}
