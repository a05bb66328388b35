package coref.model.factors;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Counts the values of a slot, and finds the commonest without looking at them all. */
final class Ballot {
  private static final int MOST_LEADERS = 8;

  /**
   * A leader has more than one in this many of the votes. Otherwise a giant's rare values would
   * take turns as its last leader, and each turn would have all its values compared anew.
   */
  private static final int LEADER_SHARE = 64;

  private static final int MOST_UNINDEXED = 8;

  /** A distinct value. */
  static final class Entry {
    final Value value;
    long count;

    /** Kept for the slot: how the leaders explain this value. */
    Link link;

    private int position;

    /**
     * The latest comparisons with other entries. A search asks for the same ones again and again.
     */
    private Entry[] compared;

    private Link[] comparisons;
    private int next;

    private Entry(Value value) {
      this.value = value;
    }

    Link compareWith(Entry leader, Noise noise) {
      if (compared == null) {
        compared = new Entry[MOST_LEADERS];
        comparisons = new Link[MOST_LEADERS];
      }
      for (int i = 0; i < MOST_LEADERS; i++) {
        if (compared[i] == leader) {
          return comparisons[i];
        }
      }
      next = (next + 1) % MOST_LEADERS;
      compared[next] = leader;
      comparisons[next] = noise.compare(value, leader.value);
      return comparisons[next];
    }

    private int compareRank(Entry other) {
      int order = Long.compare(rounded(other.count), rounded(count));
      return order != 0 ? order : value.compareTo(other.value);
    }
  }

  /** The contenders come first. No other entry has a count above {@link #bar}. */
  private Entry[] entries = new Entry[2];

  private int distinct;
  private int contenders;
  private long bar;
  private long total;

  /** Null while it is faster to go through the entries. */
  private Map<Value, Entry> index;

  long total() {
    return total;
  }

  int distinct() {
    return distinct;
  }

  Entry get(int position) {
    return entries[position];
  }

  /** Changes a value's count. Its entry stays, even at zero, until {@link #dropIfEmpty}. */
  Entry add(Value value, long votes) {
    Entry entry = find(value);
    return add(entry == null ? append(value) : entry, votes);
  }

  Entry add(Entry entry, long votes) {
    entry.count += votes;
    total += votes;
    if (entry.count > bar && entry.position >= contenders) {
      swap(entry.position, contenders++);
    } else if (entry.count <= bar && entry.position < contenders) {
      swap(entry.position, --contenders);
    }
    return entry;
  }

  void dropIfEmpty(Entry entry) {
    if (entry.count == 0) {
      swap(entry.position, --distinct);
      entries[distinct] = null;
      if (index != null) {
        index.remove(entry.value);
      }
      // Others may remember it, and it must not keep a chain of dropped entries alive.
      entry.compared = null;
    }
  }

  /** The commonest values, in order. They depend on the counts alone. */
  Entry[] leaders() {
    long needed = rounded(total) / LEADER_SHARE;
    if (bar > needed || 4 * (bar + 1) < needed) {
      moveBar(needed / 2);
    }
    Entry[] best = new Entry[Math.min(MOST_LEADERS, contenders)];
    int found = 0;
    for (int i = 0; i < contenders; i++) {
      Entry entry = entries[i];
      if (entry.count > needed && (found < best.length || entry.compareRank(best[found - 1]) < 0)) {
        int at = found < best.length ? found++ : found - 1;
        for (; at > 0 && entry.compareRank(best[at - 1]) < 0; at--) {
          best[at] = best[at - 1];
        }
        best[at] = entry;
      }
    }
    return found == best.length ? best : Arrays.copyOf(best, found);
  }

  /**
   * A count's four highest bits. Ranking by these keeps two values that are about as common from
   * swapping places with every mention.
   */
  private static long rounded(long count) {
    return count & -Math.max(1, Long.highestOneBit(count) >> 3);
  }

  /** All entries, the commonest first. */
  Entry[] ranked() {
    Entry[] ranked = Arrays.copyOf(entries, distinct);
    Arrays.sort(ranked, Entry::compareRank);
    return ranked;
  }

  /** Looks at every entry, but only when the total has halved or doubled. */
  private void moveBar(long newBar) {
    bar = newBar;
    contenders = 0;
    for (int i = 0; i < distinct; i++) {
      if (entries[i].count > bar) {
        swap(i, contenders++);
      }
    }
  }

  private Entry find(Value value) {
    if (index != null) {
      return index.get(value);
    }
    for (int i = 0; i < distinct; i++) {
      if (entries[i].value.equals(value)) {
        return entries[i];
      }
    }
    return null;
  }

  private Entry append(Value value) {
    if (distinct == entries.length) {
      entries = Arrays.copyOf(entries, 2 * distinct);
    }
    Entry entry = new Entry(value);
    entry.position = distinct;
    entries[distinct++] = entry;
    if (index != null) {
      index.put(value, entry);
    } else if (distinct > MOST_UNINDEXED) {
      index = new HashMap<>();
      for (int i = 0; i < distinct; i++) {
        index.put(entries[i].value, entries[i]);
      }
    }
    return entry;
  }

  private void swap(int i, int j) {
    Entry moved = entries[i];
    entries[i] = entries[j];
    entries[j] = moved;
    entries[i].position = i;
    moved.position = j;
  }
}
