package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The ids that follow a mention: its row of {@link InferenceTables#FORMER_IDS}. Whoever changes it
 * sees to {@link InferenceTables#ID_SHARES}.
 *
 * <pre>
 * row    = (former | side)*
 * former = the id (key), the entity that absorbed the mention (key)
 * side   = the id (key), the id again (key), the merge (varint)
 * </pre>
 *
 * @param sides of the former ids and of live ones, also of those that the mention has left
 */
public record IdHistory(List<FormerId> former, List<MergeSide> sides) {
  public IdHistory() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  public static IdHistory of(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.FORMER_IDS, handle);
    return row == null ? new IdHistory() : fromRow(row);
  }

  public static IdHistory fromRow(byte[] row) {
    IdHistory history = new IdHistory();
    for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
      long id = in.key();
      long into = in.key();
      if (into == id) {
        history.sides.add(new MergeSide(id, in.varint()));
      } else {
        history.former.add(new FormerId(id, into));
      }
    }
    return history;
  }

  public byte[] toRow() {
    ByteWriter row = new ByteWriter();
    former.forEach(one -> row.key(one.id()).key(one.into()));
    sides.forEach(side -> row.key(side.id()).key(side.id()).varint(side.merge()));
    return row.toBytes();
  }

  public void store(Shard shard, long handle) {
    if (isEmpty()) {
      shard.delete(InferenceTables.FORMER_IDS, handle);
    } else {
      shard.put(InferenceTables.FORMER_IDS, handle, toRow());
    }
  }

  public boolean isEmpty() {
    return former.isEmpty() && sides.isEmpty();
  }

  /** Adds it unless the mention has that former id. Returns whether it did. */
  public boolean add(FormerId one) {
    return !hadId(one.id()) && former.add(one);
  }

  /** Adds it unless the mention is on that side since an older merge. Returns whether it did. */
  public boolean add(MergeSide side) {
    Predicate<MergeSide> same = it -> it.id() == side.id() && it.isJoined() == side.isJoined();
    sides.removeIf(same.and(it -> it.merge() > side.merge()));
    return sides.stream().noneMatch(same) && sides.add(side);
  }

  public boolean hasSide(long id) {
    return sides.stream().anyMatch(side -> side.id() == id);
  }

  /** The ids of which a mention in this entity has sides, though they do not name it. */
  public long[] leftIds(long entity) {
    return sides.stream()
        .mapToLong(MergeSide::id)
        .filter(id -> id != entity && !hadId(id))
        .distinct()
        .toArray();
  }

  /** Drops the sides of the {@link #leftIds}. Returns whether it had any. */
  public boolean moveTo(long entity) {
    return sides.removeIf(side -> side.id() != entity && !hadId(side.id()));
  }

  /** Drops its sides of an id, unless that is a former one. Returns whether it had any. */
  public boolean endSides(long id) {
    return !hadId(id) && sides.removeIf(side -> side.id() == id);
  }

  public boolean hadId(long id) {
    return former.stream().anyMatch(one -> one.id() == id);
  }
}
