package coref.server.gateway;

import coref.store.Cut;
import coref.store.IngestLog;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How much work this gateway has taken that no snapshot holds. An epoch has its mentions in memory,
 * so the unit is an ordinary mention, and a long one counts as several.
 */
final class Backlog {
  private static final int ORDINARY_BYTES = 512;

  private record Taken(long mentions, long weight) {}

  private final IngestLog.Appender appender;
  private final Deque<Taken> taken = new ArrayDeque<>();
  private long takenMentions;
  private long takenWeight;
  private long appendingWeight;

  Backlog(IngestLog.Appender appender) {
    this.appender = appender;
  }

  static long weightOf(CheckedBody body) {
    return Math.max(body.mentions(), body.bytes() / ORDINARY_BYTES);
  }

  synchronized long weight(Cut published) {
    long waiting = appender.backlog(published);
    // The log is taken up in order, so those that wait are the newest.
    while (!taken.isEmpty() && takenMentions - taken.peek().mentions >= waiting) {
      Taken oldest = taken.remove();
      takenMentions -= oldest.mentions;
      takenWeight -= oldest.weight;
    }
    return Math.max(waiting, takenWeight + appendingWeight);
  }

  /** Counts the body in if it fits. A body is never too large for an empty backlog. */
  synchronized boolean tryBegin(CheckedBody body, Cut published, long allowed) {
    long weight = weight(published);
    if (weight > 0 && weight + weightOf(body) > allowed) {
      return false;
    }
    appendingWeight += weightOf(body);
    return true;
  }

  /** The body's appends have ended, well or not. */
  synchronized void end(CheckedBody body) {
    appendingWeight -= weightOf(body);
    taken.add(new Taken(body.mentions(), weightOf(body)));
    takenMentions += body.mentions();
    takenWeight += weightOf(body);
  }
}
