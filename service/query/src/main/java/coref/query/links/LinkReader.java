package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.codec.Hashes;
import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import coref.query.postings.TermFilter;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.EntityPreviewQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Finds who is named in the same filings as an entity. No link is stored, since each merge would
 * rewrite them: they are worked out on request, from a bounded number of filings.
 *
 * @param executor sorts the links, if they are many
 */
public record LinkReader(SnapshotReader reader, Executor executor) {
  private static final int MAX_SORTED_INLINE = 256;

  /**
   * What is asked for.
   *
   * @param type the only type wanted, or null
   * @param sharedWith a second entity with which they have to be linked too, or null
   * @param cursor null for the first page
   */
  public record LinkRequest(
      String entity, Mention.Type type, String sharedWith, int limit, PageCursor cursor) {
    long fingerprint() {
      return Hashes.of(entity + "\n" + type + "\n" + sharedWith);
    }
  }

  /** An entity, and the filings that name it with the first entity and with the second. */
  public record Link(
      EntityPreview entity, SortedSet<String> filings, SortedSet<String> filingsWithOther) {
    /** A very large entity is linked to nearly everybody, so among equals it comes last. */
    private static final Comparator<Link> STRONGEST_FIRST =
        Comparator.comparingInt((Link link) -> -link.filings.size() - link.filingsWithOther.size())
            .thenComparingLong(link -> link.entity.size())
            .thenComparing(link -> link.entity.id());
  }

  /**
   * A page of an entity's links.
   *
   * @param other the present id of the second entity, or null
   * @param together the filings that name both entities
   */
  public record LinkPage(
      String entity,
      String other,
      SortedSet<String> together,
      boolean sampled,
      int total,
      ResultPage<Link> links) {}

  /** Empty if one of the entities does not exist. */
  public CompletableFuture<Optional<LinkPage>> read(LinkRequest request) {
    if (request.cursor != null && request.cursor.listing() != request.fingerprint()) {
      throw PageCursor.refused();
    }
    return CompletableFutures.all(
            Stream.of(request.entity, request.sharedWith)
                .filter(Objects::nonNull)
                .map(id -> Neighbours.of(id, reader))
                .toList())
        .thenCompose(
            sides ->
                sides.stream().anyMatch(Optional::isEmpty)
                    ? completedFuture(Optional.empty())
                    : read(
                            request,
                            sides.get(0).get(),
                            sides.size() == 1 ? null : sides.get(1).get())
                        .thenApply(Optional::of));
  }

  private CompletableFuture<LinkPage> read(LinkRequest request, Neighbours own, Neighbours other) {
    Map<Long, Integer> strengths = new HashMap<>();
    own.filings()
        .forEach(
            (entity, filings) -> {
              if (other == null || other.filings().containsKey(entity)) {
                strengths.put(
                    entity,
                    filings.size() + (other == null ? 0 : other.filingsWith(entity).size()));
              }
            });
    int weakest = weakestOnPage(strengths.values(), request);
    List<EntityPreviewQuery> linked =
        strengths.keySet().stream()
            .filter(entity -> strengths.get(entity) >= weakest)
            .map(entity -> new EntityPreviewQuery(entity, TermFilter.NONE))
            .toList();
    return reader
        .shards()
        .queryAll(linked)
        .thenComposeAsync(
            previews -> {
              List<Link> links = new ArrayList<>();
              for (int i = 0; i < linked.size(); i++) {
                long id = linked.get(i).key();
                EntityPreview entity = previews.get(i).orElseThrow().entity();
                if (request.type == null || entity.type() == request.type) {
                  links.add(
                      new Link(
                          entity,
                          own.filingsWith(id),
                          other == null ? Collections.emptySortedSet() : other.filingsWith(id)));
                }
              }
              links.sort(Link.STRONGEST_FIRST);
              int total = links.size() + strengths.size() - linked.size();
              return pageOf(links, total, request)
                  .thenApply(page -> describe(own, other, total, page));
            },
            linked.size() <= MAX_SORTED_INLINE ? Runnable::run : executor);
  }

  /** Weaker links need no preview, unless their types decide what is on the page. */
  private static int weakestOnPage(Collection<Integer> strengths, LinkRequest request) {
    long from = request.cursor == null ? 0 : request.cursor.position();
    return request.type != null || from >= strengths.size()
        ? 0
        : strengths.stream()
            .sorted(Comparator.reverseOrder())
            .skip(from + request.limit - 1)
            .findFirst()
            .orElse(0);
  }

  private CompletableFuture<ResultPage<Link>> pageOf(
      List<Link> links, int total, LinkRequest request) {
    int from = (int) Math.min(links.size(), request.cursor == null ? 0 : request.cursor.position());
    int end = Math.min(links.size(), from + request.limit);
    PageCursor next =
        end == total ? null : new PageCursor(reader.shards().epoch(), request.fingerprint(), end);
    return CompletableFutures.all(links.subList(from, end).stream().map(this::completed).toList())
        .thenApply(named -> new ResultPage<>(named, next));
  }

  private CompletableFuture<Link> completed(Link link) {
    return reader
        .completed(link.entity)
        .thenApply(named -> new Link(named, link.filings, link.filingsWithOther));
  }

  private static LinkPage describe(
      Neighbours own, Neighbours other, int total, ResultPage<Link> page) {
    String id = EntityIds.format(own.entity());
    if (other == null) {
      return new LinkPage(id, null, Collections.emptySortedSet(), own.sampled(), total, page);
    }
    SortedSet<String> together = new TreeSet<>(own.filingsWith(other.entity()));
    together.addAll(other.filingsWith(own.entity()));
    return new LinkPage(
        id,
        EntityIds.format(other.entity()),
        together,
        own.sampled() || other.sampled(),
        total,
        page);
  }
}
