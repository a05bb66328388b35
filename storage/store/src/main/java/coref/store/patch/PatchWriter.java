package coref.store.patch;

import static coref.store.patch.RowPatch.COPY_CODES;
import static coref.store.patch.RowPatch.EDIT_FRESH;
import static coref.store.patch.RowPatch.EDIT_SHIFTS;
import static coref.store.patch.RowPatch.INSERTION;
import static coref.store.patch.RowPatch.LONG_COPY;
import static coref.store.patch.RowPatch.NEAR;
import static coref.store.patch.RowPatch.NEAR_BITS;
import static coref.store.patch.RowPatch.REPLACEMENT;
import static coref.store.patch.RowPatch.REST;
import static coref.store.patch.RowPatch.SHIFTED;

import coref.dataflow.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Finds the edits between two rows, and writes them as one step of a {@link RowPatch}.
 *
 * <p>It is greedy. After a difference it tries to go on in step, or where the last copy ended, and
 * otherwise looks the next four bytes up. Only every other position is indexed, so a copy is also
 * extended backwards. The index is built only once the cheap tries have failed a few times.
 */
final class PatchWriter {
  /** No better copy is looked for once one is this long. */
  private static final int GOOD_COPY_BYTES = 8;

  /** So many bytes may differ before the first look-up. */
  private static final int UNINDEXED_BYTES = 3;

  private static final int MAX_HASH_BITS = 20;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] before;
  private final byte[] after;
  private final ByteWriter out;
  private int[] places;
  private int hashShift;

  /** How much of the new row has been written. */
  private int done;

  /** Where in the old row the last copy ended. */
  private int copiedTo;

  PatchWriter(byte[] before, byte[] after) {
    this.before = before;
    this.after = after;
    out = new ByteWriter(after.length / 2 + 24);
  }

  byte[] write() {
    out.varint(RowPatch.MARK).fixed(before.length, 1).signed(after.length - before.length);
    int last = before.length - Integer.BYTES;
    for (int at = 0; at + Integer.BYTES <= after.length; ) {
      int wanted = word(after, at);
      int from = copiedTo + at - done;
      // A copy in step takes only its code, and so pays from two bytes on.
      int count =
          from <= last && (word(before, from) ^ wanted) << Short.SIZE == 0 ? common(from, at) : 0;
      if (count < GOOD_COPY_BYTES) {
        if (at > done && copiedTo <= last && word(before, copiedTo) == wanted) {
          int inserted = common(copiedTo, at);
          from = inserted > count ? copiedTo : from;
          count = Math.max(count, inserted);
        }
        if (count < GOOD_COPY_BYTES
            && last >= 0
            && (places != null || at - done >= UNINDEXED_BYTES)) {
          int other = placeOf(wanted);
          int found = word(before, other) == wanted ? common(other, at) : 0;
          if (found > count + 2) {
            from = other;
            count = found;
          }
        }
      }
      if (count == 0) {
        at++;
        continue;
      }
      for (; at > done && from > 0 && before[from - 1] == after[at - 1]; count++) {
        at--;
        from--;
      }
      edit(at - done, from - (copiedTo + at - done), count);
      at += count;
      done = at;
      copiedTo = from + count;
    }
    if (done < after.length) {
      edit(after.length - done, 0, 0);
    }
    return out.toBytes();
  }

  private void edit(int fresh, int shift, int count) {
    int copyCode = done + fresh + count == after.length ? REST : Math.min(count, LONG_COPY);
    int kind = kindOf(fresh, shift);
    out.fixed(kind * COPY_CODES + copyCode, 1);
    if (kind == NEAR) {
      out.fixed(shift << NEAR_BITS | fresh, 1);
    } else if (kind >= EDIT_FRESH.length) {
      out.varint(fresh);
    }
    if (kind == SHIFTED) {
      out.signed(shift);
    }
    if (copyCode == LONG_COPY) {
      out.varint(count - LONG_COPY);
    }
    out.raw(after, done, fresh);
  }

  private static int kindOf(int fresh, int shift) {
    for (int kind = 0; kind < EDIT_FRESH.length; kind++) {
      if (fresh == EDIT_FRESH[kind] && shift == EDIT_SHIFTS[kind]) {
        return kind;
      }
    }
    if (shift == 0 || shift == -fresh) {
      return shift == 0 ? REPLACEMENT : INSERTION;
    }
    return fresh >> NEAR_BITS == 0 && (byte) (shift << NEAR_BITS) >> NEAR_BITS == shift
        ? NEAR
        : SHIFTED;
  }

  private int placeOf(int word) {
    if (places == null) {
      index();
    }
    return places[hash(word)];
  }

  private void index() {
    hashShift =
        Math.max(Integer.SIZE - MAX_HASH_BITS, Integer.numberOfLeadingZeros(before.length / 2 | 1));
    int[] table = new int[1 << (Integer.SIZE - hashShift)];
    for (int at = before.length - Integer.BYTES; at >= 0; at -= 2) {
      table[hash(word(before, at))] = at;
    }
    places = table;
  }

  private int hash(int word) {
    return (word * 0x9E3779B1) >>> hashShift;
  }

  private static int word(byte[] bytes, int at) {
    return (int) INT.get(bytes, at);
  }

  /** Most are short, and for those {@code Arrays.mismatch} is slower. */
  private int common(int from, int at) {
    int most = Math.min(before.length - from, after.length - at);
    int count = 0;
    for (; count + Long.BYTES <= most; count += Long.BYTES) {
      long difference =
          (long) ByteWriter.LONG.get(before, from + count)
              ^ (long) ByteWriter.LONG.get(after, at + count);
      if (difference != 0) {
        return count + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      }
    }
    while (count < most && before[from + count] == after[at + count]) {
      count++;
    }
    return count;
  }
}
