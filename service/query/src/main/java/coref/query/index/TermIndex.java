package coref.query.index;

import static coref.query.postings.ListPlace.POSITIONS;
import static coref.query.postings.ListPlace.POSITION_BITS;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.MemoryBudget;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.IndexTables;
import coref.query.postings.ListPlace;
import coref.query.postings.TermFilter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * An inverted index for each very long {@link NamePostingList}: from each term of an entity with
 * that name to its position. A row is only a key: 27 bits of a hash of the list and the term, and
 * then the position.
 *
 * <p>It is append-only. A stale entry costs a search one look at the list or at a profile, which
 * have the truth. The entities that were on the list before it was indexed are under a code of
 * their own, and are candidates in every search. So are those that {@link EntityTerms} gives up on.
 */
final class TermIndex {

  static final int UNKNOWN_TERMS = 0;
  private static final int MAX_SCANNED = 1024;

  private static final byte[] EMPTY = {};

  /** All the positions before {@code next} that may hold an entity with the terms. */
  record PostingPositions(LongSortedSet sorted, long next) {
    boolean isComplete() {
      return next == POSITIONS;
    }
  }

  private TermIndex() {}

  static int code(long term) {
    return (int) Hashes.of(term, 0);
  }

  /**
   * The positions that have all the terms, found by scanning the rarest: the one whose first
   * positions reach furthest.
   */
  static PostingPositions find(RowReader rows, long list, TermFilter terms, long from) {
    PostingPositions unknown = scan(rows, list, UNKNOWN_TERMS, from);
    LongSortedSet found = new LongRBTreeSet(unknown.sorted);
    PostingPositions rarest = null;
    for (TermFilter.Condition condition : terms.conditions()) {
      PostingPositions some = scanAny(rows, list, condition.terms(), from);
      rarest = rarest == null || some.next > rarest.next ? some : rarest;
    }
    if (terms.conditions().size() > 1) {
      rarest.sorted.removeIf((long position) -> !has(rows, list, terms, position));
    }
    found.addAll(rarest.sorted);
    long next = Math.min(rarest.next, unknown.next);
    return new PostingPositions(found.headSet(next), next);
  }

  static boolean mayHave(RowReader rows, long list, TermFilter terms, long position) {
    return has(rows, list, terms, position) || has(rows, list, UNKNOWN_TERMS, position);
  }

  private static boolean has(RowReader rows, long list, TermFilter terms, long position) {
    return terms.isMet(term -> has(rows, list, code(term), position));
  }

  private static boolean has(RowReader rows, long list, int code, long position) {
    return rows.get(IndexTables.TERM_INDEX, firstKey(list, code) | position) != null;
  }

  private static PostingPositions scanAny(RowReader rows, long list, long[] terms, long from) {
    LongSortedSet found = new LongRBTreeSet();
    long next = POSITIONS;
    for (long term : terms) {
      PostingPositions some = scan(rows, list, code(term), from);
      found.addAll(some.sorted);
      next = Math.min(next, some.next);
    }
    return new PostingPositions(found, next);
  }

  private static PostingPositions scan(RowReader rows, long list, int code, long from) {
    LongSortedSet found = new LongRBTreeSet();
    long first = firstKey(list, code);
    rows.scan(
        IndexTables.TERM_INDEX,
        first | from,
        first | (POSITIONS - 1),
        (key, row) -> found.add(key - first) && found.size() <= MAX_SCANNED);
    return new PostingPositions(found, found.size() > MAX_SCANNED ? found.lastLong() : POSITIONS);
  }

  private static long firstKey(long list, int code) {
    return Sharding.colocatedKey(list, Hashes.of(list, code) << POSITION_BITS);
  }

  /** Adds what was sent, but for positions that are candidates in every search already. */
  static void receive(Channel<EntityTerms> channel, Shard shard, Exchange exchange) {
    EntryWriter writer = new EntryWriter(exchange.budget());
    exchange.forEachKey(
        channel,
        (list, entities) -> {
          for (EntityTerms terms : entities) {
            if (!has(shard, list, UNKNOWN_TERMS, ListPlace.positionOf(terms.entity()))) {
              writer.add(list, terms);
            }
          }
        });
    writer.save(shard);
  }

  /** Collects a task's entries, and writes them in order. */
  static final class EntryWriter {
    private final MemoryBudget budget;
    private final LongArrayList keys = new LongArrayList();

    EntryWriter(MemoryBudget budget) {
      this.budget = budget;
    }

    void add(long list, EntityTerms terms) {
      long position = ListPlace.positionOf(terms.entity());
      for (int code : terms.codes()) {
        keys.add(firstKey(list, code) | position);
      }
      budget.reserve((long) Long.BYTES * terms.codes().length);
    }

    void addWithUnknownTerms(long list, long entity) {
      keys.add(firstKey(list, UNKNOWN_TERMS) | ListPlace.positionOf(entity));
    }

    void save(Shard shard) {
      long[] sorted = keys.elements();
      LongArrays.radixSort(sorted, 0, keys.size());
      for (int i = 0; i < keys.size(); i++) {
        if (i == 0 || sorted[i] != sorted[i - 1]) {
          shard.put(IndexTables.TERM_INDEX, sorted[i], EMPTY);
        }
      }
    }
  }
}
