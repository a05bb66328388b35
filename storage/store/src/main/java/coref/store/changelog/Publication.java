package coref.store.changelog;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.OptionalLong;

/**
 * By when the newest snapshot could be read. Its manifest cannot say so, since that is dated before
 * it is stored and published. Times are in milliseconds since 1970.
 *
 * @param publishedAt the time in its manifest
 */
public record Publication(long epoch, long publishedAt, long readableBy) {
  public static final Publication NONE = new Publication(0, 0, 0);

  /** Empty if this is the record of another snapshot. */
  public OptionalLong of(long otherEpoch, long otherPublishedAt) {
    return epoch == otherEpoch && publishedAt == otherPublishedAt
        ? OptionalLong.of(readableBy)
        : OptionalLong.empty();
  }

  public byte[] toBytes() {
    return new ByteWriter().fixed64(epoch).fixed64(publishedAt).fixed64(readableBy).toBytes();
  }

  /** A record that a crash has cut short counts as none. */
  public static Publication fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return bytes.length == 3 * Long.BYTES
        ? new Publication(in.fixed64(), in.fixed64(), in.fixed64())
        : NONE;
  }
}
