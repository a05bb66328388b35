package coref.inference.rounds;

import coref.inference.rounds.Postings.Posting;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A row of the key index: how many entities hold one key, and which, up to a cap. Of a fuller block
 * the largest are listed, since they are the likeliest to be meant.
 *
 * @param listed the largest first. It exceeds the cap only until it is stored
 */
record Block(long holders, List<Posting> listed) {
  static final int CAP = 24;

  private static final Comparator<Posting> LARGEST_FIRST =
      Comparator.comparingInt(Posting::rank).reversed().thenComparingLong(Posting::entity);

  /** The block in the row, which may be null, after the news. */
  static Block of(byte[] row, List<Posting> news) {
    long holders = 0;
    List<Posting> listed = new ArrayList<>(news.size());
    for (Posting posting : news) {
      holders += posting.adds() ? 1 : posting.removes() ? -1 : 0;
      if (!posting.removes()) {
        listed.add(posting);
      }
    }
    if (row != null) {
      LongSet told = new LongOpenHashSet(news.size());
      news.forEach(posting -> told.add(posting.entity()));
      ByteReader in = new ByteReader(row);
      for (holders += in.varint(); in.hasMore(); ) {
        Posting stored = Posting.stored(in.fixed64(), in.count());
        if (!told.contains(stored.entity())) {
          listed.add(stored);
        }
      }
    }
    listed.sort(LARGEST_FIRST);
    return new Block(holders, listed);
  }

  byte[] toRow() {
    ByteWriter out = new ByteWriter().varint(holders);
    for (Posting posting : listed.subList(0, Math.min(CAP, listed.size()))) {
      out.fixed64(posting.entity()).varint(posting.rank());
    }
    return out.toBytes();
  }
}
