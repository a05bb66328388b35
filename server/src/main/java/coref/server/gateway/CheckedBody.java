package coref.server.gateway;

import coref.model.BadInputException;
import coref.model.Lines;
import coref.model.Mention;
import coref.store.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** The mentions of a request whose every line is good, ready for the log. */
record CheckedBody(List<Batch> batches) {
  private static final int MOST_ERRORS = 100;

  /** Parsed mentions are several times the size of their lines, so few are held at once. */
  private static final int MENTIONS_HELD = 2000;

  /**
   * A revision may be this plus the newest epoch's number. The epoch that publishes a mention thus
   * makes room for a higher revision, whereas the highest under a fixed limit could never be
   * corrected. Nanosecond timestamps stay below this until the year 2116.
   */
  private static final long BASE_MAX_REVISION = 1L << 62;

  private record LineError(long line, String detail) {}

  /** Throws a {@link Problem} that lists the bad lines, if there is any. */
  static CheckedBody parse(InputStream body, long newestEpoch) throws IOException {
    List<Batch> batches = new ArrayList<>();
    List<Mention> mentions = new ArrayList<>();
    List<LineError> errors = new ArrayList<>();
    Lines lines = new Lines(body);
    while (errors.size() < MOST_ERRORS && advance(lines, errors)) {
      try {
        mentions.add(checkRevision(lines.mention(), BASE_MAX_REVISION + newestEpoch));
      } catch (BadInputException e) {
        errors.add(new LineError(lines.number(), e.getMessage()));
      }
      if (mentions.size() == MENTIONS_HELD) {
        batches.addAll(Batch.of(mentions));
        mentions.clear();
      }
    }
    if (!errors.isEmpty()) {
      throw refusal(errors);
    }
    batches.addAll(Batch.of(mentions));
    return new CheckedBody(batches);
  }

  private static Mention checkRevision(Mention mention, long max) {
    if (mention.revision() > max) {
      throw new BadInputException(
          "\"revision\" is %d, which leaves no room to correct it; expected %d or less"
              .formatted(mention.revision(), max));
    }
    return mention;
  }

  private static boolean advance(Lines lines, List<LineError> errors) throws IOException {
    try {
      return lines.next();
    } catch (BadInputException e) {
      errors.add(new LineError(lines.number(), e.getMessage()));
      return false;
    }
  }

  private static Problem refusal(List<LineError> errors) {
    LineError first = errors.get(0);
    String others = errors.size() == 1 ? "" : " \"errors\" lists more bad lines.";
    return new Problem(
            400, "line %d: %s.%s Nothing was stored.".formatted(first.line, first.detail, others))
        .member("errors", errors);
  }

  long mentions() {
    return batches.stream().mapToLong(Batch::mentions).sum();
  }

  long bytes() {
    return batches.stream().mapToLong(batch -> batch.bytes().length).sum();
  }
}
