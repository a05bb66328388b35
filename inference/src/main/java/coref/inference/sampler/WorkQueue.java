package coref.inference.sampler;

import coref.inference.moves.LocalBlockingIndex;
import coref.inference.moves.Move;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.OwnedEntities.OwnedEntity;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The queue of what changed: parts that may want to move, and entities that may want to merge or to
 * come apart. When it is empty the entities have settled.
 */
final class WorkQueue {
  /** A move in a block this small may change the mind of everyone else in it. */
  private static final int SMALL_BLOCK = 6;

  private final OwnedEntities entities;
  private final LocalBlockingIndex index;
  private final IntArrayFIFOQueue parts = new IntArrayFIFOQueue();
  private final boolean[] queued;
  private final boolean[] unsure;
  private final Queue<OwnedEntity> merges = new ArrayDeque<>();
  private final Queue<OwnedEntity> splits = new ArrayDeque<>();
  private boolean thorough;

  WorkQueue(OwnedEntities entities, LocalBlockingIndex index) {
    this.entities = entities;
    this.index = index;
    this.queued = new boolean[entities.parts()];
    this.unsure = new boolean[entities.parts()];
  }

  /** Notes a part that is new where it is, and so its entity. */
  void arrived(int part) {
    unsure[part] = true;
    add(part);
    add(entities.entityOf(part));
  }

  /** Notes what a move that was made may have unsettled. */
  void moved(Move move, OwnedEntity source, OwnedEntity target) {
    add(source);
    add(target);
    for (int i = 0; i < Math.min(move.parts.size(), SMALL_BLOCK); i++) {
      int part = move.parts.getInt(i);
      unsure[part] = true;
      for (int block : index.blocksOf(part)) {
        int[] members = index.members(block);
        for (int j = 0; members.length <= SMALL_BLOCK && j < members.length; j++) {
          if (entities.entityOf(members[j]) != target) {
            add(members[j]);
          }
        }
      }
    }
  }

  /** The next part to visit, or -1. */
  int nextPart() {
    if (parts.isEmpty()) {
      return -1;
    }
    int part = parts.dequeueInt();
    queued[part] = false;
    return part;
  }

  /** The next entity that may want to merge, or null. */
  OwnedEntity nextToMerge() {
    for (OwnedEntity entity; (entity = merges.poll()) != null; ) {
      entity.awaitsMerges = false;
      if (entity.parts.size() > 1) {
        return entity;
      }
    }
    return null;
  }

  /**
   * The next entity that may want to come apart, or null. Looking costs the entity's size, so one
   * that had settled before is looked at only if more of its mentions contradict each other, if it
   * has shrunk, or if its size has passed a power of two. Then its parts are visited again too.
   */
  OwnedEntity nextToSplit() {
    for (OwnedEntity entity; (entity = splits.poll()) != null; ) {
      entity.awaitsSplits = false;
      if (entity.parts.size() < 2) {
        continue;
      }
      long size = entity.summary.size();
      long dissent = entity.summary.dissent();
      boolean resized = Long.highestOneBit(size) != Long.highestOneBit(entity.sizeWhenVisited);
      boolean troubled = size < entity.sizeWhenVisited || dissent > entity.dissentWhenVisited;
      entity.sizeWhenVisited = size;
      entity.dissentWhenVisited = dissent;
      if (resized && entity.parts.size() > 2) {
        entity.parts.forEach(this::add);
      }
      if (thorough || resized || troubled) {
        return entity;
      }
    }
    return null;
  }

  /** Notes that nothing has settled yet. */
  void doubtEverything() {
    thorough = true;
    for (int part = 0; part < queued.length; part++) {
      arrived(part);
    }
  }

  /**
   * Takes an entity that was just formed for settled, but for its contradictions and its merges.
   */
  void formed(OwnedEntity entity) {
    entity.sizeWhenVisited = entity.summary.size();
    entity.dissentWhenVisited = 0;
    add(entity);
  }

  /** Whether the part came to its entity during this search. */
  boolean isUnsure(int part) {
    return unsure[part];
  }

  private void add(int part) {
    if (!queued[part]) {
      queued[part] = true;
      parts.enqueue(part);
    }
  }

  private void add(OwnedEntity entity) {
    if (entity.parts.size() == 1) {
      add(entity.parts.getInt(0));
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
