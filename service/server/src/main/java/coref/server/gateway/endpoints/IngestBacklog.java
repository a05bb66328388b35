package coref.server.gateway.endpoints;

import coref.store.DiskReserve;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.Manifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How much work this gateway has taken that no snapshot holds. An epoch has its mentions in memory,
 * so the unit is an ordinary mention, and a long one counts as several.
 */
final class IngestBacklog {
  private record AcceptedWork(long mentions, long weight, long nanos) {}

  private final IngestLog.Appender appender;
  private final Deque<AcceptedWork> taken = new ArrayDeque<>();
  private long takenMentions;
  private long takenWeight;
  private long appendingWeight;
  private long appendingMentions;
  private final long startedNanos = System.nanoTime();

  /** Whether the mentions that waited when this process started, if any, may still be waiting. */
  private boolean inheritedMayWait = true;

  IngestBacklog(IngestLog.Appender appender) {
    this.appender = appender;
  }

  synchronized long weight(Cut published) {
    long waiting = appender.backlog(published);
    inheritedMayWait &= waiting > takenMentions;
    // The log is processed in order, so those that wait are the newest.
    while (!taken.isEmpty() && takenMentions - taken.peek().mentions >= waiting) {
      AcceptedWork oldest = taken.remove();
      takenMentions -= oldest.mentions;
      takenWeight -= oldest.weight;
    }
    return Math.max(waiting, takenWeight + appendingWeight);
  }

  /** How long the oldest has waited. One from before this process counts from its start. */
  synchronized Duration oldestAge(Cut published) {
    var unusedWeight = weight(published); // It drops what is published.
    if (inheritedMayWait) {
      return Duration.ofNanos(System.nanoTime() - startedNanos);
    }
    return taken.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(System.nanoTime() - taken.peek().nanos);
  }

  /**
   * Counts the body in if it fits. An empty backlog allows any.
   *
   * @param room how many ordinary mentions this node's disk has room for
   */
  synchronized boolean tryBegin(
      ValidatedMentions body, Manifest published, long allowed, long room) {
    long weight = weight(published.cut());
    long waiting = Math.max(appender.backlog(published.cut()), takenMentions + appendingMentions);
    long replacing = roomForReplacing(waiting + body.mentions(), published);
    if ((weight > 0 && weight + body.weight() > allowed)
        || (replacing > 0 && weight + body.weight() + replacing > room)) {
      return false;
    }
    appendingWeight += body.weight();
    appendingMentions += body.mentions();
    return true;
  }

  /** However short they are, so many mentions may each replace or erase one of the longest. */
  static long roomForReplacing(long mentions, Manifest published) {
    return DiskReserve.mentionsForReplacing(
        published.resolution().longMentions().bytesOfLongest(mentions));
  }

  /** The body's appends have ended, well or not. */
  synchronized void end(ValidatedMentions body) {
    appendingWeight -= body.weight();
    appendingMentions -= body.mentions();
    taken.add(new AcceptedWork(body.mentions(), body.weight(), System.nanoTime()));
    takenMentions += body.mentions();
    takenWeight += body.weight();
  }
}
