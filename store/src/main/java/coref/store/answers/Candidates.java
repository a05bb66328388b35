package coref.store.answers;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The entities that a search has found so far, each with the score of its best name. */
final class Candidates {
  private record Scored(Namesake namesake, int score) {
    static final Comparator<Scored> BEST_FIRST =
        Comparator.comparingInt((Scored scored) -> -scored.score)
            .thenComparing(Scored::namesake, Namesake.LARGEST_FIRST);
  }

  private final Long2ObjectMap<Scored> byEntity = new Long2ObjectLinkedOpenHashMap<>();

  void note(List<Namesake> namesakes, int score) {
    for (Namesake namesake : namesakes) {
      Scored known = byEntity.get(namesake.entity());
      if (known == null || known.score < score) {
        byEntity.put(namesake.entity(), new Scored(namesake, score));
      }
    }
  }

  void drop(long entity) {
    byEntity.remove(entity);
  }

  int scoreOf(long entity) {
    return byEntity.get(entity).score;
  }

  long countFrom(int score) {
    return byEntity.values().stream().filter(scored -> scored.score >= score).count();
  }

  /** Up to so many ids, by score and then by tier. */
  List<Long> best(int most) {
    List<Scored> sorted = new ArrayList<>(byEntity.values());
    sorted.sort(Scored.BEST_FIRST);
    return sorted.stream().limit(most).map(scored -> scored.namesake.entity()).toList();
  }
}
