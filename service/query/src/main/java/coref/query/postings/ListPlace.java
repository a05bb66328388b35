package coref.query.postings;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;

/** A place in the order of all lists: the most mentions first, and then by the member's hash. */
public record ListPlace(long mentions, long hash) implements Comparable<ListPlace> {
  /** Before every posting, and after every posting. */
  public static final ListPlace START = new ListPlace(Long.MAX_VALUE, 0);

  public static final ListPlace END = new ListPlace(0, Long.MAX_VALUE);

  /** A member's <i>position</i> is the first so many bits of its hash. */
  public static final int POSITION_BITS = 20;

  public static final long POSITIONS = 1L << POSITION_BITS;

  private static final int OTHER_BITS = Long.SIZE - 1 - POSITION_BITS;

  static long hashOf(long member) {
    return Hashes.of(member, 0) >>> 1;
  }

  public static long positionOf(long member) {
    return hashOf(member) >>> OTHER_BITS;
  }

  /** The last place before a position, which must not be the first. */
  public static ListPlace before(long mentions, long position) {
    return new ListPlace(mentions, (position << OTHER_BITS) - 1);
  }

  /** The first position that may have a posting after this place, with as many mentions. */
  public long nextPosition() {
    return Math.min((hash + 1) >>> OTHER_BITS, POSITIONS - 1);
  }

  public boolean precedes(Posting posting) {
    return compareTo(posting.place()) < 0;
  }

  @Override
  public int compareTo(ListPlace other) {
    return mentions == other.mentions
        ? Long.compare(hash, other.hash)
        : Long.compare(other.mentions, mentions);
  }

  public void writeTo(ByteWriter out) {
    out.varint(mentions).varint(hash);
  }

  public static ListPlace readFrom(ByteReader in) {
    return new ListPlace(in.varint(), in.varint());
  }
}
