package coref.cli.service;

import static org.assertj.core.api.Assertions.assertThat;

import coref.server.gateway.http.AccessTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServeCommandTest {
  @TempDir Path dir;

  @Test
  void theOlderVersionsTokensEndIfTheFolderShowsAnotherAdminToken() throws IOException {
    assertThat(keepsOldTokens(null)).isTrue();
    Files.createFile(Files.createDirectories(dir.resolve("access")).resolve("users.json"));
    assertThat(keepsOldTokens(null)).isTrue();
    assertThat(keepsOldTokens(Files.readString(dir.resolve("token")).strip())).isTrue();
    assertThat(keepsOldTokens("another admin token")).isFalse();

    Files.delete(dir.resolve("token"));
    assertThat(keepsOldTokens("another admin token")).isTrue();
    assertThat(keepsOldTokens(null)).isFalse();
    assertThat(keepsOldTokens(null)).as("after a restart").isFalse();
  }

  private boolean keepsOldTokens(String given) throws IOException {
    AccessTokens tokens = ServeCommand.tokens(Optional.ofNullable(given), dir.resolve("token"));
    return tokens.issuerOfOldTokens().equals(tokens.fingerprint());
  }
}
