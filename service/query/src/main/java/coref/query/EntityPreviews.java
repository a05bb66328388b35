package coref.query;

import coref.query.postings.Posting;
import coref.query.postings.PostingRange;
import coref.query.postings.SizeIndex;
import coref.query.postings.TermFilter;
import coref.query.shard.EntityPreviewQuery;
import coref.query.shard.EntitySizeQueries;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What one search learns from the homes of its entities. No preview is asked for twice. */
final class EntityPreviews {
  /** So many sizes are read with their previews, which saves the page a step. */
  private static final int MAX_READ_AHEAD = 2 * SizeIndex.MAX_UNINDEXED;

  private final ShardClient client;
  private final TermFilter terms;
  private final Map<Long, EntityPreviewQuery.Answer> known = new HashMap<>();

  EntityPreviews(ShardClient client, TermFilter terms) {
    this.client = client;
    this.terms = terms;
  }

  /** Each one's preview, or null if it lacks one of the terms. */
  CompletableFuture<List<EntityPreviewQuery.Answer>> of(List<Long> entities) {
    List<EntityPreviewQuery> questions =
        entities.stream()
            .filter(entity -> !known.containsKey(entity))
            .distinct()
            .map(entity -> new EntityPreviewQuery(entity, terms))
            .toList();
    return client
        .queryAll(questions)
        .thenApply(
            answers -> {
              for (int i = 0; i < answers.size(); i++) {
                known.put(questions.get(i).key(), answers.get(i).orElse(null));
              }
              return entities.stream().map(known::get).toList();
            });
  }

  /** Puts the entities' sizes into the postings of those lists that are too short to have them. */
  CompletableFuture<List<PostingsQuery.Answer>> withSizes(List<PostingsQuery.Answer> lists) {
    List<Long> entities =
        lists.stream()
            .filter(list -> !list.marked())
            .flatMap(list -> list.range().postings().stream())
            .map(Posting::member)
            .toList();
    return sizesOf(entities)
        .thenApply(
            sizes -> {
              Iterator<Long> next = sizes.iterator();
              return lists.stream().map(list -> list.marked() ? list : sized(list, next)).toList();
            });
  }

  private static PostingsQuery.Answer sized(PostingsQuery.Answer list, Iterator<Long> sizes) {
    List<Posting> postings = new ArrayList<>();
    list.range().postings().forEach(one -> postings.add(new Posting(one.member(), sizes.next())));
    return new PostingsQuery.Answer(
        new PostingRange(postings, list.range().reached()), list.size(), list.marked());
  }

  /** An entity that lacks a term is never shown, so any size will do for it. */
  private CompletableFuture<List<Long>> sizesOf(List<Long> entities) {
    return entities.size() > MAX_READ_AHEAD
        ? client.queryAll(entities.stream().map(EntitySizeQueries.MentionsOf::new).toList())
        : of(entities)
            .thenApply(all -> all.stream().map(it -> it == null ? 1 : it.entity().size()).toList());
  }
}
