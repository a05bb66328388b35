package coref.inference.moves;

import coref.inference.subentities.KeyNumbering;
import java.util.Arrays;

/**
 * Which owned units share a key. A block is the units of one key, if there are two or more. The
 * index does not change as units move, which is what keeps proposal ratios simple.
 */
public final class LocalBlockingIndex {
  private final int[][] blocksOf;
  private final int[][] members;
  private final KeyNumbering blockOfKey;

  public LocalBlockingIndex(OwnedEntities entities) {
    int postings = 0;
    for (int unit = 0; unit < entities.units(); unit++) {
      postings += entities.unit(unit).keys().length;
    }
    blockOfKey = new KeyNumbering(postings);
    blocksOf = new int[entities.units()][];
    int[] sizes = new int[postings];
    for (int unit = 0; unit < blocksOf.length; unit++) {
      long[] keys = entities.unit(unit).keys();
      blocksOf[unit] = new int[keys.length];
      for (int i = 0; i < keys.length; i++) {
        blocksOf[unit][i] = blockOfKey.add(keys[i]);
        sizes[blocksOf[unit][i]]++;
      }
    }
    members = new int[blockOfKey.size()][];
    for (int unit = blocksOf.length - 1; unit >= 0; unit--) {
      int shared = 0;
      for (int block : blocksOf[unit]) {
        if (members[block] == null && sizes[block] > 1) {
          members[block] = new int[sizes[block]];
        }
        if (members[block] != null) {
          members[block][--sizes[block]] = unit;
          blocksOf[unit][shared++] = block;
        }
      }
      blocksOf[unit] = Arrays.copyOf(blocksOf[unit], shared);
    }
  }

  public int[] blocksOf(int unit) {
    return blocksOf[unit];
  }

  /** Ascending. */
  public int[] members(int block) {
    return members[block];
  }

  boolean holds(int unit, int block) {
    return Arrays.binarySearch(members[block], unit) >= 0;
  }

  /** The key's block, or -1 if fewer than two units hold it. */
  public int blockOf(long key) {
    int block = blockOfKey.find(key);
    return block < 0 || members[block] == null ? -1 : block;
  }
}
