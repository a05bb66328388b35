package coref.client;

import coref.store.ExponentialBackoff;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Chooses where a request goes: to the gateway with the fewest under way, so that a paused one
 * holds up few, and not to one that has just failed.
 */
final class GatewayBalancer {
  /** Each try at a machine that is gone costs a request its whole timeout for connecting. */
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofSeconds(10), 5);

  /** A gateway has failed so many times in a row, and is avoided until this time. */
  private record Failures(int count, long avoidedUntil) {}

  private final List<URI> leastRecentFirst;
  private final Map<URI, Integer> inFlight = new HashMap<>();
  private final Map<URI, Failures> failures = new HashMap<>();
  private final LongSupplier clock;
  private URI nearest;

  /** The clock is monotonic, in nanoseconds. */
  GatewayBalancer(List<URI> urls, LongSupplier clock) {
    this.clock = clock;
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
    long now = clock.getAsLong();
    Comparator<URI> healthyFirst =
        Comparator.comparing((URI url) -> !preferred.contains(url))
            .thenComparing(url -> isAvoided(url, now));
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
    long now = clock.getAsLong();
    if (!isAvoided(gateway, now)) {
      int earlier = failures.containsKey(gateway) ? failures.get(gateway).count : 0;
      failures.put(gateway, new Failures(earlier + 1, now + BACKOFF.after(earlier).toNanos()));
    }
  }

  synchronized void answered(URI gateway) {
    if (!isAvoided(gateway, clock.getAsLong())) {
      failures.remove(gateway);
    }
  }

  private boolean isAvoided(URI gateway, long now) {
    return failures.containsKey(gateway) && failures.get(gateway).avoidedUntil - now > 0;
  }

  synchronized void done(URI gateway) {
    inFlight.merge(gateway, -1, Integer::sum);
  }
}
