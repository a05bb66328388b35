package coref.query.changelog;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.BucketLog;
import coref.inference.schema.IndexTables;
import coref.store.snapshot.Manifest;
import java.io.Serializable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * When an epoch was published, and the running totals of changes by then. It outlives the epoch's
 * manifest, as a row on the first shard that the next epoch writes.
 *
 * @param publishedAt in milliseconds since 1970
 * @param readableBy see {@link coref.store.changelog.Publication}
 * @param totals one for each of {@link #TOTALS}
 */
public record EpochSummary(long epoch, long publishedAt, long readableBy, List<Long> totals)
    implements Serializable {
  /**
   * The mentions of the snapshot, and then the kinds of the feed of entities. Rows have this order.
   */
  public static final List<String> TOTALS =
      List.of("mentions", "created", "merged", "split", "erased", "mention_erased", "redirected");

  public static EpochSummary of(Manifest snapshot, long readableBy) {
    List<Long> totals = new ArrayList<>();
    TOTALS.forEach(name -> totals.add(snapshot.changeLog().totals().getOrDefault(name, 0L)));
    totals.set(0, snapshot.resolution().mentions());
    return new EpochSummary(
        snapshot.provenance().epochOfRows(snapshot.epoch()),
        snapshot.publishedAt(),
        readableBy,
        totals);
  }

  public Instant time() {
    return Instant.ofEpochMilli(publishedAt);
  }

  /** Whether the time stands for this epoch or a later one. Its own exact date always names it. */
  public boolean hadBegunBy(long micros) {
    return Math.floorDiv(micros, 1000) >= readableBy || micros == 1000 * publishedAt;
  }

  /** By how much each total has grown since an earlier epoch. */
  public Map<String, Long> totalsSince(EpochSummary earlier) {
    Map<String, Long> grown = new LinkedHashMap<>();
    for (int i = 0; i < TOTALS.size(); i++) {
      grown.put(TOTALS.get(i), totals.get(i) - earlier.totals.get(i));
    }
    return grown;
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter().varint(publishedAt);
    totals.forEach(out::varint);
    return out.varint(readableBy).toBytes();
  }

  public static EpochSummary fromRow(long epoch, byte[] row) {
    ByteReader in = new ByteReader(row);
    long publishedAt = in.varint();
    // Older rows end before the last total.
    List<Long> totals = TOTALS.stream().map(name -> in.hasMore() ? in.varint() : 0).toList();
    return new EpochSummary(epoch, publishedAt, in.hasMore() ? in.varint() : publishedAt, totals);
  }

  /** The first that is stored from this epoch on. */
  public static Optional<EpochSummary> firstFrom(RowReader rows, long epoch) {
    List<EpochSummary> found = new ArrayList<>();
    rows.scan(
        IndexTables.EPOCH_SUMMARIES,
        epoch,
        BucketLog.WITHIN_BUCKET,
        (key, row) -> !found.add(fromRow(key, row)));
    return found.stream().findFirst();
  }

  /**
   * The last that is stored and had begun by this time, or else the first that is stored.
   *
   * @param micros since 1970
   */
  public static Optional<EpochSummary> nearest(RowReader rows, long micros, long newestEpoch) {
    Optional<EpochSummary> best = firstFrom(rows, 0);
    for (long end = newestEpoch; best.isPresent() && best.get().epoch + 1 < end; ) {
      long middle = (best.get().epoch + end) / 2;
      Optional<EpochSummary> probe = firstFrom(rows, middle).filter(it -> it.hadBegunBy(micros));
      if (probe.isPresent()) {
        best = probe;
      } else {
        end = middle;
      }
    }
    return best;
  }
}
