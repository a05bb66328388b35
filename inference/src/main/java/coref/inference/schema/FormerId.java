package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * An id that was retired while it named a mention. A row of {@link InferenceTables#FORMER_IDS} is a
 * run of these.
 *
 * @param into the entity that absorbed the mention then
 */
public record FormerId(long id, long into) {
  /** Those of a mention. The caller may change the list. */
  public static List<FormerId> of(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.FORMER_IDS, handle);
    return row == null ? new ArrayList<>() : fromRow(row);
  }

  public static List<FormerId> fromRow(byte[] row) {
    List<FormerId> ids = new ArrayList<>();
    for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
      ids.add(new FormerId(in.key(), in.key()));
    }
    return ids;
  }

  public static byte[] toRow(List<FormerId> ids) {
    ByteWriter row = new ByteWriter();
    ids.forEach(former -> row.key(former.id).key(former.into));
    return row.toBytes();
  }

  /** Adds it to the mention's row. The caller sees to {@link InferenceTables#ID_SHARES}. */
  public void addTo(Shard shard, long handle) {
    List<FormerId> ids = of(shard, handle);
    if (ids.stream().noneMatch(former -> former.id == id)) {
      ids.add(this);
      shard.put(InferenceTables.FORMER_IDS, handle, toRow(ids));
    }
  }
}
