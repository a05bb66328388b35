package coref.inference.schema;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;

/**
 * What a mention was in the snapshot before this epoch. It may have come back to the same entity.
 *
 * @param before its assignment then, or null if it is new
 * @param replaced its body then, or null if that has not changed or it is new
 */
public record MentionChange(Assignment before, Mention replaced) {
  public static final MentionChange NEW = new MentionChange(null, null);

  public byte[] toRow() {
    ByteWriter out = new ByteWriter(0);
    if (before != null) {
      out.bytes(before.toRow());
      if (replaced != null) {
        replaced.writeTo(out);
      }
    }
    return out.toBytes();
  }

  /** Whether the row is that of a mention that no snapshot has. */
  public static boolean isNew(byte[] row) {
    return row.length == 0;
  }

  public static MentionChange fromRow(byte[] row) {
    if (isNew(row)) {
      return NEW;
    }
    ByteReader in = new ByteReader(row);
    return new MentionChange(
        Assignment.fromRow(in.bytes()), in.hasMore() ? Mention.readFrom(in) : null);
  }
}
