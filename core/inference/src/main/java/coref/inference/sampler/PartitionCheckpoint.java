package coref.inference.sampler;

import coref.inference.moves.OwnedEntities;
import coref.inference.moves.OwnedEntities.OwnedEntity;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/**
 * A partition to go back to, wherever a search has not improved on it.
 *
 * <p>Entities of the old and the new partition that share units form components. The score is a sum
 * over entities, so each component can be kept or undone by itself, and one's gain never hides
 * another's loss. This is the partition crossover of Whitley, Hains and Howe (GECCO 2009).
 */
final class PartitionCheckpoint {
  private final OwnedEntities entities;
  private final List<int[]> partition;
  private final long[] scores;

  /** A union-find forest over the units. */
  private final int[] parent;

  PartitionCheckpoint(OwnedEntities entities) {
    this.entities = entities;
    partition = entities.partition();
    scores = partition.stream().mapToLong(this::scoreOf).toArray();
    parent = new int[entities.units()];
  }

  /** Restores each component that has not gained, and returns by how much that raised the score. */
  long revertLosses() {
    List<int[]> now = entities.partition();
    Arrays.setAll(parent, unit -> unit);
    partition.forEach(this::connect);
    now.forEach(this::connect);
    long[] gains = new long[parent.length];
    now.forEach(members -> gains[root(members[0])] += scoreOf(members));
    for (int i = 0; i < scores.length; i++) {
      gains[root(partition.get(i)[0])] -= scores[i];
    }
    for (int[] members : partition) {
      if (gains[root(members[0])] <= 0 && !isEntity(members)) {
        OwnedEntity restored = null;
        for (int unit : members) {
          restored = entities.move(IntList.of(unit), restored);
        }
      }
    }
    return -Arrays.stream(gains).filter(gain -> gain < 0).sum();
  }

  private long scoreOf(int[] members) {
    return entities.entityOf(members[0]).summary.score();
  }

  private boolean isEntity(int[] members) {
    OwnedEntity entity = entities.entityOf(members[0]);
    return entity.units.size() == members.length
        && Arrays.stream(members).allMatch(unit -> entities.entityOf(unit) == entity);
  }

  private void connect(int[] members) {
    for (int unit : members) {
      parent[root(unit)] = root(members[0]);
    }
  }

  private int root(int unit) {
    while (parent[unit] != unit) {
      parent[unit] = parent[parent[unit]];
      unit = parent[unit];
    }
    return unit;
  }
}
