package coref.inference.subentities;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Numbers distinct keys from 0, in the order in which they come, so that whatever is known of them
 * can lie in plain arrays. Most are made for a few dozen keys and dropped at once, for which a hash
 * map or a sort takes several times as long.
 */
public final class KeyNumbering {
  private final long[] keys;

  /** Open addressing, at most half full. A slot has a key's number plus one, or 0. */
  private final int[] slots;

  private int size;

  /** With room for no more than so many. */
  public KeyNumbering(int capacity) {
    keys = new long[capacity];
    slots = new int[Integer.highestOneBit(Math.max(1, 2 * capacity - 1)) << 1];
  }

  /** The key's number, which is the next one if the key is new. */
  public int add(long key) {
    int slot = slotOf(key);
    if (slots[slot] == 0) {
      keys[size++] = key;
      slots[slot] = size;
    }
    return slots[slot] - 1;
  }

  public void addAll(long[] more) {
    for (long key : more) {
      add(key);
    }
  }

  /** The key's number, or -1. */
  public int find(long key) {
    return slots[slotOf(key)] - 1;
  }

  public long key(int number) {
    return keys[number];
  }

  public int size() {
    return size;
  }

  private int slotOf(long key) {
    int slot = (int) HashCommon.mix(key) & (slots.length - 1);
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
