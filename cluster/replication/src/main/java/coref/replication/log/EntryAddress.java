package coref.replication.log;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/** Where an entry of the ingest log is stored. */
public record EntryAddress(long stream, long entry) {
  byte[] toBytes() {
    return new ByteWriter().fixed64(stream).varint(entry).toBytes();
  }

  static EntryAddress fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new EntryAddress(in.fixed64(), in.varint());
  }
}
