package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.query.PostingMerge.Match;
import coref.query.SearchCursor.Position;
import coref.query.index.EntityPreview;
import coref.query.postings.TermFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Cuts one page out of a search's results, in an order that does not depend on the pages' lengths.
 *
 * <p>A <i>tie</i> is all the results with one score. Only an entity's home knows its size, so a tie
 * is read whole and sorted for each page that shows some of it. One that is too long for that stays
 * in the order of the posting lists, which is by the number of matching mentions.
 */
final class ResultOrder {
  static final int MAX_SORTED = 5000;

  private static final Comparator<EntityPreview> LARGEST_FIRST =
      Comparator.comparingLong(EntityPreview::size).reversed().thenComparing(EntityPreview::id);

  /** A range of what the merge has found. */
  private record Tie(int from, int to) {}

  private final PostingMerge merge;
  private final Position start;
  private final int limit;

  /** Those on the page that are short enough. */
  private final List<Tie> sorted = new ArrayList<>();

  ResultOrder(PostingMerge merge, Position start, int limit) {
    this.merge = merge;
    this.start = start;
    this.limit = limit;
  }

  /** How many results the merge has to find before {@link #page}. */
  int wanted() {
    return start.shown() + limit + 1;
  }

  CompletableFuture<List<Match>> page(TermFilter terms) {
    if (end() <= start.shown()) {
      return completedFuture(List.of());
    }
    return readLastTie()
        .thenCompose(
            done -> {
              for (int at = start.shown(); at < end(); at = tieAt(at).to) {
                if (canSort(tieAt(at))) {
                  sorted.add(tieAt(at));
                }
              }
              int needed = sorted.stream().mapToInt(Tie::to).reduce(end(), Math::max);
              List<Match> matches = new ArrayList<>(merge.found().subList(0, needed));
              return merge.describe(matches, terms).thenApply(described -> sortAndCut(matches));
            });
  }

  /** Where the next page begins. Ask after {@link #page}. */
  Position next() {
    for (Tie tie : sorted) {
      if (tie.to > end()) {
        return new Position(
            tie.from == 0 ? start.after() : merge.found().get(tie.from - 1).rank(),
            tie.to - tie.from,
            end() - tie.from);
      }
    }
    return new Position(hasMore() ? merge.found().get(end() - 1).rank() : merge.passed(), 0, 0);
  }

  /** Whether the merge has found results beyond the page. */
  boolean hasMore() {
    return merge.found().size() > end();
  }

  private int end() {
    return Math.min(merge.found().size(), start.shown() + limit);
  }

  private CompletableFuture<Void> readLastTie() {
    Tie last = tieAt(end() - 1);
    return beganEarlier(last) || merge.isKnownToExceed(MAX_SORTED, scoreAt(last.from))
        ? completedFuture(null)
        : merge.find(last.from + MAX_SORTED + 1, scoreAt(last.from));
  }

  private List<Match> sortAndCut(List<Match> matches) {
    for (Tie tie : sorted) {
      matches.subList(tie.from, tie.to).sort(Comparator.comparing(merge::described, LARGEST_FIRST));
    }
    return matches.subList(start.shown(), end());
  }

  private boolean canSort(Tie tie) {
    boolean whole = !beganEarlier(tie) && merge.isPast(scoreAt(tie.from));
    return (tie.from == 0 && start.tied() > 0) || (whole && tie.to - tie.from <= MAX_SORTED);
  }

  private boolean beganEarlier(Tie tie) {
    return start.after() != null && start.after().score() == scoreAt(tie.from);
  }

  private Tie tieAt(int index) {
    int from = index;
    int to = index;
    while (from > 0 && scoreAt(from - 1) == scoreAt(index)) {
      from--;
    }
    while (to < merge.found().size() && scoreAt(to) == scoreAt(index)) {
      to++;
    }
    return new Tie(from, to);
  }

  private int scoreAt(int index) {
    return merge.found().get(index).source().score();
  }
}
