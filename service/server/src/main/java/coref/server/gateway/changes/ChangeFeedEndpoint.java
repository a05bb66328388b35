package coref.server.gateway.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.query.ChangeFeed;
import coref.query.SnapshotReader;
import coref.query.changelog.EpochSummary;
import coref.query.changes.ChangeLogReader;
import coref.query.index.EntityChange;
import coref.query.index.EntityChange.Kind;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** The feed of entities that were created, merged, split and erased, and of erased mentions. */
public record ChangeFeedEndpoint(SnapshotSelector epochs, QueryEndpoints queries) {
  private record DatedPage(ResultPage<EntityChange> changes, Map<Long, EpochSummary> summaries) {}

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    return epochs.readLatest(
        request,
        EpochRange.answeringRefusals(
            snapshot -> {
              ChangeLogReader log =
                  new ChangeLogReader(snapshot, queries.reader(snapshot).shards());
              return feed(request, log).thenCompose(feed -> answer(request, limit, feed, log));
            }));
  }

  private CompletableFuture<ApiResponse> answer(
      ApiRequest request, int limit, ChangeFeed feed, ChangeLogReader log) {
    Provenance provenance = log.snapshot().provenance();
    if (!provenance.hasHistoryFrom(feed.from())) {
      Provenance.RestoreInfo restore = provenance.restore();
      throw EpochRange.forked(
          log.snapshot(),
          "This service was restored from an export (%s) as epoch %d. It has the changes after those two and after later epochs only."
              .formatted(restore.export(), restore.epoch()));
    }
    return queries
        .reading(
            request,
            limit,
            reader -> reader.changes(feed, limit).thenCompose(page -> dated(page, feed, log)),
            (page, json) -> {
              write(provenance, feed, page.changes, json);
              writeSummaries(feed, page.summaries, json);
            })
        .apply(log.snapshot());
  }

  private static CompletableFuture<Optional<DatedPage>> dated(
      ResultPage<EntityChange> page, ChangeFeed feed, ChangeLogReader log) {
    LongStream listed = page.items().stream().mapToLong(EntityChange::epoch);
    return log.summaries(LongStream.concat(LongStream.of(feed.from(), feed.to()), listed))
        .thenApply(summaries -> Optional.of(new DatedPage(page, summaries)));
  }

  private static void writeSummaries(
      ChangeFeed feed, Map<Long, EpochSummary> summaries, JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("times");
    for (EpochSummary summary : summaries.values()) {
      json.writeStringField(Long.toString(summary.epoch()), summary.time().toString());
    }
    json.writeEndObject();
    EpochSummary from = summaries.get(feed.from());
    EpochSummary to = summaries.get(feed.to());
    json.writeObjectField("totals", from == null || to == null ? null : to.totalsSince(from));
  }

  private CompletableFuture<ChangeFeed> feed(ApiRequest request, ChangeLogReader log) {
    Manifest newest = log.snapshot();
    long history = newest.provenance().history();
    PageCursor cursor = QueryEndpoints.cursor(request);
    if (cursor != null) {
      ChangeFeed rest = ChangeFeed.after(cursor);
      EpochRange.requireHistory(newest, request.parameter("history"), rest.from());
      if (newest.provenance().knownEpochs(Long.MAX_VALUE).stream()
          .noneMatch(run -> rest.belongsTo(run.history()) && rest.to() <= run.last())) {
        throw EpochRange.otherHistory(newest);
      }
      var unused = new EpochRange(rest.from(), rest.to()).checked(newest);
      return completedFuture(rest);
    }
    EpochOrTime from = EpochOrTime.parse("from", request.parameter("from"));
    String labels = request.parameter("kind");
    List<Kind> kinds =
        labels == null
            ? List.of(Kind.values())
            : Arrays.stream(labels.split(",", -1)).map(ChangeFeedEndpoint::kind).toList();
    return EpochRange.of(
            from, EpochOrTime.end(request, newest), request.parameter("history"), log, epochs)
        .thenApply(range -> ChangeFeed.of(history, range.from(), range.to(), kinds));
  }

  private static Kind kind(String label) {
    for (Kind kind : Kind.values()) {
      if (kind.label().equals(label)) {
        return kind;
      }
    }
    throw new BadInputException(
        "\"kind\" has \""
            + label
            + "\"; expected \"created\", \"merged\", \"split\", \"erased\", \"mention_erased\","
            + " \"redirected\", \"ambiguous\" or \"restored\"");
  }

  private static void write(
      Provenance provenance, ChangeFeed feed, ResultPage<EntityChange> page, JsonGenerator json)
      throws IOException {
    json.writeStringField("history", provenance.historyId());
    json.writeNumberField("from", feed.from());
    json.writeNumberField("to", feed.to());
    json.writeArrayFieldStart("changes");
    for (EntityChange change : page.items()) {
      json.writeStartObject();
      json.writeNumberField("epoch", change.epoch());
      json.writeStringField("kind", change.kind().label());
      writeShare(change.entity(), change.mentions(), json);
      if (change.mention() != null) {
        json.writeStringField("mention", change.mention());
      }
      json.writeArrayFieldStart("into");
      for (EntityChange.Destination share : change.into()) {
        json.writeStartObject();
        writeShare(share.entity(), share.mentions(), json);
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page, json);
  }

  static void writeShare(long entity, long mentions, JsonGenerator json) throws IOException {
    json.writeStringField("entity", entity == EntityIds.NONE ? null : EntityIds.format(entity));
    json.writeNumberField("mentions", mentions);
  }
}
