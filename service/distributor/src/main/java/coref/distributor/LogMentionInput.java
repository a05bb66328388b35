package coref.distributor;

import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import coref.store.backup.ReplayedLog;
import coref.store.log.Cut;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The mentions between two cuts of the ingest log, divided by entries. */
record LogMentionInput(List<StreamRange> ranges) implements MentionInput.WithDecisions {
  /**
   * Opening a stream costs more than reading a few entries, above all on a node that has yet to
   * connect to its bookies. So a small input has few readers, and always the same ones.
   */
  private static final int MIN_READERS = 8;

  private static final int MENTIONS_PER_READER = 500;
  private static final int ENTRIES_PER_READER = 8;

  /** A stream's entries from first up to end, and how many mentions they hold. */
  record StreamRange(long stream, long first, long end, long mentions) implements Serializable {
    /** The entry at which to divide it, so that about this many of its mentions come before. */
    long entryAfter(long count) {
      if (count >= mentions) {
        return end;
      }
      return count <= 0 ? first : first + (long) ((double) count / mentions * (end - first));
    }

    /** With an estimate of its mentions, which is at least one so that it is read. */
    StreamRange between(long from, long to) {
      return new StreamRange(stream, from, to, Math.max(1, mentions * (to - from) / (end - first)));
    }
  }

  static LogMentionInput between(Cut previous, Cut cut) {
    List<StreamRange> ranges = new ArrayList<>();
    cut.streams()
        .forEach(
            (stream, to) -> {
              Cut.StreamPosition from = previous.of(stream);
              if (to.entries() > from.entries()) {
                // At least one, so that a stretch is read whatever the log has counted.
                long mentions = Math.max(1, to.mentions() - from.mentions());
                ranges.add(new StreamRange(stream, from.entries(), to.entries(), mentions));
              }
            });
    return new LogMentionInput(ranges);
  }

  /** With all of these streams of a {@link ReplayedLog}. */
  LogMentionInput withReplay(Cut replay) {
    return new LogMentionInput(
        Stream.concat(between(Cut.EMPTY, replay).ranges.stream(), ranges.stream()).toList());
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  long mentions() {
    return ranges.stream().mapToLong(StreamRange::mentions).sum();
  }

  long entries() {
    return ranges.stream().mapToLong(range -> range.end - range.first).sum();
  }

  /** One of several inputs that together hold what this one does: a stretch of each stream. */
  LogMentionInput stretch(int index, int of) {
    List<StreamRange> stretches = new ArrayList<>();
    for (StreamRange range : ranges) {
      long entries = range.end - range.first;
      long first = range.first + entries * index / of;
      long end = range.first + entries * (index + 1) / of;
      if (first < end) {
        stretches.add(range.between(first, end));
      }
    }
    return new LogMentionInput(stretches);
  }

  /** Up to so many ranges, which begin at even distances. */
  List<StreamRange> rangesAcross(int count) {
    return IntStream.range(0, count)
        .mapToObj(part -> rangesOf(part, count))
        .flatMap(own -> own.stream().max(Comparator.comparingLong(StreamRange::mentions)).stream())
        .toList();
  }

  @Override
  public void read(
      int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {

    long wanted = Math.max(mentions() / MENTIONS_PER_READER, entries() / ENTRIES_PER_READER);
    int readers = (int) Math.min(parts, Math.max(MIN_READERS, wanted));
    if (part >= readers) {
      return;
    }
    try {
      for (StreamRange range : rangesOf(part, readers)) {
        ReplayedLog.read(
            range.stream, range.first, range.end, batch -> batch.forEach(mentions, decisions));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The entries that one of so many tasks reads. */
  private List<StreamRange> rangesOf(int part, int parts) {
    long total = mentions();
    List<StreamRange> own = new ArrayList<>();
    long before = 0;
    for (StreamRange range : ranges) {
      long first = range.entryAfter(total * part / parts - before);
      long end = range.entryAfter(total * (part + 1) / parts - before);
      if (first < end) {
        own.add(range.between(first, end));
      }
      before += range.mentions;
    }
    return own;
  }
}
