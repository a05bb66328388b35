package coref.inference.confidence;

import coref.inference.confidence.Finding.Side;
import coref.inference.entities.StoredEntity;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds what is doubtful about one entity. The caller looks its {@link #keys} up, tries each
 * candidate with {@link #mergeWith}, and hands the results to {@link #withCut}.
 */
public final class EntityDoubts {
  /** How many of the entities that share most keys are tried. The entity itself is one of them. */
  public static final int CANDIDATES = 16;

  private static final int MAX_KEYS = 96;

  /** For each reason, so that close calls do not crowd the others out. */
  private static final int MAX_MERGES = 5;

  private final StoredEntity entity;
  private final Model model;
  private final Summary summary;

  public EntityDoubts(StoredEntity entity, Model model) {
    this.entity = entity;
    this.model = model;
    this.summary = entity.mutableSummary();
  }

  /** Its most useful blocking keys: the first of each unit, then the second of each, and so on. */
  public long[] keys() {
    LongSet keys = new LongLinkedOpenHashSet();
    for (int rank = 0; rank < MAX_KEYS && keys.size() < MAX_KEYS; rank++) {
      for (MoveUnit unit : entity.units()) {
        if (rank < unit.keys().length) {
          keys.add(unit.keys()[rank]);
        }
      }
    }
    return keys.toLongArray();
  }

  /** Threads may call it at once. It changes the other summary while it works. */
  public synchronized Optional<Finding> mergeWith(long id, Summary other) {
    if (id == entity.id()) {
      return Optional.empty();
    }
    Side own = new Side(entity.id(), entity.size(), null);
    return Doubt.ofMerge(summary, other, model.tuning())
        .map(doubt -> new Finding(doubt, own, new Side(id, other.size(), null)));
  }

  /** The likeliest of the merges, in that order, and then the entity's most doubtful cut if any. */
  public List<Finding> withCut(List<Finding> merges) {
    return withCut(merges, new EntityCuts(entity, model));
  }

  /** The same, for a caller that has the entity's cuts already. */
  public List<Finding> withCut(List<Finding> merges, EntityCuts cuts) {
    Map<Doubt.Reason, Integer> counts = new EnumMap<>(Doubt.Reason.class);
    Stream<Finding> likeliest =
        merges.stream()
            .sorted(Comparator.comparingDouble(merge -> -merge.doubt().confidence()))
            .filter(merge -> counts.merge(merge.doubt().reason(), 1, Integer::sum) <= MAX_MERGES);
    Optional<Finding> cut =
        cuts.mostDoubtful()
            .map(
                split ->
                    new Finding(
                        split.doubt(),
                        Side.of(entity.id(), split.rest()),
                        Side.of(entity.id(), split.apart())));
    return Stream.concat(likeliest, cut.stream()).toList();
  }
}
