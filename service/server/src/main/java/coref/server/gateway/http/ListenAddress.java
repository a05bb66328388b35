package coref.server.gateway.http;

import coref.common.BadInputException;
import coref.rpc.tls.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Where a gateway listens.
 *
 * @param port 0 for any that is free
 * @param certificate a PEM file with the chain for TLS, or null for plain HTTP
 * @param key a PEM file with its private key, or null
 */
public record ListenAddress(String host, int port, Path certificate, Path key) {
  public ListenAddress {
    if (port < 0 || port > 65535) {
      throw new BadInputException("The port is " + port + "; expected 0 to 65535.");
    }
    if ((certificate == null) != (key == null)) {
      throw new BadInputException("TLS needs both tls-cert and tls-key; give both, or neither.");
    }
    for (Path file : new Path[] {certificate, key}) {
      if (file != null && !Files.isReadable(file)) {
        throw new BadInputException(file + ": no such file, or not readable; check the path");
      }
    }
    if (certificate != null) {
      try {
        Identity.requireCurrent(certificate);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Plain HTTP on any free port of this machine alone. */
  public static ListenAddress loopback() {
    return new ListenAddress("127.0.0.1", 0, null, null);
  }

  /**
   * Refuses a host that other machines may reach. For a server without TLS whose operator has not
   * allowed that.
   *
   * @param remedy how to turn TLS on, or to allow plain HTTP, with the command at hand
   */
  public static void requireLoopback(String host, String remedy) {
    try {
      if (!Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress)) {
        throw new BadInputException(
            "%s is not a loopback address, so tokens and records would cross the network in clear. %s"
                .formatted(host, remedy));
      }
    } catch (UnknownHostException e) {
      throw new BadInputException("The host %s is not known; check its spelling.".formatted(host));
    }
  }

  public String scheme() {
    return tls() ? "https" : "http";
  }

  public boolean tls() {
    return certificate != null;
  }
}
