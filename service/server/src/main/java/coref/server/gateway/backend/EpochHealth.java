package coref.server.gateway.backend;

import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.Manifest;
import java.time.Instant;

/**
 * Whether the next epoch is failing or has stalled, and why, as the API reports it.
 *
 * @param next the epoch that is published next
 * @param stalled whether work waits for it, and nothing has moved for half a minute
 * @param running whether it is failing, and another attempt is under way
 * @param since when the first attempt at it failed; null like the rest, unless it is failing
 */
public record EpochHealth(
    long next,
    boolean stalled,
    boolean failing,
    boolean running,
    int failures,
    String since,
    String cause,
    String error) {

  public static EpochHealth of(EpochAttempts attempts, Manifest newest, boolean stalled) {
    long next = newest.epoch() + 1;
    if (!attempts.areFailingAfter(newest)) {
      return new EpochHealth(next, stalled, false, false, 0, null, null, null);
    }
    String since = Instant.ofEpochMilli(attempts.firstFailedAt()).toString();
    return new EpochHealth(
        next,
        stalled,
        true,
        attempts.running(),
        attempts.failures(),
        since,
        attempts.cause(),
        attempts.error());
  }
}
