package coref.inference.entities;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import coref.inference.schema.EntityIds;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Mentions that have changed their entity in this epoch. The row of the entity that holds them now
 * lists where they came from, so that {@link IdInheritance} judges by the last snapshot in every
 * round.
 *
 * @param from their entity in the last snapshot
 * @param handle of a single mention, or else {@link EntityIds#NONE}
 * @param page a page of the collapsed sub-entity that they are in, or else {@link EntityIds#NONE}
 * @param holdsId whether {@code from} is retired, and can be revived from here. At most one of
 *     these records holds an id, and a row has one owner at a time, so no id is given out twice
 */
public record MovedMentions(long from, long handle, long page, long mentions, boolean holdsId) {
  /** The same once these handles are collapsed, and listed on that page. */
  public MovedMentions afterCollapsing(LongSet handles, long onPage) {
    return page == EntityIds.NONE && handles.contains(handle)
        ? new MovedMentions(from, handle, onPage, mentions, holdsId)
        : this;
  }

  void writeTo(ByteWriter out) {
    out.key(from).varint(handle + 1).varint(page + 1).varint(mentions).varint(holdsId ? 1 : 0);
  }

  static MovedMentions readFrom(ChunkReader in) {
    return new MovedMentions(
        in.key(), in.varint() - 1, in.varint() - 1, in.varint(), in.varint() == 1);
  }

  static MovedMentions readFrom(ByteReader in) {
    return new MovedMentions(
        in.key(), in.varint() - 1, in.varint() - 1, in.varint(), in.varint() == 1);
  }
}
