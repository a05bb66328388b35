package coref.query.profile;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.dates.FilingDate;
import coref.model.mentions.Mention;
import coref.model.text.DateRange;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntityListing;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a page of those mentions of an entity whose {@link FilingDate} is in a range. No index has
 * that date, so it reads the mentions themselves, in their usual order.
 */
public final class DatedMentions {
  /** A page ends after so many mentions, or so many reads, even if it is empty. */
  private static final int MAX_EXAMINED = 10_000;

  /** Long mentions make a read short, so this bounds the bytes. */
  private static final int MAX_READS = 12;

  /** {@code undated} counts the mentions that this page has passed over for want of a date. */
  public record Page(EntityListing listing, long undated) {}

  private final SnapshotReader reader;
  private final DateRange range;
  private final int limit;
  private final List<Mention> found = new ArrayList<>();
  private int examined;
  private int reads;
  private long undated;

  private DatedMentions(SnapshotReader reader, DateRange range, int limit) {
    this.reader = reader;
    this.range = range;
    this.limit = limit;
  }

  /** As {@link SnapshotReader#entity}. */
  public static CompletableFuture<Optional<Page>> read(
      SnapshotReader reader, String id, DateRange range, int limit, PageCursor cursor) {
    return new DatedMentions(reader, range, limit).read(id, limit, cursor);
  }

  private CompletableFuture<Optional<Page>> read(String id, int batch, PageCursor cursor) {
    return reader
        .entity(id, batch, cursor)
        .thenCompose(
            read -> {
              if (read.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              EntityListing listing = read.get();
              PageCursor next = take(listing, cursor == null ? 0 : cursor.position());
              if (next == null
                  || found.size() == limit
                  || examined >= MAX_EXAMINED
                  || ++reads == MAX_READS) {
                ResultPage<Mention> page = new ResultPage<>(found, next);
                return completedFuture(
                    Optional.of(new Page(new EntityListing(listing.entity(), page), undated)));
              }
              return read(id, Math.min(4 * batch, SnapshotReader.MAX_LIMIT), next);
            });
  }

  /** Returns where to go on, or null after the entity's last mention. */
  private PageCursor take(EntityListing listing, long position) {
    for (Mention mention : listing.mentions().items()) {
      if (found.size() == limit) {
        long entity = EntityIds.parse(listing.entity().id());
        return new PageCursor(reader.shards().epoch(), entity, position);
      }
      String date = FilingDate.of(mention);
      if (range.overlaps(date)) {
        found.add(mention);
      }
      undated += date == null ? 1 : 0;
      examined++;
      position++;
    }
    return listing.mentions().next();
  }
}
