package coref.inference.superentities;

import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.comparison.FixedPoint;
import java.util.List;

/**
 * Says when an entity that new mentions have divided is clustered again from its single units.
 *
 * <p>Its old mentions were grouped without the new evidence, and hold on to each other. So moves
 * tend to leave them all with the new mention that was tried first, whereas a first clustering
 * takes the best described mentions first, and gives each other one its choice among those. The
 * same holds for sub-entities: if a party has three, moving only one or two of them gains nothing.
 * See journal/days-that-divide-an-entity.md.
 */
final class Reclustering {
  /** A small entity's new clustering is kept unless it scores this much less than the moves did. */
  private static final long MARGIN = 8L * FixedPoint.NAT;

  private static final int MAX_UNITS = 24;

  /** Clustering costs time in the size of the sub-entities. */
  private static final int MAX_MENTIONS = 1 << 14;

  private Reclustering() {}

  /** Whether an old mention would also gain with a new one that has ended in another entity. */
  static boolean isCalledFor(List<UnpackedEntity> entities) {
    long mentions = 0;
    int units = 0;
    for (UnpackedEntity entity : entities) {
      mentions += entity.summary().size();
      units += entity.units().size();
      if (units > MAX_UNITS || mentions > MAX_MENTIONS || entity.summary().isConstrained()) {
        return false;
      }
    }
    for (UnpackedEntity rival : entities) {
      if (rival.units().stream().anyMatch(Reclustering::isNew)
          && entities.stream().anyMatch(home -> home != rival && attracts(rival, home))) {
        return true;
      }
    }
    return false;
  }

  /** Whether to keep a new clustering of these units, which changes the score by so much. */
  static boolean isKept(List<MoveUnit> units, long change) {
    return change > (units.stream().mapToLong(MoveUnit::size).sum() <= MAX_UNITS ? -MARGIN : 0);
  }

  private static boolean attracts(UnpackedEntity rival, UnpackedEntity home) {
    return home.units().size() > 1
        && home.units().stream()
            .anyMatch(unit -> !isNew(unit) && rival.summary().gainAbove(unit.summary(), 0) > 0);
  }

  private static boolean isNew(MoveUnit unit) {
    return unit.entity() == EntityIds.NONE;
  }
}
