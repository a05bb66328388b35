package coref.query.index;

import coref.inference.dataflow.RowReader;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.schema.IndexTables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The entities that have one name, on the shard of the name's hash.
 *
 * <p>The <i>head</i> is one row, with the entities that have the most mentions of the name. For
 * nearly every name that is all. The others are the <i>tail</i>, with a row for each
 * <i>position</i>, which is 20 bits of a hash of the entity. So a change costs the same however
 * long the list. {@link PostingRanks} finds the largest in the tail. A very long list also has a
 * {@link TermIndex}.
 */
public final class NamePostingList {

  static final int HEAD_SIZE = 16;

  /** Up to here a search is narrowed by asking every entity's profile. */
  public static final int MAX_UNINDEXED = 128;

  static final int POSITION_BITS = 20;

  /** Where a listing begins, and what says that it has ended. */
  public static final long START = 0;

  public static final long END = 1L << POSITION_BITS;

  /** So many of the largest entities of a tail are read, which is more than any page holds. */
  private static final int MAX_RANKED = 1024;

  /** Some of the list, and where it goes on. */
  public record PostingRange(List<NamePosting> postings, long next) {}

  /** The tails of two names may share their keys, and are then told apart by {@code tag}. */
  private record TailEntry(int tag, NamePosting posting) {}

  private final RowReader rows;
  private final long key;
  private final List<NamePosting> head = new ArrayList<>(2);
  private long tailSize;
  private boolean indexed;

  public NamePostingList(RowReader rows, long key) {
    this(rows, key, rows.get(IndexTables.POSTING_HEADS, key));
  }

  NamePostingList(RowReader rows, long key, byte[] row) {
    this.rows = rows;
    this.key = key;

    if (row != null) {
      ByteReader in = new ByteReader(row);
      long header = in.varint();
      tailSize = header >>> 1;
      indexed = (header & 1) == 1;
      while (in.hasMore()) {
        head.add(NamePosting.readFrom(in));
      }
    }
  }

  public static long keyOf(SearchName name, Mention.Type type) {
    return Sharding.key(name.key(type));
  }

  static long[] keysOf(NameSpelling spelling) {
    return SearchName.readings(spelling).stream()
        .mapToLong(name -> keyOf(name, spelling.type()))
        .toArray();
  }

  boolean isIndexed() {
    return indexed;
  }

  void forEachEntity(LongConsumer action) {
    head.forEach(posting -> action.accept(posting.entity()));
    rows.scan(
        IndexTables.POSTING_TAILS,
        tailKey(START),
        tailKey(END - 1),
        (position, row) -> {
          decode(row).stream()
              .filter(entry -> entry.tag == tag())
              .forEach(entry -> action.accept(entry.posting.entity()));
          return true;
        });
  }

  static long position(long entity) {
    return Hashes.of(entity, 0) >>> (Long.SIZE - POSITION_BITS);
  }

  /** Up to {@code most} entities, of those with the most mentions of the name. */
  public List<NamePosting> largest(int most) {
    List<NamePosting> found = new ArrayList<>(head);
    if (most > head.size()) {
      found.addAll(largestOfTail());
    }
    found.sort(NamePosting.MOST_MENTIONS_FIRST);
    return found.subList(0, Math.min(most, found.size()));
  }

  /** About {@code most} entities that may have all the terms, after a bounded amount of work. */
  public PostingRange candidates(long from, long[] terms, int most) {
    if (!indexed) {
      return new PostingRange(largest(Integer.MAX_VALUE), END);
    }
    List<NamePosting> found = new ArrayList<>(from == START ? head : List.of());
    TermIndex.PostingPositions positions = TermIndex.find(rows, key, terms, from);
    if (from == START
        && (positions.next() != END || head.size() + positions.sorted().size() > most)) {
      // The page may be full before the list ends, and should have the largest.
      new PostingRanks(rows, key)
          .largest(MAX_RANKED).stream()
              .filter(posting -> TermIndex.mayHave(rows, key, terms, position(posting.entity())))
              .forEach(found::add);
    }
    int before = from == START ? found.size() - head.size() : 0;
    for (long position : positions.sorted()) {
      if (found.size() - before >= most && position > from) {
        return new PostingRange(found, position);
      }
      addOwn(rows.get(IndexTables.POSTING_TAILS, tailKey(position)), found);
    }
    return new PostingRange(found, positions.next());
  }

  /** Applies the postings, and writes the list. */
  void update(Shard shard, List<NamePostingDelta> postings, TermIndex.EntryWriter terms) {
    List<NamePosting> changes = netChanges(postings);
    if (!indexed && head.size() + tailSize + changes.size() > MAX_UNINDEXED) {
      largest(Integer.MAX_VALUE).forEach(old -> terms.addWithUnknownTerms(key, old.entity()));
      indexed = true;
    }
    if (indexed) {
      postings.forEach(posting -> terms.add(key, posting));
    }
    boolean headShrank = false;
    for (NamePosting change : changes) {
      headShrank |= apply(shard, change.entity(), change.mentions());
    }
    if (headShrank) {
      largestOfTail().stream()
          .sorted(NamePosting.MOST_MENTIONS_FIRST)
          .limit(HEAD_SIZE)
          .forEach(posting -> apply(shard, posting.entity(), 0));
    }
    save(shard);
  }

