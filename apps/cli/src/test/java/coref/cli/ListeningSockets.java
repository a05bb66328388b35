package coref.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Where processes really listen, as Linux tells it. */
final class ListeningSockets {
  private static final String TCP_LISTENING = "0A";

  private ListeningSockets() {}

  static List<InetSocketAddress> of(List<ProcessHandle> processes) throws IOException {
    Set<String> open = new HashSet<>();
    for (ProcessHandle process : processes) {
      open.addAll(openFiles(process));
    }
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String table : List.of("tcp", "tcp6", "udp", "udp6")) {
      Path file = Path.of("/proc/net", table);
      for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
        String[] columns = line.strip().split(" +", -1);
        boolean listens = table.startsWith("udp") || columns[3].equals(TCP_LISTENING);
        if (listens && open.contains("socket:[" + columns[9] + "]")) {
          addresses.add(parse(columns[1]));
        }
      }
    }
    return addresses;
  }

  private static List<String> openFiles(ProcessHandle process) throws IOException {
    List<String> targets = new ArrayList<>();
    try (Stream<Path> links = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      for (Path link : links.toList()) {
        try {
          targets.add(Files.readSymbolicLink(link).toString());
        } catch (NoSuchFileException closedMeanwhile) {
          // Then it is not listening.
        }
      }
    }
    return targets;
  }

  /** Hexadecimal words in the machine's byte order, a colon, and the port. */
  private static InetSocketAddress parse(String text) throws IOException {
    int colon = text.indexOf(':');
    ByteBuffer host = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) {
      host.putInt(Integer.parseUnsignedInt(text, at, at + 8, 16));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(host.array()), Integer.parseInt(text.substring(colon + 1), 16));
  }
}
