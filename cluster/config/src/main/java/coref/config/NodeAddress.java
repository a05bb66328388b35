package coref.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import coref.common.BadInputException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a node listens and is reached: a host, and the first of its {@link NodePort}s. */
public record NodeAddress(String host, int basePort) implements Serializable {
  public static final int DEFAULT_PORT = 7700;

  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._-]+");
  private static final Pattern HOST_AND_PORT = Pattern.compile("(.*):(\\d{1,5})");

  public NodeAddress {
    if (!HOST.matcher(host).matches() || host.equals("0.0.0.0")) {
      throw new BadInputException(
          "The host is \"%s\"; expected a name or an IPv4 address that other nodes can reach."
              .formatted(host));
    }
    if (basePort < 1 || basePort > 65536 - NodePort.BLOCK) {
      throw new BadInputException(
          "The port is %d; expected 1 to %d.".formatted(basePort, 65536 - NodePort.BLOCK));
    }
  }

  /** Reads {@code HOST} or {@code HOST:PORT}. */
  @JsonCreator
  public static NodeAddress parse(String text) {
    Matcher both = HOST_AND_PORT.matcher(text);
    return both.matches()
        ? new NodeAddress(both.group(1), Integer.parseInt(both.group(2)))
        : new NodeAddress(text, DEFAULT_PORT);
  }

  public int port(NodePort port) {
    return basePort + port.offset();
  }

  public String hostAndPort(NodePort port) {
    return host + ":" + port(port);
  }

  public InetSocketAddress socket(NodePort port) {
    return new InetSocketAddress(host, port(port));
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + basePort;
  }
}
