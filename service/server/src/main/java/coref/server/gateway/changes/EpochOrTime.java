package coref.server.gateway.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.common.BadInputException;
import coref.query.changes.ChangeLogReader;
import coref.query.changes.ChangeLogReader.Bound;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.concurrent.CompletableFuture;

/**
 * A bound of a range of changes, as a client gives it.
 *
 * @param time null if the epoch is given. Otherwise it stands for the epoch that was the newest
 *     then
 */
record EpochOrTime(long epoch, Instant time) {
  /** A date alone means its midnight in UTC. */
  static EpochOrTime parse(String name, String text) {
    if (text == null) {
      throw new BadInputException(
          "\"%s\" is missing; give the epoch or the time after which to list the changes"
              .formatted(name));
    }
    if (text.matches("[0-9]{1,18}")) {
      return new EpochOrTime(Long.parseLong(text), null);
    }
    try {
      if (text.matches("[0-9]{4}-.*")) {
        String whole = text.matches("[0-9-]*") ? text + "T00:00Z" : text;
        return new EpochOrTime(0, OffsetDateTime.parse(whole).toInstant());
      }
    } catch (DateTimeParseException e) {
      throw refusal(name, text);
    }
    throw refusal(name, text);
  }

  /** The request's "to", which is the snapshot's epoch by default. */
  static EpochOrTime end(ApiRequest request, Manifest newest) {
    String text = request.parameter("to");
    return text == null ? new EpochOrTime(newest.epoch(), null) : parse("to", text);
  }

  private static BadInputException refusal(String name, String text) {
    return new BadInputException(
        "\"%s\" is \"%s\"; expected an epoch from 0 on, a date, or a time with its zone, such as 2027-01-07T18:00Z. In a URL, + is written %%2B"
            .formatted(name, text));
  }

  boolean isEarlierTimeThan(EpochOrTime other) {
    return time != null && other.time != null && !time.isAfter(other.time);
  }

  CompletableFuture<Long> epochIn(ChangeLogReader log, Bound bound, SnapshotSelector epochs) {
    if (time == null) {
      return completedFuture(epoch);
    }
    return epochs
        .publication()
        .thenCompose(publication -> log.nearest(time, bound, publication))
        .thenApply(
            nearest -> {
              Instant published = nearest.time();
              if (nearest.epoch() > 0 && published.isAfter(time)) {
                throw new ProblemException(
                        410,
                        "It is not known which epoch was the newest at %s. The oldest whose time is kept is %d, of %s."
                            .formatted(time, nearest.epoch(), published))
                    .member("earliest", nearest.epoch());
              }
              if (time.isAfter(published)
                  && log.snapshot().provenance().inheritedEpochs().stream()
                      .anyMatch(run -> run.last() == nearest.epoch())) {
                throw EpochRange.forked(
                    log.snapshot(), "This service was restored from a backup of before that time.");
              }
              return nearest.epoch();
            });
  }
}
