package coref.query.postings;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The members that have one name, value or filing, on the shard of its hash.
 *
 * <p>The <i>head</i> is one row, with the members that have the most mentions. For nearly every
 * list that is all. The others are the <i>tail</i>, with a row for each position. So a change costs
 * the same however long the list. {@link PostingRanks} finds the largest in the tail.
 *
 * <p>A list has one bit for its owner's use, the <i>mark</i>, which stays until the list is empty.
 * So do the bytes of its <i>note</i>.
 */
public final class PostingList {
  private static final int HEAD_SIZE = 16;
  private static final int MARKED = 1;
  private static final int HAS_NOTE = 2;
  private static final int FLAGS = 2;
  private static final byte[] NO_NOTE = {};

  /** In this order, a long list's tail is read from front to back. */
  private static final Comparator<Posting> AS_IN_THE_TAIL =
      (one, other) -> {
        int order = Long.compare(ListPlace.hashOf(one.member()), ListPlace.hashOf(other.member()));
        return order != 0 ? order : Long.compare(one.member(), other.member());
      };

  /** The tails of two lists may share their keys, and are then told apart by {@code tag}. */
  private record TailEntry(int tag, Posting posting) {}

  private final RowReader rows;
  private final PostingTables tables;
  private final long key;
  private final PostingRanks ranks;
  private final List<Posting> head = new ArrayList<>(2);
  private long tailSize;
  private boolean marked;
  private byte[] note = NO_NOTE;

  public PostingList(RowReader rows, PostingTables tables, long key) {
    this(rows, tables, key, rows.get(tables.heads, key));
  }

  /** For a head that has been read already. */
  public PostingList(RowReader rows, PostingTables tables, long key, byte[] row) {
    this.rows = rows;
    this.tables = tables;
    this.key = key;
    this.ranks = new PostingRanks(rows, tables.ranks, key);

    if (row != null) {
      ByteReader in = new ByteReader(row);
      long header = in.varint();
      tailSize = header >>> FLAGS;
      marked = (header & MARKED) != 0;
      note = (header & HAS_NOTE) == 0 ? NO_NOTE : in.bytes();
      while (in.hasMore()) {
        head.add(Posting.readFrom(in));
      }
    }
  }

  long key() {
    return key;
  }

  boolean isOfName() {
    return tables == PostingTables.NAMES;
  }

  public long size() {
    return head.size() + tailSize;
  }

  public boolean isMarked() {
    return marked;
  }

  /** The next {@link #update} stores it. */
  public void mark() {
    marked = true;
  }

  public byte[] note() {
    return note;
  }

  /** The next {@link #update} stores it. */
  public void setNote(byte[] note) {
    this.note = note;
  }

  /** 0 if the member is not on the list. */
  public long mentionsOf(long member) {
    for (Posting posting : head) {
      if (posting.member() == member) {
        return posting.mentions();
      }
    }
    return tailSize == 0 ? 0 : takeOut(member, tailRow(member));
  }

  public void forEach(Consumer<Posting> action) {
    head.forEach(action);
    scanTail(0, action, () -> true);
  }

  /** The next so many postings. */
  public PostingRange after(ListPlace place, int most) {
    List<Posting> found = tailAfter(place, most + 1);
    head.stream().filter(place::precedes).forEach(found::add);
    return PostingRange.firstOf(found, most);
  }

  public List<Posting> head() {
    return List.copyOf(head);
  }

  public List<Posting> tailAt(long position) {
    List<Posting> found = new ArrayList<>(2);
    forEachOwn(rows.get(tables.tails, tailKey(position)), found::add);
    return found;
  }

  /** Adds each change to its member's count, and writes the list. It reorders the changes. */
  public void update(Shard shard, List<Posting> changes) {
    changes.sort(AS_IN_THE_TAIL);
    boolean headShrank = false;
    long sum = 0;
    for (int i = 0; i < changes.size(); i++) {
      long member = changes.get(i).member();
      sum += changes.get(i).mentions();
      if (sum != 0 && (i + 1 == changes.size() || changes.get(i + 1).member() != member)) {
        headShrank |= apply(shard, member, sum);
        sum = 0;
      }
    }
    ranks.flush(shard);
    if (headShrank) {
      PostingRange.firstOf(tailAfter(ListPlace.START, HEAD_SIZE), HEAD_SIZE)
          .postings()
          .forEach(posting -> apply(shard, posting.member(), 0));
      ranks.flush(shard);
    }
    save(shard);
  }

