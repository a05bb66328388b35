package coref.cluster.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.temporal.ChronoUnit.SECONDS;

import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.util.PemReader;

/** A private key and its chain of certificates. The key's own certificate is the first. */
public record Identity(PrivateKey key, List<X509Certificate> chain) {
  /** Reads PEM files, which may be one and the same. */
  static Identity read(Path certificates, Path key) throws IOException {
    List<X509Certificate> chain = readCertificates(certificates);
    try {
      return new Identity(PemReader.loadPrivateKey(text(key), Optional.empty()), chain);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new BadInputException(
          "%s: expected an RSA or EC key without a password, under \"BEGIN PRIVATE KEY\". Convert it with `openssl pkcs8 -topk8 -nocrypt`."
              .formatted(key));
    }
  }

  static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      List<X509Certificate> certificates = PemReader.readCertificateChain(text(file));
      if (certificates.isEmpty()) {
        throw new CertificateException("there is none");
      }
      return certificates;
    } catch (CertificateException | IllegalArgumentException e) {
      throw new BadInputException(
          "%s: expected certificates in PEM: %s".formatted(file, e.getMessage()));
    }
  }

  private static String text(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new BadInputException(file + ": no such file, or not readable; check the path");
    }
    return Files.readString(file, ISO_8859_1);
  }

  /** Refuses a file with a certificate that has expired, or is not yet valid, by this clock. */
  public static void requireCurrent(Path file) throws IOException {
    Instant now = Instant.now();
    for (X509Certificate certificate : readCertificates(file)) {
      Instant from = certificate.getNotBefore().toInstant();
      Instant until = certificate.getNotAfter().toInstant();
      if (now.isBefore(from) || now.isAfter(until)) {
        throw new BadInputException(
            "%s: the certificate of %s %s, and this machine's clock says %s. Renew it, or set the clock. Nothing was changed."
                .formatted(
                    file,
                    certificate.getSubjectX500Principal(),
                    now.isAfter(until) ? "expired at " + until : "is not valid before " + from,
                    now.truncatedTo(SECONDS)));
      }
    }
  }

  /** When the first of its certificates does. */
  Instant expires() {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  boolean keyMatchesCertificate() {
    try {
      Signature signature =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(chain.get(0).getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** As JKS, since PKCS12 is slow to apply a password, which protects nothing in memory. */
  KeyStore toKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("node", key, new char[0], chain.toArray(X509Certificate[]::new));
    return store;
  }

  String toPem() throws CertificateException {
    StringBuilder text = new StringBuilder(pem("PRIVATE KEY", key.getEncoded()));
    for (X509Certificate certificate : chain) {
      text.append(pem("CERTIFICATE", certificate.getEncoded()));
    }
    return text.toString();
  }

  private static String pem(String label, byte[] der) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }

  @Override
  public String toString() {
    return chain.get(0).getSubjectX500Principal().toString();
  }
}
