package coref.query;

import coref.dataflow.codec.Hashes;
import coref.query.postings.ListPlace;
import coref.query.results.PageCursor;

/**
 * Where a search goes on, in one epoch. It carries the total, which only the first page counts.
 *
 * @param request a hash of what was asked
 */
public record SearchCursor(long epoch, long request, Rank after, long total, boolean totalIsExact) {
  private static final int PARTS = 6;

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
            + ".";
    return numbers
        + new PageCursor(epoch, request ^ Hashes.of(numbers), after.place.hash()).format();
  }

  /** Reads what {@link #format} wrote. A text with other numbers fits no request. */
  public static SearchCursor parse(String text) {
    if (!text.matches("(\\d{1,4}\\.){2}(\\d{1,18}\\.){2}[01]\\.[\\w-]+")) {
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
        after,
        Long.parseLong(parts[3]),
        parts[4].equals("1"));
  }
}
