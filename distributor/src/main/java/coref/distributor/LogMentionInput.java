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
record LogMentionInput(List<StreamRange> stretches) implements MentionInput.WithDecisions {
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
    List<StreamRange> stretches = new ArrayList<>();
    cut.streams()
        .forEach(
            (stream, to) -> {
              Cut.StreamPosition from = previous.of(stream);
              if (to.entries() > from.entries()) {
                // At least one, so that a stretch is read whatever the log has counted.
                long mentions = Math.max(1, to.mentions() - from.mentions());
                stretches.add(new StreamRange(stream, from.entries(), to.entries(), mentions));
              }
            });
    return new LogMentionInput(stretches);
  }

  boolean isEmpty() {
    return stretches.isEmpty();
  }

  long mentions() {
    return stretches.stream().mapToLong(StreamRange::mentions).sum();
  }

  long entries() {
    return stretches.stream().mapToLong(stretch -> stretch.end - stretch.first).sum();
  }

  /** The first entries of each stream, which are about one in so many. */
  LogMentionInput head(int oneIn) {
    return new LogMentionInput(stretches.stream().map(stretch -> stretch.head(oneIn)).toList());
  }

  /** What {@link #head} leaves. */
  LogMentionInput tail(int oneIn) {
    return new LogMentionInput(stretches.stream().map(stretch -> stretch.tail(oneIn)).toList());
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
        (part, parts, mentions, rulings) -> {
          for (StreamRange stretch : rangesOf(part, parts)) {
            long[] entries =
                LongStream.range(stretch.first, stretch.end)
                    .filter(
                        entry -> {
                          int partition = partitionOf(stretch.stream, entry);
                          return lowest <= partition && partition <= highest;
                        })
                    .toArray();
            PrimitiveIterator.OfLong read = Arrays.stream(entries).iterator();
            Consumer<LogEntry> reader =
                batch -> {
                  long size = batch.mentions();
                  long[] place = {size * partitionOf(stretch.stream, read.nextLong())};
                  BooleanSupplier ours =
                      () -> {
                        long index = place[0]++ * of / (size * PARTITIONS);
                        return from <= index && index < to;
                      };
                  batch.forEach(onlyIf(ours, mentions), onlyIf(ours, rulings));
                };
            try {
              TaskEnvironment.current().storage().log().read(stretch.stream, entries, reader);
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
      int part, int parts, Consumer<Mention> mentions, Consumer<DecisionEvent> rulings) {
    IngestLog log = TaskEnvironment.current().storage().log();
    try {
      for (StreamRange range : rangesOf(part, parts)) {
        log.read(range.stream, range.first, range.end, batch -> batch.forEach(mentions, rulings));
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
    for (StreamRange stretch : stretches) {
      long first = stretch.entryAfter(total * part / parts - before);
      long end = stretch.entryAfter(total * (part + 1) / parts - before);
      if (first < end) {
        own.add(stretch.between(first, end));
      }
      before += stretch.mentions;
    }
    return own;
  }
}
