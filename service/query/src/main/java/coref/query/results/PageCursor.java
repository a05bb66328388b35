package coref.query.results;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import java.util.Base64;

/**
 * Where a listing goes on. It is good in one epoch only, so that all pages come from one snapshot.
 *
 * @param listing what is listed: an entity's id, or the conflicts
 * @param position how far the listing has come
 */
public record PageCursor(long epoch, long listing, long position) {
  /** What clients see. It is safe in a URL. */
  public String format() {
    ByteWriter out = new ByteWriter().varint(epoch).fixed64(listing).varint(position);
    out.fixed32((int) Hashes.of(out.toBytes()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /**
   * Reads what {@link #format} wrote.
   *
   * @throws BadInputException if the text is anything else
   */
  public static PageCursor parse(String text) {
    try {
      ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
      PageCursor cursor = new PageCursor(in.varint(), in.fixed64(), in.varint());
      if (cursor.epoch >= 0 && cursor.position >= 0 && cursor.format().equals(text)) {
        return cursor;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw refused();
    }
    throw refused();
  }

  public static BadInputException refused() {
    return new BadInputException(
        "\"cursor\" is not from this listing; pass the \"next\" of the page before, unchanged");
  }
}
