package coref.distributor;

import static coref.store.log.NamePartitioner.PARTITIONS;
import static coref.store.log.NamePartitioner.partitionOf;

import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The mentions between two cuts of the ingest log, divided by entries. */
record LogMentionInput(List<StreamRange> ranges) implements MentionInput.WithDecisions {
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

    StreamRange head(int oneIn) {
      return between(first, endOfHead(oneIn));
    }

    StreamRange tail(int oneIn) {
      return between(endOfHead(oneIn), end);
    }

    /** In whole sets of partitions if it has any, so that it favours no names. */
    private long endOfHead(int oneIn) {
      long entries = (end - first + oneIn - 1) / oneIn;
      return first + (entries < PARTITIONS ? entries : entries / PARTITIONS * PARTITIONS);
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

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  long mentions() {
    return ranges.stream().mapToLong(StreamRange::mentions).sum();
  }

  long entries() {
    return ranges.stream().mapToLong(range -> range.end - range.first).sum();
  }

  /** The first entries of each stream, which are about one in so many. */
  LogMentionInput head(int oneIn) {
    return new LogMentionInput(ranges.stream().map(range -> range.head(oneIn)).toList());
  }

  /** What {@link #head} leaves. */
  LogMentionInput tail(int oneIn) {
    return new LogMentionInput(ranges.stream().map(range -> range.tail(oneIn)).toList());
  }

  /**
   * One of several inputs that together hold what this one does, divided by name. The partitions
   * are concatenated, and each input takes an equal range. It reads only the entries that overlap
   * its range.
   */
  MentionInput byName(int index, int of) {
    return byName(index, index + 1, of);
  }

  /** All such sources from one index up to another, which is left out. */
  MentionInput byName(int from, int to, int of) {
    int lowest = PARTITIONS * from / of;
    int highest = (PARTITIONS * to - 1) / of;
    return (WithDecisions)
        (part, parts, mentions, decisions) -> {
          for (StreamRange range : rangesOf(part, parts)) {
            long[] entries =
                LongStream.range(range.first, range.end)
                    .filter(
                        entry -> {
                          int partition = partitionOf(range.stream, entry);
                          return lowest <= partition && partition <= highest;
                        })
                    .toArray();
            PrimitiveIterator.OfLong read = Arrays.stream(entries).iterator();
            Consumer<LogEntry> reader =
                batch -> {
                  long size = batch.mentions();
                  long[] place = {size * partitionOf(range.stream, read.nextLong())};
                  BooleanSupplier ours =
                      () -> {
                        long index = place[0]++ * of / (size * PARTITIONS);
                        return from <= index && index < to;
                      };
                  batch.forEach(onlyIf(ours, mentions), onlyIf(ours, decisions));
                };
            try {
              TaskEnvironment.current().storage().log().read(range.stream, entries, reader);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
  }

  private static <T> Consumer<T> onlyIf(BooleanSupplier wanted, Consumer<T> consumer) {
    return item -> {
      if (wanted.getAsBoolean()) {
        consumer.accept(item);
      }
    };
  }

  @Override
  public void read(
      int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
    IngestLog log = TaskEnvironment.current().storage().log();
    try {
      for (StreamRange range : rangesOf(part, parts)) {
        log.read(range.stream, range.first, range.end, batch -> batch.forEach(mentions, decisions));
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
