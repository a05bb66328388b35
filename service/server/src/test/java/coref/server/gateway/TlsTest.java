package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import coref.rpc.PendingLogin;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final String PASSWORD = "changeit";

  @TempDir Path folder;

  @Test
  void withACertificateOnlyHttpsIsSpoken() throws Exception {
    KeyStore keys = selfSigned();
    Path certificate = pem("CERTIFICATE", keys.getCertificate("mykey").getEncoded());
    Path key = pem("PRIVATE KEY", keys.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(keys);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    HttpClient client = HttpClient.newBuilder().sslContext(tls).build();

    ListenAddress listener = new ListenAddress("127.0.0.1", 0, certificate, key);
    try (GatewayFixture fixture =
        new GatewayFixture(folder.resolve("service"), GatewayLimits.DEFAULT, listener)) {
      assertThat(fixture.url).hasScheme("https");
      assertThat(
              client.send(fixture.request("/readyz", null).build(), BodyHandlers.ofString()).body())
          .contains("ready");
      URI plain = URI.create("http://127.0.0.1:" + fixture.url.getPort() + "/readyz");
      assertThatIOException().isThrownBy(() -> GatewayFixture.send(HttpRequest.newBuilder(plain)));
    }
  }

  @Test
  void theOldestOfTooManyUnfinishedHandshakesMakesRoom() throws Exception {
    KeyStore keys = selfSigned();
    Path certificate = pem("CERTIFICATE", keys.getCertificate("mykey").getEncoded());
    Path key = pem("PRIVATE KEY", keys.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    ListenAddress listener = new ListenAddress("127.0.0.1", 0, certificate, key);
    try (GatewayFixture fixture =
            new GatewayFixture(folder.resolve("service"), GatewayLimits.DEFAULT, listener);
        Socket silent = fixture.connect("")) {
      // Any handshake is given up after ten seconds, so this one has to go sooner.
      silent.setSoTimeout(10);
      List<EmbeddedChannel> others = new ArrayList<>();
      long began = System.nanoTime();
      while (isOpen(silent)) {
        others.forEach(EmbeddedChannel::finish);
        others = Stream.generate(EmbeddedChannel::new).limit(2048).toList();
        others.forEach(other -> PendingLogin.begin(other, 60_000, () -> false));
      }
      others.forEach(EmbeddedChannel::finish);
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(9));
    }
  }

  private static boolean isOpen(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException silence) {
      return true;
    }
  }

  private KeyStore selfSigned() throws Exception {
    Path store = folder.resolve("keys.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "RSA", "-dname", "CN=coref"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", store.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    return KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
  }

  private Path pem(String label, byte[] der) throws Exception {
    String text = "-----BEGIN %s-----%n%s%n-----END %1$s-----%n";
    return Files.writeString(
        folder.resolve(label), text.formatted(label, Base64.getMimeEncoder().encodeToString(der)));
  }
}
