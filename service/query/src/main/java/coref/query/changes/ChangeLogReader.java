package coref.query.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.KeyRange;
import coref.query.changelog.EpochSummary;
import coref.query.changelog.NetChanges;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.shard.ChangeLogQueries;
import coref.query.shard.ChangeLogQueries.Stay;
import coref.query.shard.ShardClient;
import coref.store.changelog.Publication;
import coref.store.snapshot.Manifest;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Reads one snapshot's log of changed mentions, and the times of its epochs. */
public record ChangeLogReader(Manifest snapshot, ShardClient client) {
  /** The log has every epoch after this one. */
  public long since() {
    return snapshot.changeLog().since();
  }

  /** The start of a slice of the net changes between two epochs, as NDJSON. */
  public CompletableFuture<LineChunk> lines(
      long from, long to, HandleRange slice, KeyRange entities) {
    long shardEnd = client.sharding().lastKey(client.sharding().shardOf(slice.first()));
    NetChanges.Span span = new NetChanges.Span(from, to, snapshot.epoch());
    return client.query(new ChangeLogQueries.Lines(slice, shardEnd, entities, span));
  }

  /** The entities that the mention has been in, oldest first; or none if the id is unknown. */
  public CompletableFuture<List<Stay>> history(String id) {
    NetChanges.Span span = new NetChanges.Span(since(), snapshot.epoch(), snapshot.epoch());
    return client.query(new ChangeLogQueries.Stays(id, span));
  }

  /** The summaries of those of the epochs that have one. */
  public CompletableFuture<SortedMap<Long, EpochSummary>> summaries(LongStream epochs) {
    return client
        .queryAll(epochs.distinct().mapToObj(ChangeLogQueries.SummaryOfEpoch::new).toList())
        .thenApply(
            stored -> {
              SortedMap<Long, EpochSummary> known = new TreeMap<>();
              known.put(snapshot.epoch(), EpochSummary.of(snapshot, snapshot.publishedAt()));
              stored.forEach(found -> found.ifPresent(it -> known.put(it.epoch(), it)));
              return known;
            });
  }

  /** The end of a range of changes that a time stands for. */
  public enum Bound {
    FROM,
    TO
  }

  /** The epoch that was the newest at that time or, if that is not known, the oldest that is. */
  public CompletableFuture<EpochSummary> nearest(
      Instant time, Bound bound, Publication publication) {
    // Until the snapshot's time is recorded, each bound takes the guess that widens the range. So a
    // range that ends at a time reaches at least to where a later one from that time begins.
    long readableBy =
        publication
            .of(snapshot.epoch(), snapshot.publishedAt())
            .orElse(bound == Bound.FROM ? Long.MAX_VALUE : snapshot.publishedAt());
    EpochSummary newest = EpochSummary.of(snapshot, readableBy);
    long micros = 1_000_000 * time.getEpochSecond() + time.getNano() / 1000;
    return newest.hadBegunBy(micros)
        ? completedFuture(newest)
        : client
            .query(new ChangeLogQueries.SummaryAtTime(micros, snapshot.epoch()))
            .thenApply(stored -> stored.orElse(newest));
  }
}
