package coref.inference.stages.commonvalues;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A bottom-k sketch of one value's mentions: the few with the lowest hashes, each with its bearer,
 * which is a hash of who seems to have the value. It depends on the set of mentions alone, so a
 * mention that is sent again changes nothing. Its highest hash estimates the number of mentions,
 * and its distinct bearers the number of entities.
 */
final class ValueSketch {
  private static final int SIZE = 16;

  /**
   * A value is shared if its sample has so many bearers. One entity that has its usual bearer on
   * 70% of its mentions, and a new one on each other mention, passes for that once in 4,000 times.
   */
  private static final int MIN_DISTINCT = 12;

  /** A sample that is not full yet needs only so many, if at most one of them comes twice. */
  private static final int MIN_IF_ALL_DISTINCT = SIZE / 2;

  private static final int RANK_BITS = 32;
  private static final int ENTITY_HINT_BITS = 16;
  private static final int ENTRY_BYTES = (RANK_BITS + ENTITY_HINT_BITS) / Byte.SIZE;

  /** How many of a row's first bytes are a sketch, if less than one entry's bytes follow it. */
  static int lengthIn(byte[] row) {
    return Math.min(SIZE, row.length / ENTRY_BYTES) * ENTRY_BYTES;
  }

  /** Ascending. Each is a mention's rank above its bearer. */
  private final LongArrayList entries = new LongArrayList(1);

  /** Both are hashes. */
  void add(long mention, long bearer) {
    add(
        mention >>> (Long.SIZE - RANK_BITS) << ENTITY_HINT_BITS
            | bearer >>> (Long.SIZE - ENTITY_HINT_BITS));
  }

  private void add(long entry) {
    int place = ~Arrays.binarySearch(entries.elements(), 0, entries.size(), entry);
    if (place >= 0 && place < SIZE) {
      entries.add(place, entry);
      entries.size(Math.min(SIZE, entries.size()));
    }
  }

  /** Adds what {@link #toBytes} wrote. */
  void addAll(byte[] bytes) {
    long[] read = new long[bytes.length / ENTRY_BYTES];
    new ByteReader(bytes).fixeds(read, ENTRY_BYTES);
    Arrays.stream(read).forEach(this::add);
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter(entries.size() * ENTRY_BYTES + Long.BYTES);
    entries.forEach(entry -> out.fixed(entry, ENTRY_BYTES));
    return out.toBytes();
  }

  /** About how many mentions were added. */
  double estimatedMentions() {
    return entries.size() < SIZE
        ? entries.size()
        : (SIZE - 1.0) * (1L << RANK_BITS) / ((entries.getLong(SIZE - 1) >>> ENTITY_HINT_BITS) + 1);
  }

  /** Whether there are many mentions, and no few bearers account for them. */
  boolean isShared() {
    return entries.size() >= MIN_IF_ALL_DISTINCT
        && bearers() >= Math.max(MIN_IF_ALL_DISTINCT, Math.min(MIN_DISTINCT, entries.size() - 1));
  }

  /** A lower bar. A value that was found to be shared keeps to it, and so does not come and go. */
  boolean mayBeShared() {
    return bearers() >= MIN_IF_ALL_DISTINCT;
  }

  private long bearers() {
    return entries
        .longStream()
        .map(entry -> entry & ((1 << ENTITY_HINT_BITS) - 1))
        .distinct()
        .count();
  }
}
