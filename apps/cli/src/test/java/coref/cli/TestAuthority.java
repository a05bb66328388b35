package coref.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** An operator's certificate authority: a root, and an intermediate that signs for the nodes. */
final class TestAuthority {
  private static final Duration YEAR = Duration.ofDays(365);

  private final Path dir;
  private final KeyPair keys = newKeys();
  private final X509CertificateHolder intermediate;

  TestAuthority(Path dir) throws Exception {
    this.dir = Files.createDirectories(dir);
    KeyPair root = newKeys();
    write("ca.pem", sign("root", root, "root", root, YEAR, true));
    intermediate = sign("intermediate", keys, "root", root, YEAR, true);
  }

  /** The settings of a node with a new key. The time left may be negative. */
  Map<String, String> issue(String name, Duration left) throws Exception {
    KeyPair own = newKeys();
    return Map.of(
        "node-tls-cert",
        write(name + ".pem", sign(name, own, "intermediate", keys, left, false), intermediate),
        "node-tls-key",
        write(name + ".key", new JcaPKCS8Generator(own.getPrivate(), null).generate()),
        "node-tls-ca",
        dir.resolve("ca.pem").toString());
  }

  private static KeyPair newKeys() throws Exception {
    return KeyPairGenerator.getInstance("RSA").generateKeyPair();
  }

  private static X509CertificateHolder sign(
      String name, KeyPair keys, String issuer, KeyPair issuers, Duration left, boolean authority)
      throws Exception {
    return new JcaX509v3CertificateBuilder(
            new X500Name("CN=" + issuer),
            BigInteger.valueOf(System.nanoTime()).abs(),
            Date.from(Instant.now().minus(YEAR)),
            Date.from(Instant.now().plus(left)),
            new X500Name("CN=" + name),
            keys.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
        .build(new JcaContentSignerBuilder("SHA256withRSA").build(issuers.getPrivate()));
  }

  private String write(String name, Object... objects) throws IOException {
    try (JcaPEMWriter pem = new JcaPEMWriter(Files.newBufferedWriter(dir.resolve(name)))) {
      for (Object object : objects) {
        pem.writeObject(object);
      }
    }
    return dir.resolve(name).toString();
  }
}
