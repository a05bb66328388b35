package coref.server.gateway.access;

import com.google.common.base.Stopwatch;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;

/**
 * Times the pause in the grants to a user whose removal has been announced. Each gateway counts
 * from when it first meets the announcement, so no two clocks are compared. Thread-safe.
 */
public final class GrantPause {
  /** Enough for a client to try again. One that is slower begins another pause. */
  private static final Duration LENGTH = Duration.ofSeconds(10);

  private static final int MAX_REMEMBERED = 10_000;

  private final LoadingCache<Long, Stopwatch> sinceTicket =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_REMEMBERED)
          .build(CacheLoader.from(ticket -> Stopwatch.createStarted()));

  public boolean isOn(UserTable table, String user) {
    return table.announcedRemovalsOf(user).stream()
        .anyMatch(ticket -> sinceTicket.getUnchecked(ticket).elapsed().compareTo(LENGTH) < 0);
  }
}
