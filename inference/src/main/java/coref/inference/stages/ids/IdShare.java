package coref.inference.stages.ids;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.FormerId;
import coref.inference.schema.InferenceTables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of an id's mentions that one entity has, or a change to it.
 *
 * @param absorbed how many of them had come to the id by a merge
 */
record IdShare(long entity, long mentions, long absorbed) {
  /** Of equal parts, the id belongs to the one that had it before they were merged. */
  static final Comparator<IdShare> STRONGEST_FIRST =
      Comparator.comparingLong(IdShare::mentions).reversed().thenComparingLong(IdShare::absorbed);

  /** One mention of the id, which has these former ids and is in this entity. */
  static IdShare ofMention(long id, List<FormerId> former, long entity) {
    return new IdShare(entity, 1, former.stream().filter(it -> it.into() == id).count());
  }

  IdShare plus(IdShare other) {
    return new IdShare(entity, mentions + other.mentions, absorbed + other.absorbed);
  }

  IdShare times(int factor) {
    return new IdShare(entity, factor * mentions, factor * absorbed);
  }

  /** One for each entity that is left with any, the strongest first. */
  static List<IdShare> sum(List<IdShare> shares) {
    Map<Long, IdShare> sums = new TreeMap<>();
    shares.forEach(share -> sums.merge(share.entity, share, IdShare::plus));
    return sums.values().stream().filter(it -> !it.isEmpty()).sorted(STRONGEST_FIRST).toList();
  }

  boolean isEmpty() {
    return mentions == 0 && absorbed == 0;
  }

  static IdShare read(ByteReader in) {
    return new IdShare(in.signed(), in.signed(), in.signed());
  }

  void writeTo(ByteWriter out) {
    out.signed(entity).signed(mentions).signed(absorbed);
  }

  /** The id's row of {@link InferenceTables#ID_SHARES}. */
  static List<IdShare> load(RowReader home, long id) {
    byte[] row = home.get(InferenceTables.ID_SHARES, id);
    return fromRow(row == null ? new byte[0] : row);
  }

  static List<IdShare> fromRow(byte[] row) {
    List<IdShare> shares = new ArrayList<>();
    for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
      shares.add(new IdShare(in.key(), in.signed(), in.signed()));
    }
    return shares;
  }

  static void store(Shard home, long id, List<IdShare> shares) {
    if (shares.isEmpty()) {
      home.delete(InferenceTables.ID_SHARES, id);
      return;
    }
    ByteWriter row = new ByteWriter();
    shares.forEach(share -> row.key(share.entity).signed(share.mentions).signed(share.absorbed));
    home.put(InferenceTables.ID_SHARES, id, row.toBytes());
  }
}
