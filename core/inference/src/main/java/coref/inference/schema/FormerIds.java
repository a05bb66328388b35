package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids that have named a mention: its row of {@link InferenceTables#FORMER_IDS}. Whoever changes
 * it has to update each id's {@link IdHistory}.
 *
 * <pre>
 * row    = since (varint) | the key 2^63 - 1, since, correctedFrom (varints), period*
 * period = the id (key), since, until (signed), party (varint)
 * </pre>
 *
 * @param since from which epoch on its present id has named it, or 0 for the first epoch
 * @param correctedFrom between the passes of an epoch, the party that the mention named before a
 *     correction. In a snapshot it is {@link FormerId#UNCORRECTED}
 * @param periods those that have ended, the oldest first
 */
public record FormerIds(long since, long correctedFrom, List<FormerId> periods) {
  public static final FormerIds NONE = new FormerIds(0, List.of());

  /** No row before format 10 begins with this key, or is as short as one varint. */
  static final long MARKER = Long.MAX_VALUE;

  private static final int MIN_LONG_FORM_BYTES = 10;

  public FormerIds(long since, List<FormerId> periods) {
    this(since, FormerId.UNCORRECTED, periods);
  }

  public static FormerIds of(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.FORMER_IDS, handle);
    return row == null ? NONE : fromRow(row);
  }

  public static FormerIds fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    if (row.length < MIN_LONG_FORM_BYTES) {
      return new FormerIds(in.varint(), List.of());
    }
    if (in.key() != MARKER) {
      return fromOlderRow(new ByteReader(row));
    }
    FormerIds ids = new FormerIds(in.varint(), in.varint(), new ArrayList<>());
    while (in.hasMore()) {
      ids.periods.add(new FormerId(in.key(), in.signed(), in.signed(), in.varint()));
    }
    return ids;
  }

  /**
   * Formats 7 to 9 list each retired id with the entity that absorbed the mention, and each side of
   * a merge as the id twice and the merge's number, which is 0 for the side that joined.
   */
  private static FormerIds fromOlderRow(ByteReader in) {
    List<FormerId> periods = new ArrayList<>();
    while (in.hasMore()) {
      long id = in.key();
      if (in.key() != id) {
        periods.add(FormerId.undated(id));
        continue;
      }
      long merge = in.varint();
      if (merge > 0) {
        periods.add(FormerId.beforeMerge(id, merge));
      }
    }
    return new FormerIds(0, periods);
  }

  public byte[] toRow() {
    ByteWriter row = new ByteWriter(16);
    if (periods.isEmpty() && since >= 0 && correctedFrom == FormerId.UNCORRECTED) {
      return row.varint(since).toBytes();
    }
    row.key(MARKER).varint(since).varint(correctedFrom);
    periods.forEach(
        it -> row.key(it.id()).signed(it.since()).signed(it.until()).varint(it.party()));
    return row.toBytes();
  }

  public void store(Shard shard, long handle) {
    if (equals(NONE)) {
      shard.delete(InferenceTables.FORMER_IDS, handle);
    } else {
      shard.put(InferenceTables.FORMER_IDS, handle, toRow());
    }
  }

  /** For a salvage: the mention had left this id by that epoch, and the record of when is lost. */
  public FormerIds afterLeaving(long id, long epoch) {
    long until = Math.max(since + 1, epoch);
    return new FormerIds(until, plus(new FormerId(id, since, until)).periods);
  }

  public FormerIds plus(FormerId period) {
    List<FormerId> more = new ArrayList<>(periods);
    more.add(period);
    return new FormerIds(since, correctedFrom, more);
  }
}
