package coref.query;

import coref.query.SnapshotReader.Hit;
import coref.query.index.Entity;
import coref.query.index.Namesake;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The entities that a search has found so far, each with the score of its best name. */
final class Candidates {
  private static final Comparator<Hit> BEST_HIT_FIRST =
      Comparator.comparingInt((Hit hit) -> -hit.score())
          .thenComparingLong(hit -> -hit.entity().size())
          .thenComparing(hit -> hit.entity().id());

  private record Scored(Namesake namesake, int score) {
    static final Comparator<Scored> BEST_FIRST =
        Comparator.comparingInt((Scored scored) -> -scored.score)
            .thenComparing(Scored::namesake, Namesake.MOST_MENTIONS_FIRST);
  }

  private final Long2ObjectMap<Scored> byEntity = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Entity> described = new Long2ObjectOpenHashMap<>();
  private final LongSet rejected = new LongOpenHashSet();

  void add(List<Namesake> namesakes, int score) {
    for (Namesake namesake : namesakes) {
      Scored found = new Scored(namesake, score);
      Scored known = byEntity.get(namesake.entity());
      if (known == null
          ? !rejected.contains(namesake.entity())
          : Scored.BEST_FIRST.compare(found, known) < 0) {
        byEntity.put(namesake.entity(), found);
      }
    }
  }

  /** Without a description, the entity lacks an attribute that was asked for. */
  void describe(long entity, Optional<Entity> description) {
    if (description.isPresent()) {
      described.put(entity, description.get());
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
  List<Long> undescribed(int most) {
    return best()
        .limit(most)
        .map(scored -> scored.namesake.entity())
        .filter(entity -> !described.containsKey((long) entity))
        .toList();
  }

  /** The best of those that have been described. */
  List<Hit> hits(int most) {
    return best()
        .filter(scored -> described.containsKey(scored.namesake.entity()))
        .map(scored -> new Hit(described.get(scored.namesake.entity()), scored.score))
        .sorted(BEST_HIT_FIRST)
        .limit(most)
        .toList();
  }

  private Stream<Scored> best() {
    return byEntity.values().stream().sorted(Scored.BEST_FIRST);
  }
}