  private static List<NamePosting> netChanges(List<NamePostingDelta> postings) {
    postings.sort(Comparator.comparingLong(NamePostingDelta::entity));
    List<NamePosting> changes = new ArrayList<>(postings.size());
    long sum = 0;
    for (int i = 0; i < postings.size(); i++) {
      long entity = postings.get(i).entity();
      sum += postings.get(i).mentions();
      if (sum != 0 && (i + 1 == postings.size() || postings.get(i + 1).entity() != entity)) {
        changes.add(new NamePosting(entity, sum));
        sum = 0;
      }
    }
    return changes;
  }

  /** Puts the entity where its new count belongs. Returns whether one in the head lost mentions. */
  private boolean apply(Shard shard, long entity, long change) {
    for (int i = 0; i < head.size(); i++) {
      if (head.get(i).entity() == entity) {
        NamePosting now = counted(entity, head.get(i).mentions() + change);
        if (now.mentions() == 0) {
          head.remove(i);
        } else {
          head.set(i, now);
        }
        return change < 0;
      }
    }
    List<TailEntry> row = tailSize == 0 ? new ArrayList<>(0) : tailRow(entity);
    long before = takeOut(entity, row);
    NamePosting now = counted(entity, before + change);
    NamePosting left = now.mentions() == 0 ? null : offerToHead(now);
    boolean staysInTail = now.equals(left);
    if (staysInTail ? change != 0 : before > 0) {
      new PostingRanks(rows, key).remove(shard, new NamePosting(entity, before));
      putTailRow(shard, entity, row, staysInTail ? now : null);
    }
    if (left != null && !staysInTail) {
      putTailRow(shard, left.entity(), tailRow(left.entity()), left);
    }
    tailSize += (left == null ? 0 : 1) - (before == 0 ? 0 : 1);
    return false;
  }

  /** Returns the one for which there is no space, or null. Among equals the one in it stays. */
  private NamePosting offerToHead(NamePosting posting) {
    if (head.size() < HEAD_SIZE) {
      head.add(posting);
      return null;
    }
    NamePosting least = Collections.max(head, NamePosting.MOST_MENTIONS_FIRST);
    return posting.mentions() > least.mentions() ? head.set(head.indexOf(least), posting) : posting;
  }

  private NamePosting counted(long entity, long mentions) {
    if (mentions < 0) {
      throw new IllegalStateException(
          "list %d has too few mentions of entity %d: a change was reported twice, or not at all"
              .formatted(key, entity));
    }
    return new NamePosting(entity, mentions);
  }

  private void save(Shard shard) {
    if (head.isEmpty()) {
      shard.delete(IndexTables.POSTING_HEADS, key);
      return;
    }
    ByteWriter row = new ByteWriter(32).varint(tailSize << 1 | (indexed ? 1 : 0));
    head.forEach(posting -> posting.writeTo(row));
    shard.put(IndexTables.POSTING_HEADS, key, row.toBytes());
  }

  private List<NamePosting> largestOfTail() {
    if (tailSize == 0) {
      return List.of();
    }
    List<NamePosting> found = new PostingRanks(rows, key).largest(MAX_RANKED);
    if (found.size() < Math.min(MAX_RANKED, tailSize)) {
      rows.scan(
          IndexTables.POSTING_TAILS,
          tailKey(START),
          tailKey(END - 1),
          (position, row) -> {
            List<NamePosting> own = new ArrayList<>(2);
            addOwn(row, own);
            own.stream().filter(posting -> posting.mentions() == 1).forEach(found::add);
            return found.size() < MAX_RANKED;
          });
    }
    return found;
  }

  private void addOwn(byte[] row, List<NamePosting> found) {
    for (TailEntry entry : decode(row)) {
      if (entry.tag == tag()) {
        found.add(entry.posting);
      }
    }
  }

  /** Returns its count, or 0 if it is not in the row. */
  private long takeOut(long entity, List<TailEntry> row) {
    for (int i = 0; i < row.size(); i++) {
      if (row.get(i).tag == tag() && row.get(i).posting.entity() == entity) {
        return row.remove(i).posting.mentions();
      }
    }
    return 0;
  }

  private int tag() {
    return (int) key & 0xFFFF;
  }

  private long tailKey(long position) {
    return (key & -END) | position;
  }

  private List<TailEntry> tailRow(long entity) {
    return decode(rows.get(IndexTables.POSTING_TAILS, tailKey(position(entity))));
  }

  private static List<TailEntry> decode(byte[] row) {
    List<TailEntry> entries = new ArrayList<>(2);
    for (ByteReader in = row == null ? null : new ByteReader(row); in != null && in.hasMore(); ) {
      entries.add(new TailEntry(in.fixed16(), NamePosting.readFrom(in)));
    }
    return entries;
  }

  /** Writes the row at the entity's position, with {@code added} unless that is null. */
  private void putTailRow(Shard shard, long entity, List<TailEntry> entries, NamePosting added) {
    if (added != null) {
      entries.add(new TailEntry(tag(), added));
      new PostingRanks(rows, key).add(shard, added);
    }
    ByteWriter row = new ByteWriter(32);
    entries.forEach(entry -> entry.posting.writeTo(row.fixed(entry.tag, Short.BYTES)));
    if (entries.isEmpty()) {
      shard.delete(IndexTables.POSTING_TAILS, tailKey(position(entity)));
    } else {
      shard.put(IndexTables.POSTING_TAILS, tailKey(position(entity)), row.toBytes());
    }
  }
}
