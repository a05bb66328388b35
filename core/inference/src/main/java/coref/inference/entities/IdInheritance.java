package coref.inference.entities;

import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which of a super-entity's new entities takes over which stored row, so that few mentions
 * have to be assigned again. A row goes with the largest part of its entity.
 *
 * <p>The rows' keys are only provisional ids, since {@link coref.inference.stages.ids.SettleIds}
 * decides at the end of the epoch what users see. Published mentions count first, which leaves it
 * little to rename.
 */
public final class IdInheritance {
  private static final Comparator<Part> LARGEST_FIRST =
      Comparator.<Part, Boolean>comparing(part -> part.of.published())
          .thenComparingLong(part -> part.published)
          .thenComparingLong(part -> part.size)
          .reversed();

  private final StoredEntity[] predecessors;
  private final List<StoredEntity> retired = new ArrayList<>();

  /** How much of a stored entity went to one new entity. */
  private static final class Part {
    final StoredEntity of;
    final int successor;
    long published;
    long size;

    Part(StoredEntity of, int successor) {
      this.of = of;
      this.successor = successor;
    }
  }

  public IdInheritance(List<StoredEntity> before, List<UnpackedEntity> after) {
    predecessors = new StoredEntity[after.size()];
    if (before.isEmpty()) {
      return;
    }
    Long2ObjectMap<Part> largest = new Long2ObjectLinkedOpenHashMap<>(2);
    before.forEach(entity -> largest.put(entity.id(), new Part(entity, -1)));
    for (int successor = 0; successor < after.size(); successor++) {
      for (Part part : partsIn(successor, after.get(successor).units(), largest)) {
        if (LARGEST_FIRST.compare(part, largest.get(part.of.id())) < 0) {
          largest.put(part.of.id(), part);
        }
      }
    }
    List<Part> parts = new ArrayList<>(largest.values());
    parts.sort(LARGEST_FIRST);
    for (Part part : parts) {
      if (part.successor >= 0 && predecessors[part.successor] == null) {
        predecessors[part.successor] = part.of;
      } else {
        retired.add(part.of);
      }
    }
  }

  private static Iterable<Part> partsIn(
      int successor, List<MoveUnit> units, Long2ObjectMap<Part> stored) {
    Long2ObjectMap<Part> parts = new Long2ObjectOpenHashMap<>(2);
    for (MoveUnit unit : units) {
      // A new mention has no row to claim, nor has one whose entity is recorded separately.
      if (stored.containsKey(unit.entity())) {
        Part part =
            parts.computeIfAbsent(
                unit.entity(), (long id) -> new Part(stored.get(id).of, successor));
        part.size += unit.size();
        part.published += unit.size() - unit.unpublished();
      }
    }
    return parts.values();
  }

  /** The entity whose row this one takes over, or null if it needs a new one. */
  public StoredEntity predecessor(int successor) {
    return predecessors[successor];
  }

  /** The entities whose rows nobody takes over. */
  public List<StoredEntity> retired() {
    return retired;
  }
}
