package coref.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The cluster's one secret. Every password and token is derived from it. */
public final class ClusterSecret {
  private static final int MIN_LENGTH = 16;
  private static final int MIN_DISTINCT = 8;
  private static final Pattern RANDOM_TEXT = Pattern.compile("[A-Za-z0-9+/_-]{32,}=*");
  private static final int STRETCH_ROUNDS = 600_000;

  /** A process reads its secret many times, and stretching one takes a second. */
  private static final Map<String, SecretKeySpec> STRETCHED = new ConcurrentHashMap<>();

  private final String text;

  private ClusterSecret(String text) {
    this.text = text;
  }

  /** Whether it could be 128 random bits or more, in hex or Base64. */
  public boolean looksRandom() {
    long letters = text.chars().filter(Character::isLetter).count();
    return RANDOM_TEXT.matcher(text).matches()
        && letters < text.length()
        && text.chars().distinct().count() >= MIN_DISTINCT;
  }

  /**
   * For a new cluster. Whoever holds a shared token can test a guess at the secret with one HMAC.
   */
  public void requireRandom() {
    if (!looksRandom()) {
      throw new BadInputException(
          "The secret could be guessed: expected at least 32 random characters of hex or Base64. Make one with `openssl rand -hex 32`, and start every node with it. No cluster was founded.");
    }
  }

  private static SecretKeySpec stretch(String text) {
    try {
      PBEKeySpec spec =
          new PBEKeySpec(text.toCharArray(), "coref".getBytes(UTF_8), STRETCH_ROUNDS, 256);
      return keyOf(
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(spec).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has PBKDF2", e);
    }
  }

  private static SecretKeySpec keyOf(byte[] bytes) {
    return new SecretKeySpec(bytes, "HmacSHA256");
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

  /**
   * A password for one purpose, which tells nothing about the secret or the other passwords.
   * Strangers can test guesses against some of them, so a secret that may be guessed is stretched.
   */
  public String derive(String purpose) {
    return sign(
        looksRandom() ? plainKey() : STRETCHED.computeIfAbsent(text, ClusterSecret::stretch),
        purpose);
  }

  private SecretKeySpec plainKey() {
    return keyOf(text.getBytes(UTF_8));
  }

  private static String sign(SecretKeySpec key, String purpose) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has HmacSHA256", e);
    }
  }

  /** The API token that may do everything. No stranger sees it, and it stays as it always was. */
  public String adminToken() {
    return sign(plainKey(), "token/admin");
  }
}
