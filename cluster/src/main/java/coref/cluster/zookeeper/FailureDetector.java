package coref.cluster.zookeeper;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Times absences on this process's monotonic clock. A new observer starts counting afresh. */
public final class FailureDetector<T> {
  private final Duration limit;
  private final Map<T, Long> sinceNanos = new HashMap<>();

  public FailureDetector(Duration limit) {
    this.limit = limit;
  }

  /** Those of the absent that every call for at least the limit has named. */
  public Set<T> tooLong(Collection<T> absent) {
    long now = System.nanoTime();
    sinceNanos.keySet().retainAll(absent);
    return absent.stream()
        .filter(one -> now - sinceNanos.computeIfAbsent(one, first -> now) >= limit.toNanos())
        .collect(Collectors.toSet());
  }

  /** For when the observer could not see. */
  public void forget() {
    sinceNanos.clear();
  }
}
