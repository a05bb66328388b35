package coref.query;

import coref.query.PostingMerge.Source;
import coref.query.postings.PostingTables;
import coref.query.postings.TermFilter;
import coref.query.shard.ShardClient;
import coref.query.shard.SimilarNamesQuery.NameMatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the entities on some lists of names or values, the best lists first. Only those that pass
 * the filter count towards a limit. Each call goes on where the last one has stopped.
 */
public final class ListReader {
  /** From this score on, it goes through any number of entities that do not pass the filter. */
  private static final int ALWAYS_CHECKED = 50;

  private static final int FIRST_BATCH = 32;
  private static final int MAX_BATCH = 1024;

  /** An entity, with the best of the lists that it is on. */
  public record Listed(long entity, long list, int score) {}

  private final PostingMerge merge;

  public ListReader(
      ShardClient client, PostingTables tables, List<NameMatch> lists, TermFilter filter) {
    merge =
        new PostingMerge(
            client, tables, filter, new EntityPreviews(client, filter), /* bySize= */ false, null);
    merge.checkAllFrom(ALWAYS_CHECKED);
    List<Source> sources = lists.stream().map(it -> new Source(it.list(), it.score())).toList();
    for (int from = 0, size = FIRST_BATCH;
        from < sources.size();
        from += size, size = Math.min(2 * size, MAX_BATCH)) {
      merge.addBatch(sources.subList(from, Math.min(sources.size(), from + size)));
    }
  }

  public CompletableFuture<List<Listed>> first(int most) {
    return merge
        .find(most)
        .thenApply(
            done ->
                merge.found().stream()
                    .limit(most)
                    .map(it -> new Listed(it.entity(), it.source().list(), it.source().score()))
                    .toList());
  }
}
