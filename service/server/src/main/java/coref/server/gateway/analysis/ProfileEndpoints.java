package coref.server.gateway.analysis;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.common.BadInputException;
import coref.model.text.DateRange;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntitySample;
import coref.query.profile.BestRecord;
import coref.query.profile.DatedMentions;
import coref.query.profile.FoldedValues.FoldedValue;
import coref.query.profile.Timeline;
import coref.query.results.PageCursor;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** An entity's best record, and its mentions by date. */
public record ProfileEndpoints(QueryEndpoints queries, Executor executor) {
  /** The executor gives way to epochs, so a small entity is not left to wait for it. */
  private static final int MAX_FOLDED_INLINE = 25;

  private static final int MIN_SAMPLE = 100;

  public CompletableFuture<ApiResponse> profile(ApiRequest request) {
    int sample = request.integer("sample", BestRecord.MAX_MENTIONS);
    if (sample < MIN_SAMPLE || sample > BestRecord.MAX_MENTIONS) {
      throw new BadInputException(
          "\"sample\" is %d; expected %d to %d"
              .formatted(sample, MIN_SAMPLE, BestRecord.MAX_MENTIONS));
    }
    return queries.answer(
        request,
        null,
        QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
        reader -> fromSample(request, reader, sample, BestRecord::of),
        ProfileEndpoints::writeRecord);
  }

  /** The timeline, or without {@code order} the usual listing. Either may be of some dates only. */
  public CompletableFuture<ApiResponse> entity(ApiRequest request) {
    String order = request.parameter("order");
    DateRange range =
        DateRange.of(
            "date_from", request.parameter("date_from"), "date_to", request.parameter("date_to"));
    if (order == null && !range.isBounded()) {
      return queries.entity(request);
    }
    if (order != null && !order.equals("date")) {
      throw new BadInputException("\"order\" is \"%s\"; expected date".formatted(order));
    }
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    if (!range.isBounded()) {
      return timeline(request, limit, cursor);
    }
    return order == null
        ? listingWithin(range, request, limit, cursor)
        : timelineWithin(range, request, limit, cursor);
  }

  private CompletableFuture<ApiResponse> timeline(
      ApiRequest request, int limit, PageCursor cursor) {
    return queries.<Timeline>answer(
        request,
        cursor,
        QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
        reader ->
            fromSample(
                request,
                reader,
                BestRecord.MAX_MENTIONS,
                sample -> Timeline.of(sample, reader.shards().epoch(), limit, cursor)),
        ProfileEndpoints::writeTimeline);
  }

  private CompletableFuture<ApiResponse> listingWithin(
      DateRange range, ApiRequest request, int limit, PageCursor cursor) {
    return queries.<DatedMentions.Page>answer(
        request,
        cursor,
        QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
        reader -> DatedMentions.read(reader, request.argument(), range, limit, cursor),
        (page, json) -> {
          json.writeNumberField("skipped_undated", page.undated());
          QueryEndpoints.writeListing(page.listing(), json);
        });
  }

  private record DatedTimeline(Timeline timeline, long skipped) {}

  private CompletableFuture<ApiResponse> timelineWithin(
      DateRange range, ApiRequest request, int limit, PageCursor cursor) {
    return queries.<DatedTimeline>answer(
        request,
        cursor,
        QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
        reader -> {
          long epoch = reader.shards().epoch();
          return DatedMentions.read(
                  reader, request.argument(), range, BestRecord.MAX_MENTIONS, null)
              .thenApply(
                  found ->
                      found.map(
                          it ->
                              new DatedTimeline(
                                  Timeline.of(it.listing(), epoch, limit, cursor),
                                  cursor == null ? it.undated() : 0)));
        },
        (dated, json) -> {
          json.writeNumberField("skipped_undated", dated.skipped);
          writeTimeline(dated.timeline, json);
        });
  }

  private static void writeTimeline(Timeline timeline, JsonGenerator json) throws IOException {
    json.writeBooleanField("sampled", timeline.sampled());
    json.writeNumberField("undated", timeline.undated());
    QueryEndpoints.writeListing(timeline.listing(), json);
  }

  private <T> CompletableFuture<Optional<T>> fromSample(
      ApiRequest request, SnapshotReader reader, int most, Function<EntitySample, T> result) {
    return reader
        .sample(request.argument(), most)
        .thenCompose(
            sample ->
                CompletableFuture.supplyAsync(
                    () -> sample.map(result),
                    sample.filter(it -> it.mentions().size() > MAX_FOLDED_INLINE).isPresent()
                        ? executor
                        : Runnable::run));
  }

  private static void writeRecord(BestRecord best, JsonGenerator json) throws IOException {
    json.writeStringField("id", best.entity().id());
    json.writeStringField("type", best.entity().type().label());
    json.writeStringField("name", best.entity().name());
    json.writeNumberField("size", best.entity().size());
    QueryEndpoints.writeSources(best.entity(), json);
    json.writeBooleanField("sampled", best.sampled());
    writeValues("names", best.names(), json);
    json.writeObjectFieldStart("attrs");
    for (Map.Entry<String, List<FoldedValue>> attr : best.attrs().entrySet()) {
      writeValues(attr.getKey(), attr.getValue(), json);
    }
    json.writeEndObject();
  }

  private static void writeValues(String field, List<FoldedValue> values, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (FoldedValue value : values) {
      json.writeStartObject();
      json.writeStringField("value", value.value());
      json.writeNumberField("mentions", value.mentions());
      json.writeStringField("first", value.first());
      json.writeStringField("last", value.last());
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
