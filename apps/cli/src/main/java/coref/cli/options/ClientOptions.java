package coref.cli.options;

import coref.client.CorefClient;
import coref.common.BadInputException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** How a command reaches a running service. */
public final class ClientOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:COREF_URL:-http://127.0.0.1:7700}",
      description =
          "A node of the service; give several to go on when one fails. By default COREF_URL, or"
              + " http://127.0.0.1:7700. The token is read from COREF_TOKEN.")
  public List<URI> urls;

  @Option(
      names = "--retry-for",
      paramLabel = "SECONDS",
      description = "How long to try again while the service cannot answer.")
  Integer retrySeconds;

  /** A client with this timeout, unless the user has asked for another. */
  public CorefClient client(Duration timeout) {
    CorefClient client = new CorefClient(urls, token(), retryTimeout(timeout), System.err::println);
    if (retrySeconds != null) {
      client.trustUrls();
    }
    return client;
  }

  public Duration retryTimeout(Duration byDefault) {
    return retrySeconds == null ? byDefault : Duration.ofSeconds(retrySeconds);
  }

  public static String token() {
    return tokenIfSet()
        .orElseThrow(
            () ->
                new BadInputException(
                    "COREF_TOKEN is not set; set it to the token in cluster.json, or to the file"
                        + " `token` in the folder of `coref serve`."));
  }

  public static Optional<String> tokenIfSet() {
    String token = System.getenv().getOrDefault("COREF_TOKEN", "").strip();
    if (!token.matches("[ -~]*")) {
      throw new BadInputException("COREF_TOKEN has a character that is not ASCII; remove it.");
    }
    return token.isEmpty() ? Optional.empty() : Optional.of(token);
  }
}
