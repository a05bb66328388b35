package coref.server.gateway.endpoints;

import coref.common.BadInputException;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.model.mentions.Revisions;
import coref.server.gateway.http.ProblemException;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/**
 * The mentions of a request whose every line is good, ready for the log.
 *
 * @param standIns how many of them the sender has not written: {@link PartyId#isEmptyList}
 */
public record ValidatedMentions(List<LogEntry> batches, long standIns) {
  /** The size of an ordinary mention. */
  private static final int ORDINARY_BYTES = 512;

  private static final int MAX_ERRORS = 100;

  private record LineError(long line, String detail) {}

  ValidatedMentions(List<LogEntry> batches) {
    this(batches, 0);
  }

  /**
   * As {@link #read}. What is stored of each mention is what {@code prepare} makes of it.
   *
   * @param memory is charged with the bytes of each batch, and may refuse them
   */
  static ValidatedMentions parse(
      InputStream body, long maxRevision, UnaryOperator<Mention> prepare, LongConsumer memory)
      throws IOException {
    List<LogEntry> batches = new ArrayList<>();
    LogEntry.Batcher batcher = new LogEntry.Batcher(batches::add, memory);
    long[] standIns = {0};
    readWithStandIns(
        body,
        maxRevision,
        mention -> {
          standIns[0] += PartyId.isEmptyList(mention) ? 1 : 0;
          batcher.add(prepare.apply(mention));
        });
    batcher.flush();
    return new ValidatedMentions(batches, standIns[0]);
  }

  /** Throws a {@link ProblemException} that lists the bad lines, if there is any. */
  public static void read(InputStream body, long maxRevision, Consumer<Mention> mentions)
      throws IOException {
    readWithStandIns(
        body,
        maxRevision,
        mention -> {
          if (!PartyId.isEmptyList(mention)) {
            mentions.accept(mention);
          }
        });
  }

  private static void readWithStandIns(
      InputStream body, long maxRevision, Consumer<Mention> mentions) throws IOException {
    Consumer<Mention> checked = mention -> mentions.accept(Revisions.check(mention, maxRevision));
    readLines(body, line -> line.streamMentions(checked));
  }

  /** The same for any lines. The reader throws {@link BadInputException} for a bad one. */
  static void readLines(InputStream body, Consumer<LineReader> reader) throws IOException {
    List<LineError> errors = new ArrayList<>();
    LineReader lines = new LineReader(body);
    while (errors.size() < MAX_ERRORS && advance(lines, errors)) {
      try {
        reader.accept(lines);
      } catch (BadInputException e) {
        errors.add(new LineError(lines.number(), e.getMessage()));
      }
    }
    if (!errors.isEmpty()) {
      throw refusal(errors);
    }
  }

  static ValidatedMentions of(LogEntry ruling) {
    return new ValidatedMentions(List.of(ruling));
  }

  private static boolean advance(LineReader lines, List<LineError> errors) throws IOException {
    try {
      return lines.next();
    } catch (BadInputException e) {
      errors.add(new LineError(lines.number(), e.getMessage()));
      return false;
    }
  }

  private static ProblemException refusal(List<LineError> errors) {
    LineError first = errors.get(0);
    String others = errors.size() == 1 ? "" : " \"errors\" lists more bad lines.";
    return new ProblemException(
            400, "line %d: %s.%s Nothing was stored.".formatted(first.line, first.detail, others))
        .member("errors", errors);
  }

  long mentions() {
    return batches.stream().mapToLong(LogEntry::mentions).sum();
  }

  /** As how many ordinary mentions it counts in the {@link IngestBacklog}. */
  long weight() {
    long bytes = batches.stream().mapToLong(one -> one.bytes().length).sum();
    return Math.max(mentions(), bytes / ORDINARY_BYTES);
  }

  /** Completes when all of it is durable. */
  CompletableFuture<Void> appendTo(IngestLog.Appender log, Precondition precondition) {
    return CompletableFuture.allOf(
        batches.stream()
            .map(batch -> log.append(batch, precondition))
            .toArray(CompletableFuture[]::new));
  }
}
