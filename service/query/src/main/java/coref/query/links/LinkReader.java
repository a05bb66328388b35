package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.codec.Hashes;
import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntityHandles;
import coref.query.index.EntityPreview;
import coref.query.postings.ListPlace;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.TieQueries.TypeAndSize;
import coref.query.shard.TieQueries.TypeAndSizeOf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Lists an entity's links, the strongest first. A page works them out from a bounded <i>part</i> of
 * its mentions and filings. Nearly every entity has only one part. The pages of a larger one go
 * through its parts in turn, so that a link may come again with other filings.
 *
 * @param executor works on the links, if they are many
 * @param parts a cache for the parts that have further pages. It may drop any of them
 */
public record LinkReader(
    SnapshotReader reader, Executor executor, Map<LinkPart.Key, LinkPart> parts) {
  /** The entity's own mentions in one part. */
  public static final int MAX_OWN_MENTIONS = 10_000;

  /** The mentions of its filings in one part, and those that state relations about it. */
  static final int MAX_OTHER_MENTIONS = 100_000;

  /** A sample has so many of the latter for each of the former. */
  static final int SAMPLED_OTHERS_PER_MENTION = 20;

  /** Among so many candidates for a page, it is not worth a call to choose before the previews. */
  private static final int MAX_PREVIEWED = 2000;

  /**
   * What is asked for.
   *
   * @param type the only type wanted, or null
   * @param sharedWith a second entity with which they have to be linked too, or null
   * @param sample if not 0, only so many of the entity's mentions are read, for all pages together
   * @param cursor null for the first page
   */
  public record LinkRequest(
      String entity,
      Mention.Type type,
      String sharedWith,
      LinkFilter filter,
      int sample,
      int limit,
      PageCursor cursor) {
    long fingerprint() {
      return Hashes.of(entity + "\n" + type + "\n" + sharedWith + "\n" + filter + "\n" + sample);
    }
  }

  /** An entity, and its ties with the first entity and, if there is one, with the second. */
  public record Link(EntityPreview entity, Tie tie, Tie tieWithOther) {}

  /**
   * A page of an entity's links.
   *
   * @param other the present id of the second entity, or null
   * @param together what links the two entities, or null
   * @param sampled whether the counts and the total are of only a part
   */
  public record LinkPage(
      String entity,
      String other,
      Tie together,
      boolean sampled,
      int total,
      ResultPage<Link> links) {}

  /** {@code size} is 0 until it has been read. */
  private record Candidate(long entity, int strength, long size) {
    /** A very large entity is linked to nearly everybody, so among equals it comes last. */
    static final Comparator<Candidate> STRONGEST_FIRST =
        Comparator.comparingInt((Candidate it) -> -it.strength)
            .thenComparingLong(Candidate::size)
            .thenComparingLong(Candidate::entity);
  }

  /** Empty if one of the entities does not exist. */
  public CompletableFuture<Optional<LinkPage>> read(LinkRequest request) {
    if (request.cursor != null && request.cursor.listing() != request.fingerprint()) {
      throw PageCursor.refused();
    }
    LinkPlace place =
        request.cursor == null ? LinkPlace.START : LinkPlace.of(request.cursor.position());
    var second =
        request.sharedWith == null
            ? completedFuture(Optional.<LinkPart>empty())
            : part(request.sharedWith, request, LinkPlace.START);
    return part(request.entity, request, place)
        .thenCombine(
            second,
            (own, other) ->
                own.isEmpty() || (request.sharedWith != null && other.isEmpty())
                    ? completedFuture(Optional.<LinkPage>empty())
                    : new Page(request, place, own.get(), other.orElse(null))
                        .read()
                        .thenApply(Optional::of))
        .thenCompose(page -> page);
  }

  private CompletableFuture<Optional<LinkPart>> part(
      String id, LinkRequest request, LinkPlace place) {
    LinkPart.Key key =
        new LinkPart.Key(
            reader.shards().epoch(), id, request.filter, place.window(), place.slice());
    LinkPart known = request.sample > 0 ? null : parts.get(key);
    if (known != null) {
      return completedFuture(Optional.of(known));
    }
    var found =
        request.sample > 0
            ? reader.sampledHandles(id, request.sample)
            : reader.handles(id, place.window() * MAX_OWN_MENTIONS, MAX_OWN_MENTIONS);
    return found.thenCompose(
        own ->
            own.isEmpty()
                ? completedFuture(Optional.empty())
                : part(own.get(), request, place)
                    .thenApply(
                        part -> {
                          if (request.sample == 0 && part.ties().size() > request.limit) {
                            parts.put(key, part);
                          }
                          return Optional.of(part);
                        }));
  }

  private CompletableFuture<LinkPart> part(
      EntityHandles own, LinkRequest request, LinkPlace place) {
    long entity = EntityIds.parse(own.entity().id());
    int budget =
        request.sample > 0
            ? Math.min(MAX_OTHER_MENTIONS, request.sample * SAMPLED_OTHERS_PER_MENTION)
            : MAX_OTHER_MENTIONS;
    TieReader ties = new TieReader(reader.shards(), executor, request.filter);
    return ties.read(Map.of(entity, own.handles()), budget, place.slice())
        .thenApply(
            read -> {
              LinkPlace next = null;
              if (read.nextPosition() < ListPlace.POSITIONS) {
                next = new LinkPlace(place.window(), read.nextPosition(), 0);
              } else if ((place.window() + 1) * MAX_OWN_MENTIONS < own.entity().size()) {
                next = new LinkPlace(place.window() + 1, 0, 0);
              }
              return new LinkPart(
                  entity,
                  ties.graph().tiesOf(entity),
                  read.partial().isEmpty() && own.handles().length == own.entity().size(),
                  request.sample > 0 ? null : next);
            });
  }

  /** Chooses and describes the links of one page. {@code other} may be null. */
  private final class Page {
    private final LinkRequest request;
    private final LinkPlace place;
    private final LinkPart own;
    private final LinkPart other;
    private final LinkedEntities entities = new LinkedEntities(reader);
    private final Map<Long, EntityPreview> previews = new HashMap<>();

    /** The links that are known to come before and after the candidates. */
    private int before;

    private int after;

    Page(LinkRequest request, LinkPlace place, LinkPart own, LinkPart other) {
      this.request = request;
      this.place = place;
      this.own = own;
      this.other = other;
    }

    CompletableFuture<LinkPage> read() {
      List<Candidate> all = new ArrayList<>();
      own.ties()
          .forEach(
              (entity, tie) -> {
                if (other == null || other.ties().containsKey((long) entity)) {
                  int withOther = other == null ? 0 : other.tieWith(entity).filings().size();
                  all.add(new Candidate(entity, tie.filings().size() + withOther, 0));
                }
              });
      List<Candidate> candidates = request.type == null ? asStrongAsThePage(all) : all;
      return readTypesAndSizes(candidates)
          .thenComposeAsync(
              done -> describe(sorted(candidates)),
              candidates.size() <= MAX_PREVIEWED ? Runnable::run : executor);
    }

    /** The sizes of stronger and of weaker links do not matter. */
    private List<Candidate> asStrongAsThePage(List<Candidate> all) {
      if (place.offset() >= all.size()) {
        return all;
      }
      all.sort(Candidate.STRONGEST_FIRST);
      int strongest = all.get(place.offset()).strength;
      int weakest = all.get(Math.min(all.size(), place.offset() + request.limit) - 1).strength;
      before = (int) all.stream().filter(it -> it.strength > strongest).count();
      after = (int) all.stream().filter(it -> it.strength < weakest).count();
      return all.subList(before, all.size() - after);
    }

    private CompletableFuture<?> readTypesAndSizes(List<Candidate> candidates) {
      Map<Long, TypeAndSize> known = own.typesAndSizes();
      List<Long> ids =
          candidates.stream().map(Candidate::entity).filter(id -> !known.containsKey(id)).toList();
      if (ids.size() > MAX_PREVIEWED) {
        return reader
            .shards()
            .queryAll(ids.stream().map(TypeAndSizeOf::new).toList())
            .thenAccept(
                read ->
                    IntStream.range(0, ids.size())
                        .forEach(i -> known.put(ids.get(i), read.get(i))));
      }
      return preview(ids)
          .thenRun(
              () ->
                  previews.forEach(
                      (id, it) -> known.put(id, new TypeAndSize(it.type(), it.size()))));
    }

    private CompletableFuture<?> preview(List<Long> ids) {
      return entities
          .previews(ids.stream().filter(id -> !previews.containsKey(id)).toList())
          .thenAccept(read -> read.forEach(it -> previews.put(EntityIds.parse(it.id()), it)));
    }

    private List<Candidate> sorted(List<Candidate> candidates) {
      List<Candidate> wanted = new ArrayList<>();
      for (Candidate one : candidates) {
        TypeAndSize facts = own.typesAndSizes().get(one.entity);
        if (request.type == null || facts.type() == request.type) {
          wanted.add(new Candidate(one.entity, one.strength, facts.size()));
        }
      }
      wanted.sort(Candidate.STRONGEST_FIRST);
      return wanted;
    }

    private CompletableFuture<LinkPage> describe(List<Candidate> sorted) {
      int total = before + sorted.size() + after;
      List<Long> ids =
          sorted.stream()
              .skip(place.offset() - before)
              .limit(request.limit)
              .map(Candidate::entity)
              .toList();
      int end = place.offset() + ids.size();
      LinkPlace next = end < total ? new LinkPlace(place.window(), place.slice(), end) : own.next();
      PageCursor cursor =
          next == null
              ? null
              : new PageCursor(reader.shards().epoch(), request.fingerprint(), next.position());
      return preview(ids)
          .thenCompose(done -> entities.completed(ids.stream().map(previews::get).toList()))
          .thenApply(
              shown ->
                  IntStream.range(0, ids.size())
                      .mapToObj(
                          i ->
                              new Link(
                                  shown.get(i),
                                  own.tieWith(ids.get(i)),
                                  other == null ? null : other.tieWith(ids.get(i))))
                      .toList())
          .thenApply(links -> page(total, new ResultPage<>(links, cursor)));
    }

    private LinkPage page(int total, ResultPage<Link> links) {
      String id = EntityIds.format(own.entity());
      if (other == null) {
        return new LinkPage(id, null, null, !own.isAll(), total, links);
      }
      Tie together = own.tieWith(other.entity()).copy();
      if (request.filter.direction() == null) {
        together.addReversed(other.tieWith(own.entity()));
      }
      return new LinkPage(
          id,
          EntityIds.format(other.entity()),
          together,
          !own.isAll() || !other.isAll(),
          total,
          links);
    }
  }
}
