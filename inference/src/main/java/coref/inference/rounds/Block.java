package coref.inference.rounds;

import coref.inference.rounds.Postings.Posting;
import coref.inference.rows.Ids;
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
 * <p>Most rows are one small entity, in five bytes. A row is a list of varints: an even one is a
 * {@linkplain Ids#flip flipped} id of rank 0, and an odd one is that plus one, followed by a rank.
 * If that rank is 0, the number is no id, but counts the holders that are not listed.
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
      for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
        long number = in.varint();
        int rank = (number & 1) == 0 ? 0 : in.count();
        long entity = Ids.flip(number & ~1L);
        boolean unlisted = (number & 1) == 1 && rank == 0;
        holders += unlisted ? number >> 1 : 1;
        if (!unlisted && !told.contains(entity)) {
          listed.add(Posting.stored(entity, rank));
        }
      }
    }
    listed.sort(LARGEST_FIRST);
    return new Block(holders, listed);
  }

  byte[] toRow() {
    ByteWriter out = new ByteWriter();
    List<Posting> stored = listed.subList(0, Math.min(CAP, listed.size()));
    for (Posting posting : stored) {
      long number = Ids.flip(posting.entity());
      if (posting.rank() == 0) {
        out.varint(number);
      } else {
        out.varint(number | 1).varint(posting.rank());
      }
    }
    if (holders != stored.size()) {
      out.varint((holders - stored.size()) << 1 | 1).varint(0);
    }
    return out.toBytes();
  }
}