  /** Puts the member where its new count belongs. Returns whether one in the head lost mentions. */
  private boolean apply(Shard shard, long member, long change) {
    for (int i = 0; i < head.size(); i++) {
      if (head.get(i).member() == member) {
        Posting now = counted(member, head.get(i).mentions() + change);
        if (now.mentions() == 0) {
          head.remove(i);
        } else {
          head.set(i, now);
        }
        return change < 0;
      }
    }
    // A row that may be written has to be read first, since it may hold another list's entries.
    boolean staysOutOfTail = tailSize == 0 && head.size() < HEAD_SIZE;
    List<TailEntry> row = staysOutOfTail ? new ArrayList<>(0) : tailRow(member);
    long before = takeOut(member, row);
    Posting now = counted(member, before + change);
    Posting left = now.mentions() == 0 ? null : offerToHead(now);
    boolean staysInTail = now.equals(left);
    if (staysInTail ? change != 0 : before > 0) {
      ranks.remove(shard, new Posting(member, before));
      putTailRow(shard, member, row, staysInTail ? now : null);
    }
    if (left != null && !staysInTail) {
      putTailRow(shard, left.member(), tailRow(left.member()), left);
    }
    tailSize += (left == null ? 0 : 1) - (before == 0 ? 0 : 1);
    return false;
  }

  /** Returns the one for which there is no space, or null. Among equals the one in it stays. */
  private Posting offerToHead(Posting posting) {
    if (head.size() < HEAD_SIZE) {
      head.add(posting);
      return null;
    }
    Posting least = Collections.min(head, Comparator.comparingLong(Posting::mentions));
    return posting.mentions() > least.mentions() ? head.set(head.indexOf(least), posting) : posting;
  }

  private Posting counted(long member, long mentions) {
    if (mentions < 0) {
      throw new IllegalStateException(
          "list %d has too few mentions of member %d: a change was reported twice, or not at all"
              .formatted(key, member));
    }
    return new Posting(member, mentions);
  }

  private void save(Shard shard) {
    if (head.isEmpty()) {
      shard.delete(tables.heads, key);
      return;
    }
    ByteWriter row = new ByteWriter(32);
    row.varint(tailSize << FLAGS | (note.length > 0 ? HAS_NOTE : 0) | (marked ? MARKED : 0));
    if (note.length > 0) {
      row.bytes(note);
    }
    head.forEach(posting -> posting.writeTo(row));
    shard.put(tables.heads, key, row.toBytes());
  }

  /** At least the next so many, if there are that many. */
  private List<Posting> tailAfter(ListPlace place, int most) {
    if (tailSize == 0 || place.mentions() == 0) {
      return new ArrayList<>();
    }
    List<Posting> found = ranks.after(place, most);
    if (found.size() < most) {
      scanTail(
          place.mentions() > 1 ? 0 : place.nextPosition(),
          posting -> {
            if (posting.mentions() == 1 && place.precedes(posting)) {
              found.add(posting);
            }
          },
          () -> found.size() < most);
    }
    return found;
  }

  private void scanTail(long position, Consumer<Posting> action, BooleanSupplier goesOn) {
    rows.scan(
        tables.tails,
        tailKey(position),
        tailKey(ListPlace.POSITIONS - 1),
        (unused, row) -> {
          forEachOwn(row, action);
          return goesOn.getAsBoolean();
        });
  }

  private void forEachOwn(byte[] row, Consumer<Posting> action) {
    for (TailEntry entry : decode(row)) {
      if (entry.tag == tag()) {
        action.accept(entry.posting);
      }
    }
  }

  /** Returns its count, or 0 if it is not in the row. */
  private long takeOut(long member, List<TailEntry> row) {
    for (int i = 0; i < row.size(); i++) {
      if (row.get(i).tag == tag() && row.get(i).posting.member() == member) {
        return row.remove(i).posting.mentions();
      }
    }
    return 0;
  }

  private int tag() {
    return (int) key & 0xFFFF;
  }

  private long tailKey(long position) {
    return (key & -ListPlace.POSITIONS) | position;
  }

  private List<TailEntry> tailRow(long member) {
    return decode(rows.get(tables.tails, tailKey(ListPlace.positionOf(member))));
  }

  private static List<TailEntry> decode(byte[] row) {
    List<TailEntry> entries = new ArrayList<>(2);
    for (ByteReader in = row == null ? null : new ByteReader(row); in != null && in.hasMore(); ) {
      entries.add(new TailEntry(in.fixed16(), Posting.readFrom(in)));
    }
    return entries;
  }

  /** Writes the row at the member's position, with {@code added} unless that is null. */
  private void putTailRow(Shard shard, long member, List<TailEntry> entries, Posting added) {
    if (added != null) {
      entries.add(new TailEntry(tag(), added));
      ranks.add(shard, added);
    }
    ByteWriter row = new ByteWriter(32);
    entries.forEach(entry -> entry.posting.writeTo(row.fixed(entry.tag, Short.BYTES)));
    if (entries.isEmpty()) {
      shard.delete(tables.tails, tailKey(ListPlace.positionOf(member)));
    } else {
      shard.put(tables.tails, tailKey(ListPlace.positionOf(member)), row.toBytes());
    }
  }
}
