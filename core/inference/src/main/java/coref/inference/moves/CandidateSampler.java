package coref.inference.moves;

import coref.inference.moves.OwnedEntities.OwnedEntity;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Informed proposals: finds the entities that some units might join. A few units are drawn from
 * each of their blocks, and each adds weight to its entity, more for a smaller block.
 *
 * <p>The draws do not depend on the partition, and the units that would move add no weight. So a
 * move and its reverse see the same candidates, which the proposal ratio relies on. A block of any
 * size costs the same.
 */
public final class CandidateSampler {
  private static final int MAX_EXHAUSTIVE_BLOCK = 6;
  private static final int DRAWS = 3;
  private static final int MAX_CANDIDATES = 6;
  private static final int MAX_BLOCKS = 32;

  private final OwnedEntities entities;
  private final LocalBlockingIndex index;
  private final SplittableRandom random;
  private final boolean informed;
  private final List<OwnedEntity> found = new ArrayList<>();
  private final int[] excluded;
  private int draw;
  private int voteRound;

  public CandidateSampler(
      OwnedEntities entities, LocalBlockingIndex index, SplittableRandom random, boolean informed) {
    this.entities = entities;
    this.index = index;
    this.random = random;
    this.informed = informed;
    this.excluded = new int[entities.units()];
  }

  /** Where the moving units could go, by the blocks of {@code unit}. Valid until the next call. */
  List<OwnedEntity> candidatesFor(int unit, IntList moving) {
    begin();
    for (int i = 0; i < moving.size(); i++) {
      excluded[moving.getInt(i)] = draw;
    }
    sampleBlocks(unit);
    return best();
  }

  /** The entities of the units that come just before this one in its blocks. */
  public List<OwnedEntity> precedingCandidates(int unit) {
    begin();
    int[] blocks = index.blocksOf(unit);
    for (int i = 0; i < Math.min(blocks.length, MAX_BLOCKS); i++) {
      int[] members = index.members(blocks[i]);
      int place = Arrays.binarySearch(members, unit);
      voteRound++;
      for (int j = 1; j <= Math.min(place, DRAWS); j++) {
        vote(members[place - j], weight(members));
      }
    }
    return best();
  }

  /** The other entities that this one could merge with, by the blocks of a few of its units. */
  List<OwnedEntity> candidatesFor(OwnedEntity entity) {
    begin();
    int size = entity.units.size();
    int polled = Math.min(size, MAX_CANDIDATES + size / 16);
    for (int i = 0; i < polled; i++) {
      sampleBlocks(entity.units.getInt(polled == size ? i : random.nextInt(size)));
    }
    found.remove(entity);
    return best();
  }

  /** A unit that shares a key with this one, or the unit itself. */
  int randomBlockNeighbour(int unit) {
    int[] blocks = index.blocksOf(unit);
    if (blocks.length == 0) {
      return unit;
    }
    int[] members = index.members(blocks[random.nextInt(blocks.length)]);
    return members[random.nextInt(members.length)];
  }

  private void begin() {
    found.clear();
    draw++;
  }

  private void sampleBlocks(int unit) {
    if (!informed) {
      voteRound++;
      vote(random.nextInt(entities.units()), 1);
      return;
    }
    int[] blocks = index.blocksOf(unit);
    for (int i = 0; i < Math.min(blocks.length, MAX_BLOCKS); i++) {
      int block = blocks[blocks.length <= MAX_BLOCKS ? i : random.nextInt(blocks.length)];
      int[] members = index.members(block);
      float weight = weight(members);
      voteRound++;
      boolean all = members.length <= MAX_EXHAUSTIVE_BLOCK;
      for (int j = 0; j < (all ? members.length : DRAWS); j++) {
        vote(members[all ? j : random.nextInt(members.length)], weight);
      }
    }
  }

  private static float weight(int[] members) {
    return 1f / Integer.SIZE * Integer.numberOfLeadingZeros(members.length);
  }

  private void vote(int unit, float weight) {
    OwnedEntity entity = entities.entityOf(unit);
    if (excluded[unit] == draw || entity.votedIn == voteRound) {
      return;
    }
    if (entity.drawn != draw) {
      entity.drawn = draw;
      entity.votes = 0;
      found.add(entity);
    }
    entity.votedIn = voteRound;
    entity.votes += weight;
  }

  private List<OwnedEntity> best() {
    if (found.size() > MAX_CANDIDATES) {
      found.sort((a, b) -> Float.compare(b.votes, a.votes));
      found.subList(MAX_CANDIDATES, found.size()).clear();
    }
    return found;
  }
}
