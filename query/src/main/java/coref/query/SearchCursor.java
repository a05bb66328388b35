package coref.query;

import coref.dataflow.codec.Hashes;
import coref.query.postings.ListPlace;
import coref.query.results.PageCursor;

/**
 * Where a search goes on, in one epoch. It carries the total, which only the first page counts.
 *
 * @param request a hash of what was asked
 */
public record SearchCursor(
    long epoch, long request, Position position, long total, boolean totalIsExact) {
  private static final int PARTS = 8;

  /** Stands in a cursor's text for no rank. No result has the score 0. */
  private static final Rank NO_RANK = new Rank(0, 0, new ListPlace(0, 0));

  /**
   * Where a page begins.
   *
   * @param after null for the start of the results
   * @param tied how many results after that rank {@link ResultOrder} has sorted already, or 0
   * @param shown how many of those were on earlier pages
   */
  public record Position(Rank after, int tied, int shown) {
    static final Position FIRST = new Position(null, 0, 0);
  }

  /** A place in the order of a search's results. {@code batch} numbers the lists read together. */
  public record Rank(int batch, int score, ListPlace place) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
      if (batch != other.batch) {
        return Integer.compare(batch, other.batch);
      }
      return score == other.score
          ? place.compareTo(other.place)
          : Integer.compare(other.score, score);
    }
  }

  /** What clients see. It is safe in a URL. */
  public String format() {
    Rank after = position.after == null ? NO_RANK : position.after;
    String numbers =
        after.batch
            + "."
            + after.score
            + "."
            + after.place.mentions()
            + "."
            + total
            + "."
            + (totalIsExact ? 1 : 0)
            + "."
            + position.tied
            + "."
            + position.shown
            + ".";
    return numbers
        + new PageCursor(epoch, request ^ Hashes.of(numbers), after.place.hash()).format();
  }

  /** Reads what {@link #format} wrote. A text with other numbers fits no request. */
  public static SearchCursor parse(String text) {
    if (!text.matches("(\\d{1,4}\\.){2}(\\d{1,18}\\.){2}[01]\\.(\\d{1,4}\\.){2}[\\w-]+")) {
      throw PageCursor.refused();
    }
    String[] parts = text.split("\\.", PARTS);
    PageCursor page = PageCursor.parse(parts[PARTS - 1]);
    Rank after =
        new Rank(
            Integer.parseInt(parts[0]),
            Integer.parseInt(parts[1]),
            new ListPlace(Long.parseLong(parts[2]), page.position()));
    return new SearchCursor(
        page.epoch(),
        page.listing() ^ Hashes.of(text.substring(0, text.lastIndexOf('.') + 1)),
        new Position(
            after.equals(NO_RANK) ? null : after,
            Integer.parseInt(parts[5]),
            Integer.parseInt(parts[6])),
        Long.parseLong(parts[3]),
        parts[4].equals("1"));
  }
}
