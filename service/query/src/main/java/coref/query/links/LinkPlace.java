package coref.query.links;

import coref.query.postings.ListPlace;

/**
 * Where a page of links begins.
 *
 * @param window counts the stretches of {@link LinkReader#MAX_OWN_MENTIONS} of the entity
 * @param slice the position in the long lists of those mentions. The two name a {@link LinkPart}
 * @param offset how many links of that part came before
 */
record LinkPlace(long window, long slice, int offset) {
  static final LinkPlace START = new LinkPlace(0, 0, 0);

  private static final int OFFSET_BITS = 24;

  /** The reverse of {@link #position}. */
  static LinkPlace of(long position) {
    long part = position >>> OFFSET_BITS;
    return new LinkPlace(
        part >>> ListPlace.POSITION_BITS,
        part % ListPlace.POSITIONS,
        (int) (position % (1 << OFFSET_BITS)));
  }

  /** For a cursor. */
  long position() {
    return (window * ListPlace.POSITIONS + slice) << OFFSET_BITS | offset;
  }
}
