package coref.store.answers;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A sorted multiset under one key of a table: items with a count and a few bytes of payload.
 *
 * <p>Nearly every multiset is one short row. A large one grows into a B+ tree whose other nodes lie
 * beside the root in {@link #BRANCHES}, so that changing an item rewrites a few short rows however
 * hot the name or large the entity. Nodes are dropped when empty, and never joined.
 *
 * <p>A row is a flag that says whether it is a leaf, then its items. Each is the step from the item
 * before, with two flags for whether a count other than 1 and a payload follow. In an inner node an
 * item is the least that its child may hold, and the count is the child's key.
 */
final class Multiset {
  static final Table BRANCHES = new Table(32, "branches", Table.Kind.PACKED);
  static final byte[] NO_PAYLOAD = {};

  /** Items lie from 0 up to this, which leaves room for the flags. */
  static final long LIMIT = 1L << 62;

  private static final int NODE_ITEMS = 48;
  private static final long UNSAVED = -1;

  /** Takes one item, and says whether to go on. */
  interface Visitor {
    boolean visit(long item, long count, byte[] payload);
  }

  private final Rows rows;
  private final Table table;
  private final long key;
  private final List<Long> dropped = new ArrayList<>();
  private Node root;

  Multiset(Rows rows, Table table, long key) {
    this.rows = rows;
    this.table = table;
    this.key = key;
    byte[] row = rows.get(table, key);
    this.root = row == null ? new Node(true) : Node.fromRow(row);
  }

  boolean isEmpty() {
    return root.entries.isEmpty();
  }

  /** Whether it has outgrown one row. */
  boolean isLarge() {
    return !root.leaf;
  }

  long count(long item) {
    Entry entry = find(item);
    return entry == null ? 0 : entry.count;
  }

  /** The payload, or null without the item. */
  byte[] payload(long item) {
    Entry entry = find(item);
    return entry == null ? null : entry.payload;
  }

  /** Visits the items from {@code first} on, in order. */
  void scan(long first, Visitor visitor) {
    scan(root, first, visitor);
  }

  /**
   * Changes an item's count and sets its payload. An item whose count comes to zero is gone.
   *
   * @return the new count
   */
  long add(long item, long amount, byte[] payload) {
    long count = add(root, item, amount, payload);
    if (root.entries.isEmpty()) {
      root = new Node(true);
      root.changed = true;
    } else if (root.entries.size() > NODE_ITEMS) {
      Node parent = new Node(false);
      parent.entries.add(Entry.above(0, root));
      root.changed = true;
      root = parent;
      split(parent, 0);
    }
    return count;
  }

  /** Writes the rows that changed, to the shard that the multiset was read from. */
  void save(Shard shard) {
    dropped.forEach(branch -> shard.delete(BRANCHES, branch));
    dropped.clear();
    saveChildren(shard, root);
    if (root.changed && isEmpty()) {
      shard.delete(table, key);
    } else if (root.changed) {
      shard.put(table, key, root.toRow());
    }
  }

  private Entry find(long item) {
    Node node = root;
    while (!node.leaf) {
      node = child(node.entries.get(node.childFor(item)));
    }
    int at = node.search(item);
    return at < 0 ? null : node.entries.get(at);
  }

  private boolean scan(Node node, long first, Visitor visitor) {
    for (int i = node.childFor(first); i < node.entries.size(); i++) {
      Entry entry = node.entries.get(i);
      boolean goOn =
          node.leaf
              ? entry.item < first || visitor.visit(entry.item, entry.count, entry.payload)
              : scan(entry.child == null ? load(entry) : entry.child, first, visitor);
      if (!goOn) {
        return false;
      }
    }
    return true;
  }

  private long add(Node node, long item, long amount, byte[] payload) {
    if (node.leaf) {
      return addToLeaf(node, item, amount, payload);
    }
    int at = node.childFor(item);
    Entry entry = node.entries.get(at);
    Node child = child(entry);
    long count = add(child, item, amount, payload);
    if (item < entry.item) {
      entry.item = item;
      node.changed = true;
    }
    if (child.entries.isEmpty()) {
      node.entries.remove(at);
      node.changed = true;
      if (entry.count != UNSAVED) {
        dropped.add(entry.count);
      }
    } else if (child.entries.size() > NODE_ITEMS) {
      split(node, at);
    }
    return count;
  }

  private long addToLeaf(Node leaf, long item, long amount, byte[] payload) {
    int at = leaf.search(item);
    Entry old = at < 0 ? null : leaf.entries.get(at);
    long count = amount + (old == null ? 0 : old.count);
    if (count < 0) {
      throw new IllegalStateException(
          "row %d of %s has %d too few of item %d: a change was reported twice, or not at all"
              .formatted(key, table.name(), -count, item));
    }
    leaf.changed |= amount != 0 || (old != null && !Arrays.equals(old.payload, payload));
    if (old == null && count > 0) {
      leaf.entries.add(-at - 1, new Entry(item, count, payload));
    } else if (old != null && count == 0) {
      leaf.entries.remove(at);
    } else if (old != null) {
      old.count = count;
      old.payload = payload;
    }
    return count;
  }

  private static void split(Node parent, int at) {
    Node left = parent.entries.get(at).child;
    Node right = new Node(left.leaf);
    List<Entry> upper = left.entries.subList(left.entries.size() / 2, left.entries.size());
    right.entries.addAll(upper);
    upper.clear();
    parent.entries.add(at + 1, Entry.above(right.entries.get(0).item, right));
    left.changed = true;
    right.changed = true;
    parent.changed = true;
  }

  private Node child(Entry entry) {
    if (entry.child == null) {
      entry.child = load(entry);
    }
    return entry.child;
  }

  private Node load(Entry entry) {
    return Node.fromRow(rows.get(BRANCHES, entry.count));
  }

  private void saveChildren(Shard shard, Node node) {
    for (Entry entry : node.entries) {
      if (entry.child != null) {
        saveChildren(shard, entry.child);
        if (entry.count == UNSAVED) {
          entry.count = freeBranch(entry.item);
        }
        if (entry.child.changed) {
          shard.put(BRANCHES, entry.count, entry.child.toRow());
        }
      }
    }
  }

  private long freeBranch(long seed) {
    long branch = Sharding.beside(key, Hashes.of(key, seed));
    while (rows.get(BRANCHES, branch) != null) {
      branch = Sharding.beside(key, branch + 1);
    }
    return branch;
  }

  private static final class Entry {
    long item;
    long count;
    byte[] payload;
    Node child;

    Entry(long item, long count, byte[] payload) {
      this.item = item;
      this.count = count;
      this.payload = payload;
    }

    static Entry above(long least, Node child) {
      Entry entry = new Entry(least, UNSAVED, NO_PAYLOAD);
      entry.child = child;
      return entry;
    }
  }

  private static final class Node {
    final boolean leaf;
    final List<Entry> entries = new ArrayList<>();
    boolean changed;

    Node(boolean leaf) {
      this.leaf = leaf;
    }

    /** As {@link Arrays#binarySearch(long[], long)}. */
    int search(long item) {
      int low = 0;
      for (int high = entries.size() - 1; low <= high; ) {
        int middle = (low + high) >>> 1;
        long found = entries.get(middle).item;
        if (found == item) {
          return middle;
        } else if (found < item) {
          low = middle + 1;
        } else {
          high = middle - 1;
        }
      }
      return -low - 1;
    }

    /** The last entry that is not above the item, or else the first. */
    int childFor(long item) {
      int at = search(item);
      return at >= 0 ? at : Math.max(0, -at - 2);
    }

    byte[] toRow() {
      ByteWriter out = new ByteWriter().varint(leaf ? 1 : 0);
      long before = 0;
      for (Entry entry : entries) {
        int flags = (entry.count == 1 ? 0 : 1) | (entry.payload.length == 0 ? 0 : 2);
        out.varint((entry.item - before) << 2 | flags);
        if (entry.count != 1) {
          out.varint(entry.count);
        }
        if (entry.payload.length != 0) {
          out.bytes(entry.payload);
        }
        before = entry.item;
      }
      return out.toBytes();
    }

    static Node fromRow(byte[] row) {
      ByteReader in = new ByteReader(row);
      Node node = new Node(in.count() == 1);
      for (long item = 0; in.hasMore(); ) {
        long step = in.varint();
        item += step >>> 2;
        long count = (step & 1) == 0 ? 1 : in.varint();
        node.entries.add(new Entry(item, count, (step & 2) == 0 ? NO_PAYLOAD : in.bytes()));
      }
      return node;
    }
  }
}
