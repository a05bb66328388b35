package coref.rpc.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.temporal.ChronoUnit.SECONDS;

import coref.common.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** A private key and its chain of certificates. The key's own certificate is the first. */
public record Identity(PrivateKey key, List<X509Certificate> chain) {
  /** Reads PEM files, which may be one and the same. */
  static Identity read(Path certificates, Path key) throws IOException {
    List<X509Certificate> chain = readCertificates(certificates);
    try {
      return new Identity(readKey(key), chain);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new BadInputException(
          "%s: expected an RSA or EC key without a password, under \"BEGIN PRIVATE KEY\". Convert it with `openssl pkcs8 -topk8 -nocrypt`."
              .formatted(key));
    }
  }

  private static PrivateKey readKey(Path file) throws IOException, GeneralSecurityException {
    PKCS8EncodedKeySpec encoded =
        new PKCS8EncodedKeySpec(
            blocks("PRIVATE KEY", file).stream()
                .findFirst()
                .orElseThrow(InvalidKeySpecException::new));
    try {
      return KeyFactory.getInstance("RSA").generatePrivate(encoded);
    } catch (InvalidKeySpecException e) {
      return KeyFactory.getInstance("EC").generatePrivate(encoded);
    }
  }

  static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      List<X509Certificate> certificates = new ArrayList<>();
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] der : blocks("CERTIFICATE", file)) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
      }
      if (certificates.isEmpty()) {
        throw new CertificateException("there is none");
      }
      return certificates;
    } catch (CertificateException | IllegalArgumentException e) {
      throw new BadInputException(
          "%s: expected certificates in PEM: %s".formatted(file, e.getMessage()));
    }
  }

  /**
   * The decoded blocks with this label. Bouncy Castle's reader would have every process verify that
   * library's signed jar as it starts.
   */
  private static List<byte[]> blocks(String label, Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new BadInputException(file + ": no such file, or not readable; check the path");
    }
    return Pattern.compile("-BEGIN [A-Z0-9 ]*" + label + "-++([^-]*+)-++END")
        .matcher(Files.readString(file, ISO_8859_1))
        .results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
        .toList();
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
