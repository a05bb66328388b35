package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A name in a row of the {@link NameIndex}. At its home it lists its largest entities; in its other
 * places it is a signpost, which lists none.
 *
 * @param rest its words but the {@link Anchor}
 * @param signposts the places in which it has them
 * @param isLong whether its entities are all among its {@link NamesakeList}, of which these are a
 *     copy
 */
record NameEntry(String rest, int[] signposts, List<Namesake> largest, boolean isLong) {
  /** The most entities that an entry lists: the usual page of a search. */
  static final int LISTED = 10;

  private static final int[] NO_PLACES = {};

  static NameEntry signpost(String rest) {
    return new NameEntry(rest, NO_PLACES, List.of(), false);
  }

  boolean isSignpost() {
    return largest.isEmpty();
  }

  void writeTo(ByteWriter out) {
    out.string(rest).varint(signposts.length << 5 | largest.size() << 1 | (isLong ? 1 : 0));
    for (int link : signposts) {
      out.fixed(link, Short.BYTES);
    }
    largest.forEach(namesake -> namesake.writeTo(out));
  }

  static NameEntry readFrom(ByteReader in) {
    String rest = in.string();
    int counts = in.count();
    int[] signposts = new int[counts >>> 5];
    for (int i = 0; i < signposts.length; i++) {
      signposts[i] = in.fixed16();
    }
    int listed = counts >>> 1 & 15;
    List<Namesake> largest = listed == 0 ? List.of() : new ArrayList<>(listed);
    for (int i = 0; i < listed; i++) {
      largest.add(Namesake.readFrom(in));
    }
    return new NameEntry(rest, signposts, largest, (counts & 1) == 1);
  }
}
