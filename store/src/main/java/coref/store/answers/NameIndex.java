package coref.store.answers;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Every name, under each of its {@link Anchor}s, with its largest entities. So the shard that finds
 * a name can also say who has it, and a name that a million people share is no heavier here than
 * any other.
 *
 * <p>A row is the {@link NameEntry}s with one key: nearly always one.
 */
final class NameIndex {
  static final Table TABLE = new Table(35, "names", Table.Kind.GROUPED_TEXT);

  /** The most rows that one scan reads. Past it, near misses of a very common name go unseen. */
  private static final int SCAN_ROWS = 2048;

  private static final byte[] NO_ROW = {};

  /** Takes an entry and the key of its row. */
  interface Visitor {
    void visit(long key, NameEntry entry);
  }

  private NameIndex() {}

  /** The entry, or null. */
  static NameEntry get(Rows rows, long key, String rest) {
    return find(rows.get(TABLE, key), rest);
  }

  static void scan(
      Rows rows, Anchor anchor, Anchor.Range range, Set<Mention.Type> types, Visitor visitor) {
    int[] seen = {0};
    rows.scan(
        TABLE,
        anchor.key(range.first()),
        anchor.lastKey(range.last()),
        (key, row) -> {
          boolean wanted = types.contains(TypeBit.in(key));
          for (ByteReader in = new ByteReader(row); wanted && in.hasMore(); ) {
            NameEntry entry = NameEntry.readFrom(in);
            if (range.like().isEmpty() || SearchWords.hasWordLike(entry.rest(), range.like())) {
              visitor.visit(key, entry);
            }
          }
          return ++seen[0] < SCAN_ROWS;
        });
  }

  /** Applies the postings of one name at its home. Signposts are touched only to come and go. */
  static void file(Shard shard, long home, String rest, List<Posting> postings) {
    byte[] row = shard.get(TABLE, home);
    NameEntry old = find(row, rest);
    Roll roll = new Roll(shard, home, rest, old);
    IntSet signposts = new IntArraySet(old == null ? new int[0] : old.signposts());
    for (Posting posting : postings) {
      roll.apply(posting);
      for (int place : posting.places()) {
        if (signposts.add(place)) {
          put(shard, Anchor.move(home, place), rest, NameEntry.signpost(rest));
        }
      }
    }
    List<Namesake> largest = roll.close();
    if (largest.isEmpty()) {
      signposts.forEach((int place) -> put(shard, Anchor.move(home, place), rest, null));
    }
    NameEntry entry = new NameEntry(rest, signposts.toIntArray(), largest, roll.isLong());
    replace(shard, home, row, rest, largest.isEmpty() ? null : entry);
  }

  private static NameEntry find(byte[] row, String rest) {
    for (ByteReader in = new ByteReader(row == null ? NO_ROW : row); in.hasMore(); ) {
      NameEntry entry = NameEntry.readFrom(in);
      if (entry.rest().equals(rest)) {
        return entry;
      }
    }
    return null;
  }

  private static void put(Shard shard, long key, String rest, NameEntry entry) {
    replace(shard, key, shard.get(TABLE, key), rest, entry);
  }

  /** The row and the entry may be null. */
  private static void replace(Shard shard, long key, byte[] row, String rest, NameEntry entry) {
    ByteWriter out = new ByteWriter();
    for (ByteReader in = new ByteReader(row == null ? NO_ROW : row); in.hasMore(); ) {
      NameEntry other = NameEntry.readFrom(in);
      if (!other.rest().equals(rest)) {
        other.writeTo(out);
      }
    }
    if (entry != null) {
      entry.writeTo(out);
    }
    byte[] changed = out.toBytes();
    if (changed.length == 0) {
      shard.delete(TABLE, key);
    } else if (!Arrays.equals(changed, row)) {
      shard.put(TABLE, key, changed);
    }
  }

  /** A name's entities while postings are applied: the largest, and a long list if it needs one. */
  private static final class Roll {
    private final Shard shard;
    private final long id;
    private final List<Namesake> largest;
    private NamesakeList all;

    /** Whether one of the largest has left or shrunk, so that another may have its place. */
    private boolean stale;

    Roll(Shard shard, long home, String rest, NameEntry old) {
      this.shard = shard;
      this.id = NamesakeList.id(home, rest);
      this.largest = old == null ? new ArrayList<>(1) : old.largest();
      this.all = old != null && old.isLong() ? NamesakeList.open(shard, id) : null;
    }

    boolean isLong() {
      return all != null;
    }

    void apply(Posting posting) {
      if (posting.from() == posting.to()) {
        return;
      }
      Namesake before = new Namesake(posting.entity(), posting.from());
      Namesake now = new Namesake(posting.entity(), posting.to());
      if (all == null && before.tier() == 0 && largest.size() == NameEntry.LISTED) {
        all = NamesakeList.create(shard, id, posting.sifted());
        largest.forEach(first -> all.move(shard, first.entity(), 0, first.tier(), Digest.NONE));
      }
      boolean listed = largest.remove(before);
      if (all == null && before.tier() != 0 && !listed) {
        throw NamesakeList.lacks(id, before);
      }
      if (all != null) {
        all.move(shard, posting.entity(), posting.from(), posting.to(), posting.digest());
        stale |= listed && now.tier() < before.tier();
      }
      if (now.tier() != 0) {
        offer(now);
      }
    }

    /** Among equals the one that is listed stays, so that the entry need not be written. */
    private void offer(Namesake namesake) {
      if (largest.size() == NameEntry.LISTED) {
        if (namesake.tier() <= largest.get(largest.size() - 1).tier()) {
          return;
        }
        largest.remove(largest.size() - 1);
      }
      largest.add(namesake);
      largest.sort(Namesake.LARGEST_FIRST);
    }

    List<Namesake> close() {
      if (all == null) {
        return largest;
      }
      all.save(shard);
      if (!stale) {
        return largest;
      }
      return all.read(NamesakeList.START, Terms.NONE, NameEntry.LISTED).namesakes().stream()
          .sorted(Namesake.LARGEST_FIRST)
          .limit(NameEntry.LISTED)
          .toList();
    }
  }
}
