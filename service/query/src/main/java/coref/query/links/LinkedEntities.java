package coref.query.links;

import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import coref.query.postings.TermFilter;
import coref.query.shard.EntityPreviewQuery;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads how the entities at the ends of links are shown. Answers are in the order of the ids. */
record LinkedEntities(SnapshotReader reader) {
  /** Enough to filter and sort them. */
  CompletableFuture<List<EntityPreview>> previews(Collection<Long> ids) {
    return reader
        .shards()
        .queryAll(ids.stream().map(id -> new EntityPreviewQuery(id, TermFilter.NONE)).toList())
        .thenApply(answers -> answers.stream().map(it -> it.orElseThrow().entity()).toList());
  }

  /** Ready to be shown. */
  CompletableFuture<List<EntityPreview>> completed(List<EntityPreview> previews) {
    return CompletableFutures.all(previews.stream().map(reader::completed).toList());
  }
}
