package coref.inference.sampler;

import coref.inference.moves.LocalBlockingIndex;
import coref.inference.moves.Move;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.OwnedEntities.OwnedEntity;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The queue of what changed: units that may gain by moving, and entities that may gain by merging
 * or splitting. When it is empty the entities have settled.
 */
final class WorkQueue {
  /** After a move in a block this small, every other unit in the block is queued. */
  private static final int SMALL_BLOCK = 6;

  private final OwnedEntities entities;
  private final LocalBlockingIndex index;
  private final IntArrayFIFOQueue units = new IntArrayFIFOQueue();
  private final boolean[] queued;
  private final boolean[] newlyPlaced;
  private final Queue<OwnedEntity> merges = new ArrayDeque<>();
  private final Queue<OwnedEntity> splits = new ArrayDeque<>();
  private boolean thorough;

  WorkQueue(OwnedEntities entities, LocalBlockingIndex index) {
    this.entities = entities;
    this.index = index;
    this.queued = new boolean[entities.units()];
    this.newlyPlaced = new boolean[entities.units()];
  }

  /**
   * Most lists are short or empty, so it fetches exponentially more of them at once, until one is
   * long.
   */
  void onAdded(int unit) {
    newlyPlaced[unit] = true;
    add(unit);
    add(entities.entityOf(unit));
  }

  /** Queues whatever may gain by moving, now that this move was made. */
  void onMoved(Move move, OwnedEntity source, OwnedEntity target) {
    add(source);
    add(target);
    for (int i = 0; i < Math.min(move.units.size(), SMALL_BLOCK); i++) {
      int unit = move.units.getInt(i);
      newlyPlaced[unit] = true;
      for (int block : index.blocksOf(unit)) {
        int[] members = index.members(block);
        for (int j = 0; members.length <= SMALL_BLOCK && j < members.length; j++) {
          if (entities.entityOf(members[j]) != target) {
            add(members[j]);
          }
        }
      }
    }
  }

  /** The next unit to visit, or -1. */
  int nextUnit() {
    if (units.isEmpty()) {
      return -1;
    }
    int unit = units.dequeueInt();
    queued[unit] = false;
    return unit;
  }

  /** The next entity to try merging, or null. */
  OwnedEntity nextToMerge() {
    for (OwnedEntity entity; (entity = merges.poll()) != null; ) {
      entity.awaitsMerges = false;
      if (entity.units.size() > 1) {
        return entity;
      }
    }
    return null;
  }

  /**
   * The next entity to try splitting, or null. A try costs time in the entity's size. So an entity
   * that had settled is tried only if noticeably more of its mentions contradict each other, if it
   * has shrunk, or if its size has passed a power of two. Its units are then queued again too.
   */
  OwnedEntity nextToSplit() {
    for (OwnedEntity entity; (entity = splits.poll()) != null; ) {
      entity.awaitsSplits = false;
      if (entity.units.size() < 2) {
        continue;
      }
      long size = entity.summary.size();
      long conflicts = entity.summary.conflictingMentions();
      boolean resized = Long.highestOneBit(size) != Long.highestOneBit(entity.sizeWhenVisited);
      boolean troubled =
          size < entity.sizeWhenVisited || rounded(conflicts) > entity.conflictsWhenVisited;
      entity.sizeWhenVisited = size;
      entity.conflictsWhenVisited = conflicts;
      if (resized && entity.units.size() > 2) {
        entity.units.forEach(this::add);
      }
      if (thorough || resized || troubled) {
        return entity;
      }
    }
    return null;
  }

  /**
   * The three highest bits. A very large entity gets a further conflict with every few mentions.
   */
  private static long rounded(long conflicts) {
    return conflicts < 8 ? conflicts : conflicts & -(Long.highestOneBit(conflicts) >> 2);
  }

  /** Queues everything. */
  void enqueueAll() {
    thorough = true;
    for (int unit = 0; unit < queued.length; unit++) {
      onAdded(unit);
    }
  }

  /**
   * Treats an entity that was just formed as settled, except that merges are tried, and splits if
   * it has contradictions.
   */
  void onFormed(OwnedEntity entity) {
    entity.sizeWhenVisited = entity.summary.size();
    entity.conflictsWhenVisited = 0;
    add(entity);
  }

  /** Whether the unit came to its entity during this search. */
  boolean isNewlyPlaced(int unit) {
    return newlyPlaced[unit];
  }

  private void add(int unit) {
    if (!queued[unit]) {
      queued[unit] = true;
      units.enqueue(unit);
    }
  }

  private void add(OwnedEntity entity) {
    if (entity.units.size() == 1) {
      add(entity.units.getInt(0));
    }
    if (!entity.awaitsMerges) {
      entity.awaitsMerges = true;
      merges.add(entity);
    }
    if (!entity.awaitsSplits) {
      entity.awaitsSplits = true;
      splits.add(entity);
    }
  }
}
