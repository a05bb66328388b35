package coref.inference.moves;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Which owned units share a key. A block is the units of one key, if there are two or more. The
 * index does not change as units move, which is what keeps proposal ratios simple.
 */
public final class LocalBlockingIndex {
  private final int[][] blocksOf;
  private final int[][] members;
  private final Long2IntOpenHashMap blockOfKey;

  public LocalBlockingIndex(OwnedEntities entities) {
    int postings = 0;
    for (int part = 0; part < entities.units(); part++) {
      postings += entities.unit(part).keys().length;
    }
    blockOfKey = new Long2IntOpenHashMap(postings);
    blockOfKey.defaultReturnValue(-1);
    blocksOf = new int[entities.units()][];
    int[] sizes = new int[postings];
    for (int part = 0; part < blocksOf.length; part++) {
      long[] keys = entities.unit(part).keys();
      blocksOf[part] = new int[keys.length];
      for (int i = 0; i < keys.length; i++) {
        int known = blockOfKey.putIfAbsent(keys[i], blockOfKey.size());
        blocksOf[part][i] = known < 0 ? blockOfKey.size() - 1 : known;
        sizes[blocksOf[part][i]]++;
      }
    }
    members = new int[blockOfKey.size()][];
    for (int part = blocksOf.length - 1; part >= 0; part--) {
      int shared = 0;
      for (int block : blocksOf[part]) {
        if (members[block] == null && sizes[block] > 1) {
          members[block] = new int[sizes[block]];
        }
        if (members[block] != null) {
          members[block][--sizes[block]] = part;
          blocksOf[part][shared++] = block;
        }
      }
      blocksOf[part] = Arrays.copyOf(blocksOf[part], shared);
    }
  }

  public int[] blocksOf(int part) {
    return blocksOf[part];
  }

  /** Ascending. */
  public int[] members(int block) {
    return members[block];
  }

  boolean holds(int part, int block) {
    return Arrays.binarySearch(members[block], part) >= 0;
  }

  /** The key's block, or -1 if fewer than two units hold it. */
  public int blockOf(long key) {
    int block = blockOfKey.get(key);
    return block < 0 || members[block] == null ? -1 : block;
  }
}
