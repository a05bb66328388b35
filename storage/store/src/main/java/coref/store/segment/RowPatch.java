package coref.store.segment;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A row, delta-encoded against the row that it replaces. A day adds a mention to many entities, and
 * would otherwise write each of them again in full and leave as much garbage.
 *
 * <pre>
 * patch = step+
 * step  = length-before length-after (new-bytes copy)*
 * copy  = 2 * count + 1 shift | 2 * count
 * </pre>
 *
 * A copy begins where the last ended, plus the new bytes between them, plus its shift. Each step
 * applies to the outcome of the one before, so patches are merged by joining them.
 */
public final class RowPatch {
  /** A shorter copy takes as much as its bytes. */
  private static final int MIN_COPY_BYTES = 4;

  /** No better copy is looked for once one is this long. */
  private static final int LONG_COPY_BYTES = 8;

  private static final int MAX_HASH_BITS = 20;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private RowPatch() {}

  /**
   * Greedy: it goes on in step if it can, and otherwise looks the next four bytes up. Only every
   * other position is indexed, so a copy is also extended backwards.
   */
  public static byte[] diff(byte[] before, byte[] after) {
    int bits =
        Math.min(MAX_HASH_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(before.length / 2 | 1));
    int[] places = new int[1 << bits];
    int last = before.length - MIN_COPY_BYTES;
    for (int at = last; at >= 0; at -= 2) {
      places[hash(word(before, at), bits)] = at;
    }
    ByteWriter out =
        new ByteWriter(after.length / 2 + 24).varint(before.length).varint(after.length);
    int done = 0;
    int copiedTo = 0;
    for (int at = 0; at + MIN_COPY_BYTES <= after.length; ) {
      int wanted = word(after, at);
      int inStep = copiedTo + at - done;
      int from = inStep;
      // A copy in step needs no shift, and so pays from three bytes on.
      boolean goesOn = inStep <= last && (word(before, inStep) ^ wanted) << Byte.SIZE == 0;
      int count = goesOn ? common(before, inStep, after, at) : 0;
      for (int way = 0; way < 2 && count < LONG_COPY_BYTES; way++) {
        int other = way == 0 ? copiedTo : places[hash(wanted, bits)];
        boolean matches = other != from && other <= last && word(before, other) == wanted;
        int otherCount = matches ? common(before, other, after, at) : 0;
        if (otherCount > count + 1) {
          from = other;
          count = otherCount;
        }
      }
      if (count == 0) {
        at++;
        continue;
      }
      int shift = from - inStep;
      for (; at > done && from > 0 && before[from - 1] == after[at - 1]; count++) {
        at--;
        from--;
      }
      out.varint(at - done).raw(after, done, at - done);
      if (shift == 0) {
        out.varint(2L * count);
      } else {
        out.varint(2L * count + 1).signed(shift);
      }
      at += count;
      done = at;
      copiedTo = from + count;
    }
    if (done < after.length) {
      out.varint(after.length - done).raw(after, done, after.length - done).varint(0);
    }
    return out.toBytes();
  }

  private static int word(byte[] bytes, int at) {
    return (int) WORD.get(bytes, at);
  }

  private static int hash(int word, int bits) {
    return (word * 0x9E3779B1) >>> (Integer.SIZE - bits);
  }

  private static int common(byte[] one, int from, byte[] other, int at) {
    int count = Arrays.mismatch(one, from, one.length, other, at, other.length);
    return count < 0 ? one.length - from : count;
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

  /** How many steps it has. It may be null. */
  public static int steps(byte[] patch) {
    int steps = 0;
    for (ByteReader in = new ByteReader(patch == null ? new byte[0] : patch);
        in.hasMore();
        steps++) {
      var unusedLengthBefore = in.count();
      for (long left = in.count(); left > 0; ) {
        int fresh = in.count();
        in.seek(in.position() + fresh);
        long copy = in.varint();
        var unusedShift = (copy & 1) == 0 ? 0 : in.signed();
        left -= fresh + (copy >>> 1);
      }
    }
    return steps;
  }

  /** The patch may be null. */
  public static byte[] apply(byte[] row, byte[] patch) {
    if (patch != null) {
      for (ByteReader in = new ByteReader(patch); in.hasMore(); ) {
        row = step(row, in, patch);
      }
    }
    return row;
  }

  private static byte[] step(byte[] before, ByteReader in, byte[] patch) {
    if (before == null || in.count() != before.length) {
      throw new IllegalStateException("a patch does not fit the row beneath it");
    }
    byte[] after = new byte[in.count()];
    for (int at = 0, from = 0; at < after.length; ) {
      int fresh = in.count();
      System.arraycopy(patch, in.position(), after, at, fresh);
      in.seek(in.position() + fresh);
      long copy = in.varint();
      int count = (int) (copy >>> 1);
      from += fresh + ((copy & 1) == 0 ? 0 : (int) in.signed());
      at += fresh;
      if (count > 0) {
        System.arraycopy(before, from, after, at, count);
      }
      from += count;
      at += count;
    }
    return after;
  }
}
