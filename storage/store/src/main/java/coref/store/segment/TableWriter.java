package coref.store.segment;

import com.github.luben.zstd.ZstdCompressCtx;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.store.segment.SegmentBytes.Salt;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Writes one table of a segment: its blocks, then their index, then the filter. */
final class TableWriter implements AutoCloseable {
  private static final int PLAIN_BLOCK_BYTES = 1024;
  private static final int COMPRESSED_BLOCK_BYTES = 2048;

  /** A full block, and its last key. */
  private record FullBlock(byte[] bytes, long last) {}

  /** Writes what goes before the first block. */
  interface Opener {
    void open(TableHeader opening) throws IOException;
  }

  private final ChecksummedOutput out;
  private final Table table;
  private final boolean compressed;
  private final Optional<byte[]> borrowed;
  private final Opener opener;
  private final LongArrayList keys = new LongArrayList();
  private final ByteWriter index = new ByteWriter();
  private final ByteWriter block = new ByteWriter();

  /** The first blocks of a compressed table wait here until there are enough for a dictionary. */
  private final List<FullBlock> waiting = new ArrayList<>();

  private long waitingBytes;
  private long start;
  private int blocks;
  private byte[] dictionary = new byte[0];
  private ZstdCompressCtx compressor;
  private long last;

  TableWriter(
      ChecksummedOutput out,
      Table table,
      boolean compressed,
      Optional<byte[]> borrowed,
      Opener opener) {
    this.borrowed = borrowed;
    this.out = out;
    this.table = table;
    this.compressed = compressed;
    this.opener = opener;
  }

  void add(long key, byte[] row, boolean patch) throws IOException {
    if (keys.isEmpty()) {
      last = key - 1;
    }
    if (key < 0 || key <= last) {
      throw new IllegalArgumentException(
          "key "
              + key
              + " follows "
              + last
              + " in "
              + table.name()
              + "; expected non-negative keys in ascending order");
    }
    // A large row gets a block of its own, so that reading its neighbours does not copy it.
    int limit =
        compressed && !table.kind().isGrouped() ? COMPRESSED_BLOCK_BYTES : PLAIN_BLOCK_BYTES;
    if (block.size() > 0 && block.size() + row.length > limit) {
      seal();
    }
    RowBlock.append(block, key - last, row, patch);
    keys.add(key);
    last = key;
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Not for a table that is empty. */
  TableHeader finish() throws IOException {
    seal();
    writeWaiting();
    KeyBloomFilter filter = KeyBloomFilter.of(keys, table.kind());
    for (long word : filter.words()) {
      index.fixed64(word);
    }
    byte[] bytes = index.toBytes();
    long indexStart = out.position();
    out.write(bytes);
    int checksum = RowBlock.crc(bytes, 0, bytes.length);
    return new TableHeader(
        table,
        keys.getLong(0),
        last,
        start,
        blocks,
        indexStart,
        bytes.length,
        checksum,
        filter.keysPerLine(),
        dictionary);
  }

  private void seal() throws IOException {
    if (blocks > 0) {
      write(block.array(), block.size(), last);
    } else {
      waiting.add(new FullBlock(block.toBytes(), last));
      waitingBytes += block.size();
      if (!compressed || isLarge()) {
        writeWaiting();
      }
    }
    block.clear();
  }

  private boolean isLarge() {
    return waitingBytes
        >= (borrowed.isPresent() ? TextCodec.MIN_DICTIONARY_TABLE_BYTES : TextCodec.LARGE_BYTES);
  }

  private void writeWaiting() throws IOException {
    if (compressed && compressor == null) {
      dictionary =
          borrowed.isPresent() && isLarge()
              ? borrowed.get()
              : TextCodec.dictionary(waiting.stream().map(FullBlock::bytes).toList(), isLarge());
      compressor = TextCodec.compressor(dictionary);
    }
    if (blocks == 0) {
      opener.open(TableHeader.opening(table, keys.getLong(0), dictionary));
      start = out.position();
    }
    for (FullBlock fullBlock : waiting) {
      write(fullBlock.bytes, fullBlock.bytes.length, fullBlock.last);
    }
    waiting.clear();
    waitingBytes = 0;
  }

  private void write(byte[] rows, int length, long lastKey) throws IOException {
    byte[] stored = compressed ? compressor.compress(Arrays.copyOf(rows, length)) : rows;
    int storedLength = compressed ? stored.length : length;
    int mask = Salt.mask(out.salt(), out.position());
    out.write(stored, storedLength);
    out.next().fixed32(RowBlock.crc(stored, 0, storedLength) ^ mask);
    index.fixed64(lastKey).fixed32(storedLength + Integer.BYTES);
    blocks++;
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.close();
    }
  }
}
