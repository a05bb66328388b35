package coref.store.segment;

import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * Where one table lies in a segment.
 *
 * @param index the offset of the index, which ends with the filter
 * @param keysPerLine that of the {@link KeyBloomFilter}
 * @param dictionary empty unless the blocks are compressed
 */
record TableHeader(
    Table table,
    long firstKey,
    long lastKey,
    long start,
    int blocks,
    long index,
    int indexBytes,
    int indexChecksum,
    long keysPerLine,
    byte[] dictionary) {

  long bytes() {
    return index - start + indexBytes + dictionary.length;
  }

  boolean beginsLike(TableHeader other) {
    return other.start == start && other.firstKey == firstKey;
  }

  /** As much as is known before the first block is written. */
  static TableHeader opening(Table table, long firstKey, byte[] dictionary) {
    return new TableHeader(table, firstKey, Long.MAX_VALUE, 0, 0, 0, 0, 0, 0, dictionary);
  }

  /** For blocks that lie somewhere between these offsets. */
  TableHeader withoutIndex(long from, long to) {
    return new TableHeader(table, firstKey, lastKey, from, 0, to, 0, 0, 0, dictionary);
  }

  TableHeader withDictionary(byte[] other) {
    return new TableHeader(
        table,
        firstKey,
        lastKey,
        start,
        blocks,
        index,
        indexBytes,
        indexChecksum,
        keysPerLine,
        other);
  }

  void writeTo(ByteWriter out) {
    out.varint(table.id()).string(table.name()).string(table.kind().name());
    out.varint(firstKey).varint(lastKey).varint(start).varint(blocks);
    out.varint(index).varint(indexBytes).fixed32(indexChecksum);
    out.varint(keysPerLine).bytes(dictionary);
  }

  static TableHeader readFrom(ByteReader in, int version) {
    Table table = new Table(in.count(), in.string(), Table.Kind.valueOf(in.string()));
    return new TableHeader(
        table,
        in.varint(),
        in.varint(),
        in.varint(),
        in.count(),
        in.varint(),
        in.count(),
        in.fixed32(),
        version > SegmentReader.OLDEST_VERSION ? in.varint() : KeyBloomFilter.HASHED,
        in.bytes());
  }
}
