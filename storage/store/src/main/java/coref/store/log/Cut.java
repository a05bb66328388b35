package coref.store.log;

import java.io.Serializable;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A prefix of the ingest log. The log is a set of streams, each with one writer.
 *
 * @param streams how far each stream is covered. A stream that is complete and trimmed may be left
 *     out, if the log can tell it from one that is new
 */
public record Cut(SortedMap<Long, StreamPosition> streams) implements Serializable {
  public static final Cut EMPTY = new Cut(new TreeMap<>());

  /** The start of a stream, up to here: how many entries, and how many mentions in them. */
  public record StreamPosition(long entries, long mentions) implements Serializable {
    public static final StreamPosition START = new StreamPosition(0, 0);
  }

  public Cut {
    streams = Collections.unmodifiableSortedMap(new TreeMap<>(streams));
  }

  public StreamPosition of(long stream) {
    return streams.getOrDefault(stream, StreamPosition.START);
  }

  /** How many mentions this cut holds and the earlier one does not, repeats included. */
  public long mentionsSince(Cut earlier) {
    return streams.entrySet().stream()
        .mapToLong(s -> s.getValue().mentions() - earlier.of(s.getKey()).mentions())
        .sum();
  }
}
