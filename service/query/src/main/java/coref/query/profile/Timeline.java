package coref.query.profile;

import coref.inference.schema.EntityIds;
import coref.model.dates.FilingDate;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader.EntityListing;
import coref.query.SnapshotReader.EntitySample;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import java.util.Comparator;
import java.util.List;

/**
 * A page of an entity's mentions by their dates, the earliest first and the undated last.
 *
 * @param sampled whether the pages together have only some of the entity's mentions
 * @param undated how many mentions of all pages have no date that can be read
 */
public record Timeline(EntityListing listing, boolean sampled, long undated) {
  private record Dated(String date, Mention mention) {}

  /** {@code cursor} is null for the first page. */
  public static Timeline of(EntitySample sample, long epoch, int limit, PageCursor cursor) {
    return of(sample, sample.isPartial(), epoch, limit, cursor);
  }

  /** The same of the mentions in a range of dates, as far as one page of those has them. */
  public static Timeline of(EntityListing dated, long epoch, int limit, PageCursor cursor) {
    EntitySample some = new EntitySample(dated.entity(), dated.mentions().items());
    return of(some, dated.mentions().next() != null, epoch, limit, cursor);
  }

  private static Timeline of(
      EntitySample sample, boolean sampled, long epoch, int limit, PageCursor cursor) {
    long listing = ~EntityIds.parse(sample.entity().id());
    int size = sample.mentions().size();
    if (cursor != null && (cursor.listing() != listing || cursor.position() >= size)) {
      throw PageCursor.refused();
    }
    long from = cursor == null ? 0 : cursor.position();
    List<Dated> all =
        sample.mentions().stream()
            .map(mention -> new Dated(FilingDate.of(mention), mention))
            .toList();
    List<Mention> page =
        all.stream()
            .sorted(
                Comparator.comparing(
                        Dated::date, Comparator.nullsLast(Comparator.<String>naturalOrder()))
                    .thenComparing(dated -> dated.mention.id()))
            .skip(from)
            .limit(limit)
            .map(Dated::mention)
            .toList();
    PageCursor next = from + limit < size ? new PageCursor(epoch, listing, from + limit) : null;
    return new Timeline(
        new EntityListing(sample.entity(), new ResultPage<>(page, next)),
        sampled,
        all.stream().filter(it -> it.date == null).count());
  }
}
