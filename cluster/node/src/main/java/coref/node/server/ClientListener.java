package coref.node.server;

import coref.common.BadInputException;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.server.gateway.http.ListenAddress;
import java.nio.file.Path;

/**
 * Where and how a node takes its clients' requests. The supervisor checks this before it has set up
 * its log, so this class must have no logger.
 */
public final class ClientListener {
  private ClientListener() {}

  /** Refuses plain HTTP beyond loopback, unless the operator has allowed it. */
  public static void requireProtected(NodeConfig node) {
    // The setting lets a proxy on another machine end TLS. Off, since tokens and records then cross
    // the network in clear. Turn it on only if nobody else can read that network. See
    // journal/plain-http.md.
    String plainHttp = node.setting("plain-http").orElse("off");
    if (!plainHttp.equals("on") && !plainHttp.equals("off")) {
      throw new BadInputException("plain-http is \"%s\"; expected on or off.".formatted(plainHttp));
    }
    if (node.setting("tls-cert").isEmpty() && plainHttp.equals("off")) {
      ListenAddress.requireLoopback(
          node.address().host(),
          "Give --set tls-cert=FILE --set tls-key=FILE. If a proxy ends TLS and nobody else can read"
              + " the network, give --set plain-http=on. With --config, put them in its \"settings\".");
    }
  }

  // HTTPS keeps tokens and records from whoever can read the network. It is off without tls-cert,
  // since it needs a certificate that the clients trust. Turn it on if they are on other machines
  // and no proxy ends TLS. Its cost was not measured, and the journal has no entry on it;
  // journal/tls-between-nodes.md is on the nodes' own TLS.
  static ListenAddress of(NodeConfig node) {
    return new ListenAddress(
        node.address().host(),
        node.address().port(NodePort.HTTP),
        node.setting("tls-cert").map(Path::of).orElse(null),
        node.setting("tls-key").map(Path::of).orElse(null));
  }
}
