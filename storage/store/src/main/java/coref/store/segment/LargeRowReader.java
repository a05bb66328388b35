package coref.store.segment;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ChunkReader;
import coref.store.segment.SegmentBytes.Salt;
import java.util.Iterator;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Streams an uncompressed block that holds one large row, and checks it on the way. */
public final class LargeRowReader implements Iterator<byte[]> {
  /** A row of this size is never patched, since a patch is applied to the whole row in memory. */
  public static final int MIN_BYTES = 1 << 20;

  private static final int CHUNK_BYTES = 64 << 10;

  private final SegmentBytes bytes;
  private final long checksumOffset;
  private final int mask;
  private final CRC32C crc = new CRC32C();
  private long offset;

  /** The block between these offsets, its checksum included. */
  LargeRowReader(SegmentBytes bytes, long start, long end) {
    this.bytes = bytes;
    this.offset = start;
    this.mask = Salt.mask(bytes.salt(), start);
    this.checksumOffset = end - Integer.BYTES;
  }

  /** Null if the block holds a patch. Whatever the parser made of damaged bytes is discarded. */
  <T> T parse(Function<ChunkReader, T> parser) {
    T parsed;
    try {
      ChunkReader block = new ChunkReader(this);
      parsed = RowBlock.startsWithPatch(block) ? null : parser.apply(block);
    } catch (RuntimeException e) {
      requireIntact();
      throw e;
    }
    requireIntact();
    return parsed;
  }

  private void requireIntact() {
    forEachRemaining(chunk -> {});
    int checksum = new ByteReader(bytes.copy(checksumOffset, Integer.BYTES)).fixed32();
    if (checksum != ((int) crc.getValue() ^ mask)) {
      throw new CorruptSegmentException("the block before " + checksumOffset + " fails its check");
    }
  }

  @Override
  public boolean hasNext() {
    return offset < checksumOffset;
  }

  @Override
  public byte[] next() {
    byte[] chunk = bytes.copy(offset, (int) Math.min(CHUNK_BYTES, checksumOffset - offset));
    crc.update(chunk);
    offset += chunk.length;
    return chunk;
  }
}
