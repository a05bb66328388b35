package coref.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.tools.corpus.CorpusPart;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What is measured.
 *
 * @param cores of all its nodes together
 * @param cpu the CPU time that its processes have used so far, or zero if they are out of sight
 */
public record ServiceUnderTest(List<URI> urls, String token, int cores, Supplier<Duration> cpu) {
  private static final String ANALYST = "bench-analyst";
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** One of several clients can go on with two of its gateways lost. */
  private static final int MIN_GATEWAYS = 3;

  CorefClient client() {
    return new CorefClient(urls, token, TIMEOUT, System.err::println);
  }

  /**
   * With a token that each request has to confirm: this one, or if it is null a new personal one.
   */
  ServiceUnderTest forAnalysts(String sharedToken) throws IOException, InterruptedException {
    if (sharedToken != null) {
      return new ServiceUnderTest(urls, sharedToken, cores, cpu);
    }
    CorefClient admin = client();
    admin.putInOrder("/v1/users/" + ANALYST, Map.of("rights", List.of("read")));
    JsonNode created = admin.post("/v1/tokens", "{\"user\":\"" + ANALYST + "\"}");
    return new ServiceUnderTest(urls, created.required("token").asText(), cores, cpu);
  }

  /** With only this part's share of the gateways, so that none is connected to every client. */
  ServiceUnderTest shareOf(CorpusPart part) {
    List<URI> own = new ArrayList<>(urls);
    Collections.rotate(own, (int) -part.from(urls.size()));
    long share = Math.max(MIN_GATEWAYS, part.to(urls.size()) - part.from(urls.size()));
    return new ServiceUnderTest(own.stream().limit(share).toList(), token, cores, cpu);
  }
}
