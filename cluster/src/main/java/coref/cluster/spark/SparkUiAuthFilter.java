package coref.cluster.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.cluster.config.NodeConfig;
import coref.cluster.tls.NodeTls;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Puts Spark's web pages behind HTTP Basic authentication, as one of {@code spark.ui.filters}. A
 * master and a worker cannot be told to serve none. The nodes use the master's with a password of
 * their own. With {@code spark.ui.enabled}, an operator may log in too, with the admin token.
 *
 * <p>The pages are plain HTTP. So with TLS between nodes they ask for no password, and take none,
 * from another machine: nodes use {@link SparkPages#relay}, and an operator a tunnel.
 */
public final class SparkUiAuthFilter extends HttpFilter {
  private static final long serialVersionUID = 1L;
  private static final String USER = "coref";

  /** Spark redacts a setting with this in its name. */
  private static final String ACCEPTED = "secrets";

  private static final String LOCAL_ONLY = "localOnly";

  static boolean isOpenToOperators(NodeConfig node) {
    return node.setting("spark.ui.enabled").map(Boolean::parseBoolean).orElse(false);
  }

  /** The header with which a node asks a master. */
  static String nodeAuthorization(NodeConfig node) throws IOException {
    return authorization(node.secret().derive("spark/pages"));
  }

  static Map<String, String> settings(NodeConfig node) throws IOException {
    String accepted = nodeAuthorization(node);
    if (isOpenToOperators(node)) {
      accepted += "," + authorization(node.secret().adminToken());
    }
    String name = SparkUiAuthFilter.class.getName();
    String parameter = "spark." + name + ".param.";
    return Map.of(
        "spark.ui.filters",
        name,
        parameter + ACCEPTED,
        accepted,
        parameter + LOCAL_ONLY,
        String.valueOf(NodeTls.isOn(node)));
  }

  private static String authorization(String password) {
    return "Basic " + Base64.getEncoder().encodeToString((USER + ":" + password).getBytes(UTF_8));
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    byte[] given = String.valueOf(request.getHeader("Authorization")).getBytes(UTF_8);
    if (Boolean.parseBoolean(getInitParameter(LOCAL_ONLY)) && !isLocal(request.getRemoteAddr())) {
      response.setStatus(HttpServletResponse.SC_FORBIDDEN);
    } else if (Stream.of(getInitParameter(ACCEPTED).split(","))
        .anyMatch(accepted -> MessageDigest.isEqual(accepted.getBytes(UTF_8), given))) {
      chain.doFilter(request, response);
    } else {
      response.setHeader("WWW-Authenticate", "Basic realm=\"coref\"");
      response.setStatus(HttpServletResponse.SC_UNAUTHORIZED);
    }
  }

  private static boolean isLocal(String literal) throws IOException {
    InetAddress peer = InetAddress.getByName(literal);
    return peer.isLoopbackAddress() || NetworkInterface.getByInetAddress(peer) != null;
  }
}
