package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.index.DocumentIndex;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingTables;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.EntityOfMentionQuery;
import coref.query.shard.PostingsQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Lists the mentions of a filing: from its shard their handles, and from theirs the rest. */
public record DocumentReader(SnapshotReader reader) {
  public record NamedMention(Mention mention, String entity) {}

  /**
   * A page of a filing, in the order of its mentions' ids.
   *
   * @param complete false if the filing has more mentions than the {@code size} that are indexed
   */
  public record DocumentPage(long size, boolean complete, ResultPage<NamedMention> mentions) {}

  /** Empty if no mention has this {@code doc}. {@code cursor} is null for the first page. */
  public CompletableFuture<Optional<DocumentPage>> read(String doc, int limit, PageCursor cursor) {
    long key = DocumentIndex.keyOf(doc);
    if (cursor != null && cursor.listing() != key) {
      throw PageCursor.refused();
    }
    ListPlace after = cursor == null ? ListPlace.START : new ListPlace(1, cursor.position());
    return reader
        .shards()
        .query(new PostingsQuery(PostingTables.DOCUMENTS, key, after, limit))
        .thenCompose(
            list ->
                list.size() == 0
                    ? completedFuture(Optional.empty())
                    : page(key, list).thenApply(Optional::of));
  }

  private CompletableFuture<DocumentPage> page(long key, PostingsQuery.Answer list) {
    List<Posting> postings = list.range().postings();
    long[] handles = postings.stream().mapToLong(Posting::member).toArray();
    return reader
        .mentionsAt(handles)
        .thenCombine(
            reader
                .shards()
                .queryAll(LongStream.of(handles).mapToObj(EntityOfMentionQuery::new).toList()),
            (mentions, entities) -> {
              List<NamedMention> named =
                  IntStream.range(0, mentions.size())
                      .mapToObj(
                          i -> new NamedMention(mentions.get(i), EntityIds.format(entities.get(i))))
                      .sorted(Comparator.comparing(it -> it.mention.id()))
                      .toList();
              boolean ends =
                  named.size() == handles.length && list.range().reached().equals(ListPlace.END);
              PageCursor next =
                  ends
                      ? null
                      : new PageCursor(
                          reader.shards().epoch(),
                          key,
                          postings.get(named.size() - 1).place().hash());
              return new DocumentPage(list.size(), !list.marked(), new ResultPage<>(named, next));
            });
  }
}
