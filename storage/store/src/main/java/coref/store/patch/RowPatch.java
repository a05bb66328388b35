package coref.store.patch;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;

/**
 * A row, delta-encoded against the row that it replaces. A day adds a mention to many entities, and
 * would otherwise write each of them again in full and leave as much garbage.
 *
 * <pre>
 * patch = step+
 * step  = 0 lowest-byte-of-the-old-length growth edit*
 * edit  = code fresh? shift? count? new-bytes
 * </pre>
 *
 * An edit adds some new bytes and then copies from the old row. The copy begins where the last
 * ended, plus the new bytes, plus its shift. The usual edits need only their code, as in VCDIFF.
 * Each step applies to the outcome of the one before, so patches are merged by joining them. See
 * docs/storage-format.md.
 */
public final class RowPatch {
  /** A step from before format 10 begins with the length of a row that is not empty. */
  static final int MARK = 0;

  // An edit's code is its kind times this, plus its count or one of the two marks below.
  static final int COPY_CODES = 28;
  static final int REST = 0;
  static final int LONG_COPY = COPY_CODES - 1;

  // The first kinds imply their numbers of new bytes, and their shifts.
  static final int[] EDIT_FRESH = {0, 1, 2, 2, 4};
  static final int[] EDIT_SHIFTS = {0, 0, 0, -1, -4};

  static final int REPLACEMENT = 5;
  static final int INSERTION = 6;

  /** Both numbers share one byte. */
  static final int NEAR = 7;

  static final int NEAR_BITS = 4;
  static final int SHIFTED = 8;

  /**
   * A row, and how many steps of patches have gone into it.
   *
   * @param row it must not be changed
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Patched(byte[] row, int steps) {}

  private RowPatch() {}

  public static byte[] diff(byte[] before, byte[] after) {
    return new PatchWriter(before, after).write();
  }

  /** One patch that does what both do. The newer may be null. */
  public static byte[] compose(byte[] older, byte[] newer) {
    if (newer == null) {
      return older;
    }
    byte[] both = Arrays.copyOf(older, older.length + newer.length);
    System.arraycopy(newer, 0, both, older.length, newer.length);
    return both;
  }

  /** The patch may be null. */
  public static byte[] apply(byte[] row, byte[] patch) {
    return patch == null ? row : applyAndCount(row, patch).row;
  }

  public static Patched applyAndCount(byte[] row, byte[] patch) {
    int steps = 0;
    if (patch != null) {
      for (ByteReader in = new ByteReader(patch); in.hasMore(); steps++) {
        int first = in.count();
        row = first == MARK ? step(row, in, patch) : olderStep(row, first, in, patch);
      }
    }
    return new Patched(row, steps);
  }

  private static byte[] step(byte[] before, ByteReader in, byte[] patch) {
    requireFit(before != null && in.fixed8() == (before.length & 0xFF));
    byte[] after = new byte[before.length + (int) in.signed()];
    for (int at = 0, from = 0; at < after.length; ) {
      int code = in.fixed8();
      int kind = code / COPY_CODES;
      int fresh;
      int shift;
      if (kind < REPLACEMENT) {
        fresh = EDIT_FRESH[kind];
        shift = EDIT_SHIFTS[kind];
      } else if (kind == NEAR) {
        int both = (byte) in.fixed8();
        fresh = both & ((1 << NEAR_BITS) - 1);
        shift = both >> NEAR_BITS;
      } else {
        fresh = in.count();
        shift = kind == SHIFTED ? (int) in.signed() : kind == INSERTION ? -fresh : 0;
      }
      int count = code - kind * COPY_CODES;
      if (count == LONG_COPY) {
        count += in.count();
      } else if (count == REST) {
        count = after.length - at - fresh;
      }
      copy(patch, in.position(), after, at, fresh);
      in.seek(in.position() + fresh);
      at += fresh;
      from += fresh + shift;
      copy(before, from, after, at, count);
      at += count;
      from += count;
    }
    return after;
  }

  /** It may write past the range, where the next copy follows. */
  private static void copy(byte[] source, int from, byte[] target, int at, int count) {
    if (count <= 2 * Long.BYTES
        && from + 2 * Long.BYTES <= source.length
        && at + 2 * Long.BYTES <= target.length) {
      ByteWriter.LONG.set(target, at, (long) ByteWriter.LONG.get(source, from));
      ByteWriter.LONG.set(
          target, at + Long.BYTES, (long) ByteWriter.LONG.get(source, from + Long.BYTES));
    } else if (count > 0) {
      System.arraycopy(source, from, target, at, count);
    }
  }

  /** Its edits are a length, the new bytes, and {@code 2 * count + 1, shift | 2 * count}. */
  private static byte[] olderStep(byte[] before, int length, ByteReader in, byte[] patch) {
    requireFit(before != null && length == before.length);
    byte[] after = new byte[in.count()];
    for (int at = 0, from = 0; at < after.length; ) {
      int fresh = in.count();
      copy(patch, in.position(), after, at, fresh);
      in.seek(in.position() + fresh);
      long copy = in.varint();
      int count = (int) (copy >>> 1);
      from += fresh + ((copy & 1) == 0 ? 0 : (int) in.signed());
      at += fresh;
      copy(before, from, after, at, count);
      from += count;
      at += count;
    }
    return after;
  }

  private static void requireFit(boolean fits) {
    if (!fits) {
      throw new IllegalStateException("a patch does not fit the row beneath it");
    }
  }
}
