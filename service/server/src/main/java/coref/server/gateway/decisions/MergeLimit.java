package coref.server.gateway.decisions;

import coref.server.gateway.decisions.ChainLimit.Room;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps within a worker's heap what a "same" joins if it moves a whole entity, which {@link
 * ChainLimit} does not count. It knows the entities of one snapshot, and the added decisions that
 * join them.
 */
final class MergeLimit {
  private final Map<Long, Long> parents = new HashMap<>();
  private final Map<Long, Group> groups = new HashMap<>();
  private final long maxBytes;

  /**
   * One of the two entities that a "same" joins.
   *
   * @param bytes the length of its row
   * @param brought as much of that as the decision brings to the other side
   * @param isWhole whether the decision is on the entity, or a "same" on entities binds a mention
   *     of its chain
   */
  record Side(long entity, long bytes, long brought, boolean isWhole) {}

  /** Entities that added decisions join. The sum of their rows is the most that they can bring. */
  private record Group(long root, int entities, long bytes, boolean hasWhole) {}

  MergeLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Takes both sides, or none for a decision that joins no entities. */
  Room roomFor(List<Side> sides) {
    List<Group> joined = sides.stream().map(this::groupOf).toList();
    if (joined.stream().map(Group::root).distinct().count() < 2
        || joined.stream().noneMatch(Group::hasWhole)
        || joined.stream().mapToLong(Group::bytes).sum() <= maxBytes) {
      return Room.ENOUGH;
    }
    if (sides.stream().mapToLong(Side::brought).sum() > maxBytes) {
      return Room.TOO_MANY_BYTES;
    }
    return joined.stream().allMatch(group -> group.entities == 1) ? Room.ENOUGH : Room.UNKNOWN;
  }

  void add(List<Side> sides) {
    sides.stream()
        .map(this::groupOf)
        .reduce(this::join)
        .ifPresent(group -> groups.put(group.root, group));
  }

  private Group join(Group one, Group other) {
    if (one.root == other.root) {
      return one.hasWhole ? one : other;
    }
    long root = one.entities >= other.entities ? one.root : other.root;
    parents.put(root == one.root ? other.root : one.root, root);
    return new Group(
        root,
        one.entities + other.entities,
        one.bytes + other.bytes,
        one.hasWhole || other.hasWhole);
  }

  private Group groupOf(Side side) {
    long root = side.entity;
    while (parents.containsKey(root)) {
      root = parents.get(root);
    }
    Group group = groups.getOrDefault(root, new Group(root, 1, side.bytes, false));
    return new Group(root, group.entities, group.bytes, group.hasWhole || side.isWhole);
  }
}
