package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingTables;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The handles on some lists of the {@link coref.query.index.DocumentIndex}, as far as a budget
 * goes. Short lists are read whole, and the long ones share the rest.
 */
final class MentionLists {
  /** In place of a position: each long list is read whole or not at all, the shortest first. */
  static final long UNSLICED = -1;

  private static final long[] NONE = {};

  private final ShardClient shards;
  private final List<Long> keys;
  private final int share;
  private final long[][] handles;
  private final boolean[] whole;
  private long nextPosition = ListPlace.POSITIONS;

  private MentionLists(ShardClient shards, List<Long> keys, int budget) {
    this.shards = shards;
    this.keys = keys;
    this.share = Math.max(2, budget / Math.max(1, keys.size()));
    this.handles = new long[keys.size()][];
    this.whole = new boolean[keys.size()];
  }

  /**
   * Reads about {@code budget} handles. If the lists have more, it reads the <i>slice</i> of the
   * long ones that begins at {@code position}. The short ones belong to the first slice.
   */
  static CompletableFuture<MentionLists> read(
      ShardClient shards, List<Long> keys, int budget, long position) {
    MentionLists lists = new MentionLists(shards, keys, budget);
    return shards
        .queryAll(keys.stream().map(key -> query(key, 0, lists.share)).toList())
        .thenCompose(first -> lists.readLongOnes(first, budget, position))
        .thenApply(done -> lists);
  }

  private static PostingsQuery query(long key, long position, long limit) {
    ListPlace after = position == 0 ? ListPlace.START : ListPlace.before(1, position);
    return new PostingsQuery(PostingTables.DOCUMENTS, key, after, (int) limit);
  }

  private CompletableFuture<?> readLongOnes(
      List<PostingsQuery.Answer> first, int budget, long position) {
    List<Integer> longOnes = new ArrayList<>();
    long room = budget;
    for (int i = 0; i < first.size(); i++) {
      handles[i] = NONE;
      if (first.get(i).size() > share) {
        longOnes.add(i);
      } else if (position <= 0) {
        take(i, first.get(i), ListPlace.POSITIONS);
      }
      room -= first.get(i).size() > share ? 0 : first.get(i).size();
    }
    longOnes.sort(Comparator.comparingLong(i -> first.get(i).size()));
    long total = longOnes.stream().mapToLong(i -> first.get(i).size()).sum();
    List<PostingsQuery> queries = new ArrayList<>();
    long used = 0;
    for (int i : longOnes) {
      long size = first.get(i).size();
      used += size;
      if (position != UNSLICED && total > room) {
        // Half of the room is shared equally, so that no list ends the slice early by chance.
        long limit = (share + Math.max(0, room) * size / total) / 2;
        queries.add(query(keys.get(i), position, Math.max(1, limit)));
      } else if (used <= room) {
        queries.add(query(keys.get(i), 0, size));
      }
    }
    return queries.isEmpty()
        ? completedFuture(null)
        : shards.queryAll(queries).thenAccept(answers -> takeSlice(longOnes, answers, position));
  }

  private void takeSlice(List<Integer> lists, List<PostingsQuery.Answer> answers, long position) {
    for (PostingsQuery.Answer answer : answers) {
      if (!answer.range().reached().equals(ListPlace.END)) {
        List<Posting> postings = answer.range().postings();
        long reached = ListPlace.positionOf(postings.get(postings.size() - 1).member());
        nextPosition = Math.min(nextPosition, Math.max(reached, position + 1));
      }
    }
    IntStream.range(0, answers.size())
        .forEach(i -> take(lists.get(i), answers.get(i), nextPosition));
  }

  private void take(int list, PostingsQuery.Answer answer, long endPosition) {
    handles[list] =
        answer.range().postings().stream()
            .mapToLong(Posting::member)
            .filter(handle -> ListPlace.positionOf(handle) < endPosition)
            .toArray();
    whole[list] = handles[list].length == answer.size() && !answer.marked();
  }

  long[] handles(int list) {
    return handles[list];
  }

  /** How many handles were read. */
  long size() {
    return Arrays.stream(handles).mapToLong(list -> list.length).sum();
  }

  boolean isWhole(int list) {
    return whole[list];
  }

  /** Where the next slice begins, or {@link ListPlace#POSITIONS} after the last. */
  long nextPosition() {
    return nextPosition;
  }
}
