package coref.coordination.zookeeper;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Times absences on this process's monotonic clock. A new observer starts counting afresh. */
public final class FailureDetector<T> {
  private final Duration timeout;
  private final Map<T, Long> sinceNanos = new HashMap<>();

  public FailureDetector(Duration timeout) {
    this.timeout = timeout;
  }

  /** Those of the absent that every call for at least the limit has named. */
  public Set<T> timedOut(Collection<T> absent) {
    long now = System.nanoTime();
    sinceNanos.keySet().retainAll(Set.copyOf(absent));
    return absent.stream()
        .filter(one -> now - sinceNanos.computeIfAbsent(one, first -> now) >= timeout.toNanos())
        .collect(Collectors.toSet());
  }

  /** For when the observer could not see. */
  public void reset() {
    sinceNanos.clear();
  }
}
