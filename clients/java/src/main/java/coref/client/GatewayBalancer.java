package coref.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses where a request goes: to the gateway with the fewest under way, so that a paused one
 * holds up few, and not to one that has just failed.
 */
final class GatewayBalancer {
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

  private final List<URI> leastRecentFirst;
  private final Map<URI, Integer> inFlight = new HashMap<>();
  private final Map<URI, Long> failedAt = new HashMap<>();
  private URI nearest;

  GatewayBalancer(List<URI> urls) {
    leastRecentFirst = new ArrayList<>(urls);
  }

  /** This one is chosen whenever no other has fewer requests under way. */
  synchronized void setNearest(URI url) {
    nearest = url;
  }

  synchronized List<URI> all() {
    return List.copyOf(leastRecentFirst);
  }

  /** One of these, unless there are none. */
  synchronized URI choose(Set<URI> preferred) {
    long now = System.nanoTime();
    failedAt.values().removeIf(failed -> now - failed > FAILURE_BACKOFF.toNanos());
    Comparator<URI> healthyFirst =
        Comparator.comparing((URI url) -> !preferred.contains(url))
            .thenComparing(failedAt::containsKey);
    URI chosen =
        Collections.min(
            leastRecentFirst,
            healthyFirst
                .thenComparing(url -> inFlight.getOrDefault(url, 0))
                .thenComparing(url -> !url.equals(nearest)));
    leastRecentFirst.remove(chosen);
    leastRecentFirst.add(chosen);
    inFlight.merge(chosen, 1, Integer::sum);
    return chosen;
  }

  synchronized void failed(URI gateway) {
    failedAt.put(gateway, System.nanoTime());
  }

  synchronized void done(URI gateway) {
    inFlight.merge(gateway, -1, Integer::sum);
  }
}
