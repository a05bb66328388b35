package coref.cli.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.TokenRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AdminTokenTest {
  @TempDir Path dir;

  @Test
  void aSharedTokenIsRefused() throws IOException {
    String read = new AccessTokens(start(null)).of(TokenRole.READ);
    assertThatThrownBy(() -> start(read)).hasMessageContaining("would become the admin token");
  }

  @Test
  void aReplacedTokenReturnsOnlyOnPurpose() throws IOException {
    String own = start(null);
    assertThat(start(own)).isEqualTo(start(null));

    assertThat(start("another")).isEqualTo("another");
    assertThatThrownBy(() -> start(null)).hasMessageContaining("has replaced");

    Files.move(dir.resolve("token.replaced"), dir.resolve("token"));
    assertThat(start(null)).isEqualTo(own);
  }

  private String start(String variable) throws IOException {
    AdminToken token = AdminToken.choose(Optional.ofNullable(variable), dir);
    token.retireOther();
    return token.text();
  }
}
