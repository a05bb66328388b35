package coref.query.index;

import coref.inference.dataflow.RowReader;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingRange;
import coref.query.postings.PostingTables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The entities that have one name. A very long list also has a {@link TermIndex}, and is marked.
 */
public final class NamePostingList {
  /** Up to here a search is narrowed by asking every entity's profile. */
  public static final int MAX_UNINDEXED = 128;

  /**
   * If more entities may have a search's terms than one scan of the index finds, only so many of
   * the largest are ranked. The others follow in the index's order, as if they had no mentions.
   */
  private static final int MAX_RANKED = 1024;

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

  /** About {@code most} entities that may have all the terms, after a bounded amount of work. */
  public PostingRange candidates(ListPlace after, long[] terms, int most) {
    if (!isIndexed()) {
      return list.after(after, most);
    }
    TermIndex.PostingPositions positions = TermIndex.find(rows, key, terms, 0);
    if (positions.isComplete()) {
      List<Posting> found = list.headAndRanked(0);
      positions.sorted().forEach((long position) -> found.addAll(list.tailAt(position)));
      found.removeIf(posting -> !after.precedes(posting));
      return PostingRange.firstOf(found, most);
    }
    List<Posting> ranked = list.headAndRanked(MAX_RANKED);
    if (after.mentions() == 0) {
      return unranked(TermIndex.find(rows, key, terms, after.nextPosition()), ranked, after, most);
    }
    List<Posting> found =
        ranked.stream()
            .filter(after::precedes)
            .sorted(Posting.MOST_MENTIONS_FIRST)
            .filter(it -> TermIndex.mayHave(rows, key, terms, ListPlace.positionOf(it.member())))
            .limit(most)
            .toList();
    return found.isEmpty()
        ? unranked(positions, ranked, after, most)
        : new PostingRange(found, found.get(found.size() - 1).place());
  }

  private PostingRange unranked(
      TermIndex.PostingPositions positions, List<Posting> ranked, ListPlace after, int most) {
    Set<Posting> skipped = new HashSet<>(ranked);
    List<Posting> found = new ArrayList<>();
    for (long position : positions.sorted()) {
      list.tailAt(position).stream()
          .filter(posting -> !skipped.contains(posting))
          .map(posting -> new Posting(posting.member(), 0))
          .filter(after::precedes)
          .forEach(found::add);
      if (found.size() > most) {
        return PostingRange.firstOf(found, most);
      }
    }
    found.sort(Posting.MOST_MENTIONS_FIRST);
    return new PostingRange(found, ListPlace.before(0, positions.next()));
  }

  /** These postings of the list, as {@link #candidates} gives them. */
  public List<Posting> asCandidates(List<Posting> postings, long[] terms) {
    if (!isIndexed() || TermIndex.find(rows, key, terms, 0).isComplete()) {
      return postings;
    }
    Set<Posting> ranked = new HashSet<>(list.headAndRanked(MAX_RANKED));
    return postings.stream()
        .map(it -> ranked.contains(it) ? it : new Posting(it.member(), 0))
        .toList();
  }

  /** Applies the postings, and writes the list. */
  void update(Shard shard, List<NamePostingDelta> postings, TermIndex.EntryWriter terms) {
    List<Posting> changes = new ArrayList<>(postings.size());
    postings.forEach(posting -> changes.add(new Posting(posting.entity(), posting.mentions())));
    long room = MAX_UNINDEXED - list.size();
    if (!isIndexed()
        && changes.size() > room
        && changes.stream().mapToLong(Posting::member).distinct().limit(room + 1).count() > room) {
      forEachEntity(old -> terms.addWithUnknownTerms(key, old));
      list.mark();
    }
    if (isIndexed()) {
      postings.forEach(posting -> terms.add(key, posting));
    }
    list.update(shard, changes);
  }
}
