package coref.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.model.mentions.BadInputException;
import coref.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The cluster's one secret. Every password and token is derived from it. */
public final class ClusterSecret {
  private static final int MIN_LENGTH = 16;

  private final SecretKeySpec key;

  private ClusterSecret(String text) {
    this.key = new SecretKeySpec(text.getBytes(UTF_8), "HmacSHA256");
  }

  public static ClusterSecret read(Path file) throws IOException {
    String text = Files.isReadable(file) ? Files.readString(file).strip() : "";
    if (text.length() < MIN_LENGTH) {
      throw new BadInputException(
          "%s: expected a secret of at least %d characters. Make one with `openssl rand -hex 32`, and copy it to every node."
              .formatted(file, MIN_LENGTH));
    }
    return new ClusterSecret(text);
  }

  /** Reads the file, after filling it with a new secret if there is none. */
  public static ClusterSecret readOrCreate(Path file) throws IOException {
    if (!Files.exists(file)) {
      byte[] random = new byte[32];
      new SecureRandom().nextBytes(random);
      DurableFiles.replace(file, (HexFormat.of().formatHex(random) + "\n").getBytes(UTF_8));
    }
    return read(file);
  }

  /** A password for one purpose, which tells nothing about the secret or the other passwords. */
  public String derive(String purpose) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has HmacSHA256", e);
    }
  }

  /** The API token that may do everything. */
  public String adminToken() {
    return derive("token/admin");
  }
}
