package coref.tools.bench;

import coref.server.client.CorefClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * What is measured.
 *
 * @param cores of all its nodes together
 * @param cpu the CPU time that its processes have used so far, or zero if they are out of sight
 */
public record ServiceUnderTest(List<URI> urls, String token, int cores, Supplier<Duration> cpu) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  CorefClient client() {
    return new CorefClient(urls, token, TIMEOUT);
  }
}
