package coref.replication.log;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.log.Cut.StreamPosition;

/**
 * Says that a stream's entries up to a position are on three bookies. It applies only to one
 * version of the stream's znode, so it takes effect once at most, whoever records it and however
 * late.
 */
public record PositionUpdate(long stream, int version, StreamPosition position) {
  byte[] toBytes() {
    return new ByteWriter()
        .fixed64(stream)
        .varint(version)
        .varint(position.entries())
        .varint(position.mentions())
        .toBytes();
  }

  static PositionUpdate fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new PositionUpdate(
        in.fixed64(), in.count(), new StreamPosition(in.varint(), in.varint()));
  }
}
