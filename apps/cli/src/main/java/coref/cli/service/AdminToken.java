package coref.cli.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import coref.common.BadInputException;
import coref.config.ClusterSecret;
import coref.server.gateway.http.AccessTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The admin token of {@code coref serve}: that of COREF_TOKEN, or else the one in its folder.
 *
 * @param file where the folder keeps its own
 */
record AdminToken(String text, Path file) {
  /** Every client reads the same variable, so a shell may have any token in it. */
  static AdminToken choose(Optional<String> given, Path dir) throws IOException {
    Path file = dir.resolve("token");
    if (given.isPresent()) {
      if (AccessTokens.isLesser(given.get())) {
        throw new BadInputException(
            "COREF_TOKEN is a personal or shared token, which would become the admin token. Unset it, or set it to the admin token. Nothing was changed.");
      }
      return new AdminToken(given.get(), file);
    }
    if (!Files.exists(file) && Files.exists(replaced(file))) {
      throw new BadInputException(
          "COREF_TOKEN has replaced this folder's admin token. Set it again. Or, to return to the earlier token, rename %s to %s."
              .formatted(replaced(file), file));
    }
    ClusterSecret.readOrCreate(file);
    return new AdminToken(read(file), file);
  }

  /** So that a later start without the variable does not revive a token that may have leaked. */
  void retireOther() throws IOException {
    if (Files.exists(file) && !read(file).equals(text)) {
      Files.move(file, replaced(file), ATOMIC_MOVE);
    }
  }

  private static Path replaced(Path file) {
    return file.resolveSibling("token.replaced");
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file, UTF_8).strip();
  }
}
