package coref.query.results;

import java.util.List;

/**
 * Part of a listing.
 *
 * @param next where it goes on, or null at its end
 */
public record ResultPage<T>(List<T> items, PageCursor next) {
  /** A page ends with the item that reaches this, so that long mentions cannot fill a heap. */
  public static final int BYTES = 4 << 20;
}
