package coref.inference.schema;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * A mention's entity, and the page that lists it, or {@link EntityIds#NONE} if the entity itself
 * does.
 */
public record Assignment(long entity, long page) {
  public byte[] toRow() {
    ByteWriter out = new ByteWriter(24).varint(EntityIds.reverseBits(entity));
    return (page == EntityIds.NONE ? out : out.fixed64(page)).toBytes();
  }

  /** {@link EntityIds#NONE} for no assignment. */
  public static long entityOf(Assignment assignment) {
    return assignment == null ? EntityIds.NONE : assignment.entity;
  }

  /** Null for no row. */
  public static Assignment fromRow(byte[] row) {
    if (row == null) {
      return null;
    }
    ByteReader in = new ByteReader(row);
    return new Assignment(
        EntityIds.reverseBits(in.varint()), in.hasMore() ? in.fixed64() : EntityIds.NONE);
  }
}
