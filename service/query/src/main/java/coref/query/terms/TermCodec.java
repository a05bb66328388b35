package coref.query.terms;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.features.AttributeKey;

/**
 * Writes or reads one run of {@linkplain Terms entries}, each with a flag for the caller's use.
 *
 * <p>An entry is shifted left for the flag, and takes seven bytes if it is searchable and six if it
 * is plain. A date takes three, whose two highest bits stand for its key: one of two usual keys,
 * the last that was written out, or one that follows in four bytes.
 */
public final class TermCodec {
  private static final int FILED = Terms.keyOf(AttributeKey.of("filed").hash());
  private static final int BIRTH_DATE = Terms.keyOf(AttributeKey.of("birth_date").hash());

  private static final int DATE_BYTES = 3;
  private static final int SLOT_SHIFT = Terms.KEY_SHIFT + 1;
  private static final int WITHOUT_KEY = (1 << SLOT_SHIFT) - 1;
  private static final int LAST_KEY = 2;
  private static final int NEW_KEY = 3;

  private int lastKey = -1;
  private boolean flag;

  public void write(long entry, boolean flag, ByteWriter out) {
    long flagged = entry << 1 | (flag ? 1 : 0);
    if (!Terms.isDate(entry)) {
      int bits = Terms.isSearchable(entry) ? Terms.SEARCHABLE_BITS : Terms.PLAIN_BITS;
      out.fixed(flagged, (bits + 1) / Byte.SIZE);
      return;
    }
    int key = (int) (entry >>> Terms.KEY_SHIFT);
    long slot = key == FILED ? 0 : key == BIRTH_DATE ? 1 : key == lastKey ? LAST_KEY : NEW_KEY;
    out.fixed(slot << SLOT_SHIFT | (flagged & WITHOUT_KEY), DATE_BYTES);
    if (slot == NEW_KEY) {
      out.fixed32(key);
      lastKey = key;
    }
  }

  public long read(ByteReader in) {
    int low = in.fixed24();
    flag = (low & 1) == 1;
    if (!Terms.isDate(low >>> 1)) {
      long high = Terms.isSearchable(low >>> 1) ? in.fixed32() & 0xFFFF_FFFFL : in.fixed24();
      return (high << 24 | low) >>> 1;
    }
    int slot = low >>> SLOT_SHIFT;
    if (slot == NEW_KEY) {
      lastKey = in.fixed32();
    }
    long key = slot == 0 ? FILED : slot == 1 ? BIRTH_DATE : lastKey;
    return key << Terms.KEY_SHIFT | (low & WITHOUT_KEY) >>> 1;
  }

  /** That of the entry that was read last. */
  public boolean flag() {
    return flag;
  }
}
