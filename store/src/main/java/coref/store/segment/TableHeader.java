package coref.store.segment;

import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * Where one table lies in a segment.
 *
 * @param index the offset of the index, which the filter follows
 * @param dictionary empty unless the blocks are compressed
 */
record TableHeader(
    Table table,
    long firstKey,
    long lastKey,
    long start,
    long index,
    int blocks,
    int filterLines,
    byte[] dictionary) {
  static final int INDEX_ENTRY_BYTES = 16;

  long filter() {
    return index + (blocks + 1L) * INDEX_ENTRY_BYTES;
  }

  long bytes() {
    return filter() + 4L * KeyFilter.LINE_WORDS * filterLines + dictionary.length - start;
  }

  void writeTo(ByteWriter out) {
    out.varint(table.id()).string(table.name()).string(table.kind().name());
    out.varint(firstKey).varint(lastKey).varint(start).varint(index);
    out.varint(blocks).varint(filterLines).bytes(dictionary);
  }

  static TableHeader readFrom(ByteReader in) {
    Table table = new Table(in.count(), in.string(), Table.Kind.valueOf(in.string()));
    return new TableHeader(
        table,
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.count(),
        in.count(),
        in.bytes());
  }
}
