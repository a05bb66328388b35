package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader.EntityHandles;
import coref.query.SnapshotReader.EntityListing;
import coref.query.SnapshotReader.EntitySample;
import coref.query.index.EntityPreview;
import coref.query.results.AmbiguousIdException;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.EntityMembersQuery;
import coref.query.shard.MentionByHandleQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads one page of an entity: its members from its home, for a large one their handles from its
 * pages, and then the mentions from the shards of their ids.
 *
 * @param cursor null for the first page
 */
record EntityPageReader(ShardClient client, int limit, PageCursor cursor) {
  private static final int PREVIEWED_MENTIONS = 20;

  /** A list may need the first mentions of each of its entities. */
  private static final int PREVIEWED_BYTES = 64 << 10;

  private static final int SAMPLED_STRETCHES = 8;

  CompletableFuture<Optional<EntityListing>> read(long id) {
    return members(id, new HashSet<>())
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : page(found.get()).thenApply(Optional::of));
  }

  CompletableFuture<Optional<EntityPreview>> preview(long id) {
    return members(id, new HashSet<>())
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : completed(found.get().entity(), client).thenApply(Optional::of));
  }

  /**
   * Follows redirects, and fails with an {@link AmbiguousIdException} if they end in candidates. A
   * salvage may have brought back an old redirect that closes a circle.
   */
  private CompletableFuture<Optional<EntityMembersQuery.Answer>> members(
      long id, Set<Long> passed) {
    if (id == EntityIds.NONE || !passed.add(id)) {
      return completedFuture(Optional.empty());
    }
    return client
        .query(new EntityMembersQuery(id, from(), limit))
        .thenCompose(
            members ->
                members.entity() != null
                    ? completedFuture(Optional.of(members))
                    : members.redirect().isAmbiguous()
                        ? failWith(members.redirect().candidates())
                        : members(members.redirect().successor(), passed));
  }

  private <T> CompletableFuture<T> failWith(List<Long> candidates) {
    return client
        .queryAll(candidates.stream().map(id -> new EntityMembersQuery(id, 0, 0)).toList())
        .thenCompose(
            found ->
                CompletableFutures.all(
                    found.stream()
                        .filter(it -> it.entity() != null)
                        .map(it -> completed(it.entity(), client))
                        .toList()))
        .thenCompose(previews -> failedFuture(new AmbiguousIdException(previews)));
  }

  private long from() {
    return cursor == null ? 0 : cursor.position();
  }

  private CompletableFuture<EntityListing> page(EntityMembersQuery.Answer members) {
    EntityPreview entity = members.entity();
    long id = EntityIds.parse(entity.id());
    if (cursor != null && (cursor.listing() != id || from() >= entity.size())) {
      throw PageCursor.refused();
    }
    return handlesOf(members)
        .thenCompose(this::mentions)
        .thenCombine(
            completed(entity, client),
            (mentions, named) -> {
              long end = from() + mentions.size();
              PageCursor next =
                  end < entity.size() ? new PageCursor(client.epoch(), id, end) : null;
              return new EntityListing(named, new ResultPage<>(mentions, next));
            });
  }

  /**
   * A profile keeps only the texts that it shows, so it lacks a name or an attribute once all the
   * mentions with that text have left. Then those of the first mentions are taken.
   */
  static CompletableFuture<EntityPreview> completed(EntityPreview entity, ShardClient client) {
    if (!entity.name().isEmpty() && !entity.incomplete()) {
      return completedFuture(entity);
    }
    return firstMentions(entity, client).thenApply(entity::completedBy);
  }

  /** For their names and attributes: they lack their long texts. */
  static CompletableFuture<List<Mention>> firstMentions(EntityPreview entity, ShardClient client) {
    EntityPageReader reader = new EntityPageReader(client, PREVIEWED_MENTIONS, null);
    return client
        .query(new EntityMembersQuery(EntityIds.parse(entity.id()), 0, PREVIEWED_MENTIONS))
        .thenCompose(reader::handlesOf)
        .thenCompose(handles -> reader.mentions(handles, /* whole= */ false, PREVIEWED_BYTES));
  }

  /**
   * All the mentions of an entity if they are within the limit, and otherwise stretches from all
   * over it, since neighbours on a page are alike.
   */
  CompletableFuture<Optional<EntitySample>> sample(long id) {
    return handles(id, /* sampled= */ true)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : mentions(found.get().handles())
                        .thenCombine(
                            completed(found.get().entity(), client),
                            (mentions, named) -> Optional.of(new EntitySample(named, mentions))));
  }

  /** Those of a sample, or of the cursor's page. */
  CompletableFuture<Optional<EntityHandles>> handles(long id, boolean sampled) {
    return members(id, new HashSet<>())
        .thenCompose(
            found -> {
              if (found.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              EntityPreview entity = found.get().entity();
              return (sampled && entity.size() > limit
                      ? sampleHandles(entity)
                      : handlesOf(found.get()))
                  .thenApply(handles -> Optional.of(new EntityHandles(entity, handles)));
            });
  }

  CompletableFuture<long[]> sampleHandles(EntityPreview entity) {
    int stretches = entity.size() <= limit ? 1 : SAMPLED_STRETCHES;
    long id = EntityIds.parse(entity.id());
    return client
        .queryAll(
            IntStream.range(0, stretches)
                .mapToObj(
                    i ->
                        new EntityMembersQuery(
                            id, i * (entity.size() / stretches), limit / stretches))
                .toList())
        .thenCompose(all -> CompletableFutures.all(all.stream().map(this::handlesOf).toList()))
        .thenApply(all -> all.stream().flatMapToLong(LongStream::of).toArray());
  }

  private CompletableFuture<long[]> handlesOf(EntityMembersQuery.Answer members) {
    return client
        .queryAll(members.pages())
        .thenApply(
            pages ->
                Stream.concat(Stream.of(members.handles()), pages.stream())
                    .flatMapToLong(LongStream::of)
                    .toArray());
  }

  /** In the order of the handles. The list ends early if the mentions are very long. */
  CompletableFuture<List<Mention>> mentions(long[] handles) {
    return mentions(handles, /* whole= */ true, ResultPage.BYTES);
  }

  private CompletableFuture<List<Mention>> mentions(long[] handles, boolean whole, int maxBytes) {
    return client
        .queryAll(
            LongStream.of(handles)
                .mapToObj(handle -> new MentionByHandleQuery(handle, maxBytes / limit, whole))
                .toList())
        .thenCompose(answers -> complete(answers, whole, maxBytes));
  }

  /**
   * Ends the page at its limit in bytes, and fetches the mentions on it that were too large for the
   * first request.
   */
  private CompletableFuture<List<Mention>> complete(
      List<MentionByHandleQuery.Answer> answers, boolean whole, int maxBytes) {
    List<Mention> mentions = new ArrayList<>();
    List<MentionByHandleQuery> lengthy = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < answers.size() && bytes < maxBytes; i++) {
      MentionByHandleQuery.Answer answer = answers.get(i);
      bytes += answer.bytes();
      mentions.add(answer.mention());
      if (answer.mention() == null) {
        lengthy.add(new MentionByHandleQuery(answer.handle(), answer.bytes(), whole));
      }
    }
    return client
        .queryAll(lengthy)
        .thenApply(
            fetched -> {
              Iterator<MentionByHandleQuery.Answer> next = fetched.iterator();
              mentions.replaceAll(mention -> mention == null ? next.next().mention() : mention);
              return mentions;
            });
  }
}
