package coref.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSecretTest {
  @TempDir Path folder;

  @Test
  void aSecretThatMayBeGuessedIsStretchedAndKeepsItsAdminToken() throws IOException {
    String weak = "correct horse battery";
    assertThat(read(weak).derive("tls/key")).isNotEqualTo(oneHmac(weak, "tls/key"));
    assertThat(read(weak).adminToken()).isEqualTo(oneHmac(weak, "token/admin"));
    assertThat(read("0".repeat(64)).looksRandom()).isFalse();
  }

  @Test
  void aRandomOneIsUsedAsItIs() throws IOException {
    String random = "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08";
    assertThat(read(random).derive("tls/key")).isEqualTo(oneHmac(random, "tls/key"));
  }

  private ClusterSecret read(String text) throws IOException {
    return ClusterSecret.read(Files.writeString(folder.resolve("secret"), text));
  }

  private static String oneHmac(String secret, String purpose) {
    return Hashing.hmacSha256(secret.getBytes(UTF_8)).hashString(purpose, UTF_8).toString();
  }
}
