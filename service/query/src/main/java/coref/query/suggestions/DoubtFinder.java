package coref.query.suggestions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.confidence.EntityDoubts;
import coref.inference.confidence.Finding;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityMembers;
import coref.query.CompletableFutures;
import coref.query.MentionScorer;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import coref.query.postings.TermFilter;
import coref.query.shard.ConfidenceQueries.EntityRowQuery;
import coref.query.shard.ConfidenceQueries.MentionIdQuery;
import coref.query.shard.EntityMembersQuery;
import coref.query.shard.EntityMembersQuery.MemberPageQuery;
import coref.query.shard.EntityPreviewQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Fetches what {@link EntityDoubts} needs from a snapshot's shards, and what an analyst needs to
 * see of its findings.
 *
 * @param executor does the work that needs the model
 */
public record DoubtFinder(SnapshotReader reader, MentionScorer scorer, Executor executor) {
  /** So many entities are examined at once, each with its candidates' summaries. */
  private static final int BATCH = 8;

  /** The findings of these entities, in their order. One whose row is very long has none. */
  CompletableFuture<List<Finding>> findings(List<Long> entities) {
    return CompletableFutures.inBatches(
            entities,
            BATCH,
            batch -> CompletableFutures.all(batch.stream().map(this::findings).toList()))
        .thenApply(found -> found.stream().flatMap(List::stream).toList());
  }

  CompletableFuture<List<Finding>> findings(long entity) {
    return reader
        .shards()
        .query(new EntityRowQuery(entity))
        .thenComposeAsync(
            row -> {
              if (row.isEmpty()) {
                return completedFuture(List.of());
              }
              EntityDoubts doubts =
                  new EntityDoubts(
                      new StoredEntity(entity, row.get(), scorer.model(), 0), scorer.model());
              return scorer
                  .mapCandidates(doubts.keys(), EntityDoubts.CANDIDATES, doubts::mergeWith)
                  .thenApplyAsync(
                      merges -> doubts.withCut(merges, scorer.cuts(entity, row.get())), executor);
            },
            executor);
  }

  CompletableFuture<List<Suggestion>> suggestions(List<Finding> findings) {
    return CompletableFutures.all(findings.stream().map(this::suggestion).toList());
  }

  private CompletableFuture<Suggestion> suggestion(Finding finding) {
    EntityMembers apart = finding.second().members();
    var entities =
        CompletableFutures.all(
            finding.sides().stream()
                .map(Finding.Side::entity)
                .distinct()
                .map(this::preview)
                .toList());
    var ids =
        CompletableFutures.all(
            List.of(
                ids(finding.first(), 1),
                ids(finding.second(), apart == null ? 1 : SnapshotReader.MAX_LIMIT)));
    return entities.thenCombine(
        ids,
        (previews, sides) ->
            new Suggestion(
                finding.doubt(),
                previews,
                sides.stream().map(side -> side.get(0)).toList(),
                apart == null ? List.of() : sides.get(1),
                apart == null ? 0 : apart.size()));
  }

  private CompletableFuture<EntityPreview> preview(long entity) {
    return reader
        .shards()
        .query(new EntityPreviewQuery(entity, TermFilter.NONE))
        .thenCompose(found -> reader.completed(found.orElseThrow().entity()));
  }

  private CompletableFuture<List<String>> ids(Finding.Side side, int most) {
    return handles(side, most)
        .thenCompose(
            handles ->
                reader
                    .shards()
                    .queryAll(LongStream.of(handles).mapToObj(MentionIdQuery::new).toList()));
  }

  /** Of the side's first mentions. */
  CompletableFuture<long[]> handles(Finding.Side side, int most) {
    if (side.members() == null) {
      return reader
          .shards()
          .query(new EntityMembersQuery(side.entity(), 0, most))
          .thenCompose(members -> handles(members.handles(), members.pages(), most));
    }
    List<MemberPageQuery> pages = new ArrayList<>();
    int room = most - side.members().handles().length;
    for (EntityMembers.MemberPage page : side.members().pages()) {
      if (room > 0) {
        pages.add(new MemberPageQuery(page.id(), 0, Math.min(room, page.size())));
        room -= page.size();
      }
    }
    return handles(side.members().handles(), pages, most);
  }

  private CompletableFuture<long[]> handles(long[] listed, List<MemberPageQuery> pages, int most) {
    return reader
        .shards()
        .queryAll(pages)
        .thenApply(
            paged ->
                Stream.concat(Stream.of(listed), paged.stream())
                    .flatMapToLong(LongStream::of)
                    .limit(most)
                    .toArray());
  }
}
