package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.names.TypeBit;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingRange;
import coref.query.postings.PostingTables;
import coref.query.postings.SizeIndex;
import coref.query.postings.TermFilter;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The entities that have one name. A very long list also has a {@link TermIndex}, and is marked.
 * The list's note counts the mentions by the order of their words.
 */
public final class NamePostingList {
  /** One step of a narrowed search looks at so many of a long list's entities in their order. */
  private static final int MAX_WALKED = 1024;

  /** If fewer of those may have the terms, it is cheaper to read all that the index has. */
  private static final int MIN_FOUND = 8;

  /** Keeps the row short however many ways a long name is written in. */
  private static final int MAX_ORDERS = 24;

  /**
   * What a name's list is told of mentions that write its words in one order.
   *
   * @param order the {@link SearchName#order} of the words
   * @param words packed, since they are read only if the order is new to the list or has left it
   */
  record NameDelta(Posting change, long order, byte[] words) {
    static final Channel<NameDelta> CHANNEL =
        Channel.of("name_deltas", NameDelta::writeTo, NameDelta::readFrom);

    static NameDelta of(Posting change, SearchName name) {
      ByteWriter words = new ByteWriter(48);
      name.words().forEach(words::string);
      return new NameDelta(change, name.order(), words.toBytes());
    }

    SearchName name() {
      List<String> unpacked = new ArrayList<>(4);
      for (ByteReader in = new ByteReader(words); in.hasMore(); ) {
        unpacked.add(in.string());
      }
      return new SearchName(unpacked);
    }

    void writeTo(ByteWriter out) {
      change.writeChange(out);
      out.varint(order).bytes(words);
    }

    static NameDelta readFrom(ByteReader in) {
      return new NameDelta(Posting.readChange(in), in.varint(), in.bytes());
    }
  }

  private final RowReader rows;
  private final long key;
  private final PostingList list;

  public NamePostingList(RowReader rows, long key) {
    this(rows, key, rows.get(IndexTables.POSTING_HEADS, key));
  }

  NamePostingList(RowReader rows, long key, byte[] row) {
    this.rows = rows;
    this.key = key;
    this.list = new PostingList(rows, PostingTables.NAMES, key, row);
  }

  public static long keyOf(SearchName name, Mention.Type type) {
    return Sharding.key(name.key(type));
  }

  public static long[] keysOf(NameSpelling spelling) {
    return SearchName.readings(spelling).stream()
        .mapToLong(name -> keyOf(name, spelling.type()))
        .toArray();
  }

  boolean isIndexed() {
    return list.isMarked();
  }

  void forEachEntity(LongConsumer action) {
    list.forEach(posting -> action.accept(posting.member()));
  }

  /**
   * At most so many entities that may have all the terms.
   *
   * @param ordered this list, or its copy in the {@link SizeIndex}
   */
  public PostingRange candidates(PostingList ordered, ListPlace after, TermFilter terms, int most) {
    if (!isIndexed()) {
      return ordered.after(after, most);
    }
    TermIndex.PostingPositions positions = TermIndex.find(rows, key, terms, 0);
    if (!positions.isComplete()) {
      PostingRange walked = ordered.after(after, MAX_WALKED);
      List<Posting> found = new ArrayList<>(walked.postings());
      found.removeIf(it -> !TermIndex.mayHave(rows, key, terms, ListPlace.positionOf(it.member())));
      if (found.size() > most) {
        return PostingRange.firstOf(found, most);
      }
      if (found.size() >= MIN_FOUND || walked.reached().equals(ListPlace.END)) {
        return new PostingRange(found, walked.reached());
      }
    }
    List<Posting> found = new ArrayList<>(ordered.head());
    while (true) {
      positions.sorted().forEach((long position) -> found.addAll(ordered.tailAt(position)));
      if (positions.isComplete()) {
        found.removeIf(posting -> !after.precedes(posting));
        return PostingRange.firstOf(found, most);
      }
      positions = TermIndex.find(rows, key, terms, positions.next());
    }
  }

  /**
   * Applies the deltas, and writes the list. The terms of its new entities follow two stages later.
   */
  void update(
      Shard shard,
      List<NameDelta> deltas,
      TermIndex.EntryWriter terms,
      Exchange exchange,
      Counters counters) {
    countOrders(deltas, shard.sharding(), exchange);
    List<Posting> changes = new ArrayList<>(deltas.size());
    deltas.forEach(delta -> changes.add(delta.change()));
    if (SizeIndex.becomesLong(list, changes)) {
      forEachEntity(old -> terms.addWithUnknownTerms(key, old));
    }
    SizeIndex.update(list, changes, shard, exchange, counters);
  }

  /**
   * Tells the {@link FuzzyNameIndex} of each order that gets its first mention or loses its last.
   */
  private void countOrders(List<NameDelta> deltas, Sharding sharding, Exchange exchange) {
    Long2LongMap counts = new Long2LongAVLTreeMap();
    for (ByteReader in = new ByteReader(list.note()); in.hasMore(); ) {
      counts.put(in.varint(), in.varint());
    }
    // Those that join are counted first, so that a mention that only moves reports nothing.
    for (int sign = 1; sign >= -1; sign -= 2) {
      for (NameDelta delta : deltas) {
        int change = (int) delta.change().mentions();
        int filed = Integer.signum(change) == sign ? count(counts, delta.order(), change) : 0;
        if (filed != 0) {
          FuzzyNameIndex.send(delta.name(), TypeBit.in(key), filed, sharding, exchange);
        }
      }
    }
    ByteWriter note = new ByteWriter(24);
    for (Long2LongMap.Entry order : counts.long2LongEntrySet()) {
      if (order.getLongValue() > 0) {
        note.varint(order.getLongKey()).varint(order.getLongValue());
      }
    }
    list.setNote(note.toBytes());
  }

  /**
   * Returns the change to the fuzzy index, which counts all the note's mentions of an order as one,
   * and singly those for which the note had no room.
   */
  private static int count(Long2LongMap counts, long order, int change) {
    long before = counts.get(order);
    if (before == 0 && counts.size() >= MAX_ORDERS) {
      return change;
    }
    long after = before + change;
    counts.put(order, Math.max(0, after));
    return (int) (Math.min(1, after) - Math.min(1, before));
  }
}
