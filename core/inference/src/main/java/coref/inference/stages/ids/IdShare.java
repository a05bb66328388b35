package coref.inference.stages.ids;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IdHistory;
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
 * @param sides how many of them are on each side of the analysts' merges that the id has survived
 */
record IdShare(long entity, long mentions, long absorbed, SideCounts sides) {
  /**
   * Which part an id belongs to, live or retired: its own side of the analysts' merges, or else the
   * largest. Of equal parts, it is the one that had the id before they were merged.
   */
  static final Comparator<IdShare> STRONGEST_FIRST =
      Comparator.comparing(IdShare::sides, SideCounts.OWN_SIDE_FIRST)
          .thenComparing(Comparator.comparingLong(IdShare::mentions).reversed())
          .thenComparingLong(IdShare::absorbed);

  /** In a row, in place of an entity: a merge and its count follow, of the share before. */
  private static final long SIDE = Long.MAX_VALUE;

  /** One mention of the id, which has this history and is in this entity. */
  static IdShare ofMention(long id, IdHistory history, long entity) {
    long absorbed = history.former().stream().filter(it -> it.into() == id).count();
    return new IdShare(entity, 1, absorbed, SideCounts.ofMention(id, history));
  }

  /** So many mentions without a history. */
  static IdShare of(long entity, long mentions) {
    return new IdShare(entity, mentions, 0, SideCounts.NONE);
  }

  /** Mentions that have sides of an id, and are not counted among its mentions. */
  static IdShare ofSides(long entity, SideCounts sides) {
    return new IdShare(entity, 0, 0, sides);
  }

  /** What the home of a live id keeps of its members, which is all but their number. */
  static IdShare ofLiveId(RowReader home, long id) {
    return load(home, id).stream().filter(it -> it.entity == id).reduce(of(id, 0), IdShare::plus);
  }

  IdShare plus(IdShare other) {
    return new IdShare(
        entity, mentions + other.mentions, absorbed + other.absorbed, sides.plus(other.sides));
  }

  IdShare times(int factor) {
    return new IdShare(entity, factor * mentions, factor * absorbed, sides.times(factor));
  }

  /** One for each entity that is left with any, the strongest first. */
  static List<IdShare> sum(List<IdShare> shares) {
    Map<Long, IdShare> sums = new TreeMap<>();
    shares.forEach(share -> sums.merge(share.entity, share, IdShare::plus));
    return sums.values().stream().filter(it -> !it.isEmpty()).sorted(STRONGEST_FIRST).toList();
  }

  boolean isEmpty() {
    return mentions == 0 && absorbed == 0 && sides.isEmpty();
  }

  static IdShare read(ByteReader in) {
    return new IdShare(in.signed(), in.signed(), in.signed(), SideCounts.read(in));
  }

  void writeTo(ByteWriter out) {
    sides.writeTo(out.signed(entity).signed(mentions).signed(absorbed));
  }

  /** The id's row of {@link InferenceTables#ID_SHARES}. */
  static List<IdShare> load(RowReader home, long id) {
    byte[] row = home.get(InferenceTables.ID_SHARES, id);
    return fromRow(row == null ? new byte[0] : row);
  }

  static List<IdShare> fromRow(byte[] row) {
    List<IdShare> shares = new ArrayList<>();
    for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
      long entity = in.key();
      if (entity == SIDE) {
        IdShare side = new IdShare(SIDE, 0, 0, SideCounts.of(in.varint(), in.signed()));
        shares.add(shares.remove(shares.size() - 1).plus(side));
      } else {
        shares.add(new IdShare(entity, in.signed(), in.signed(), SideCounts.NONE));
      }
    }
    return shares;
  }

  static void store(Shard home, long id, List<IdShare> shares) {
    if (shares.isEmpty()) {
      home.delete(InferenceTables.ID_SHARES, id);
      return;
    }
    ByteWriter row = new ByteWriter();
    for (IdShare share : shares) {
      row.key(share.entity).signed(share.mentions).signed(share.absorbed);
      share.sides.byMerge().forEach((merge, count) -> row.key(SIDE).varint(merge).signed(count));
    }
    home.put(InferenceTables.ID_SHARES, id, row.toBytes());
  }
}
