package coref.query;

import coref.query.SnapshotReader.SearchHit;
import coref.query.index.EntityPreview;
import coref.query.index.NamePosting;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The entities that a search has found so far, each with the score of its best name. */
final class SearchCandidates {
  private static final Comparator<SearchHit> BEST_HIT_FIRST =
      Comparator.comparingInt((SearchHit hit) -> -hit.score())
          .thenComparingLong(hit -> -hit.entity().size())
          .thenComparing(hit -> hit.entity().id());

  private record ScoredEntry(NamePosting posting, int score) {
    static final Comparator<ScoredEntry> BEST_FIRST =
        Comparator.comparingInt((ScoredEntry scored) -> -scored.score)
            .thenComparing(ScoredEntry::posting, NamePosting.MOST_MENTIONS_FIRST);
  }

  private final Long2ObjectMap<ScoredEntry> byEntity = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<EntityPreview> previews = new Long2ObjectOpenHashMap<>();
  private final LongSet rejected = new LongOpenHashSet();

  void add(List<NamePosting> namesakes, int score) {
    for (NamePosting posting : namesakes) {
      ScoredEntry found = new ScoredEntry(posting, score);
      ScoredEntry known = byEntity.get(posting.entity());
      if (known == null
          ? !rejected.contains(posting.entity())
          : ScoredEntry.BEST_FIRST.compare(found, known) < 0) {
        byEntity.put(posting.entity(), found);
      }
    }
  }

  /** Without a description, the entity lacks an attribute that was asked for. */
  void setPreview(long entity, Optional<EntityPreview> description) {
    if (description.isPresent()) {
      previews.put(entity, description.get());
    } else {
      byEntity.remove(entity);
      rejected.add(entity);
    }
  }

  int rejections() {
    return rejected.size();
  }

  /** How many have this score or a better one. */
  long countFrom(int score) {
    return byEntity.values().stream().filter(scored -> scored.score >= score).count();
  }

  /** Those of the best so many that have not been described. */
  List<Long> withoutPreview(int most) {
    return best()
        .limit(most)
        .map(scored -> scored.posting.entity())
        .filter(entity -> !previews.containsKey((long) entity))
        .toList();
  }

  /** The best of those that have been described. */
  List<SearchHit> hits(int most) {
    return best()
        .filter(scored -> previews.containsKey(scored.posting.entity()))
        .map(scored -> new SearchHit(previews.get(scored.posting.entity()), scored.score))
        .sorted(BEST_HIT_FIRST)
        .limit(most)
        .toList();
  }

  private Stream<ScoredEntry> best() {
    return byEntity.values().stream().sorted(ScoredEntry.BEST_FIRST);
  }
}
