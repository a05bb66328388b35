package coref.store.segment;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;

/**
 * Compresses the blocks of a text table, each alone, with Zstandard and the table's dictionary.
 *
 * <p>Keys are hashes, so a table's first rows are a random sample of it, and they are the
 * dictionary. That needs no training, and costs little room: those rows then compress to nothing.
 */
final class TextCodec {
  static final int DICTIONARY_BYTES = 64 << 10;
  private static final int LEVEL = 3;

  private TextCodec() {}

  /** The dictionary for a sample, as it is stored. */
  static byte[] dictionary(byte[] sample) {
    // The leading zero keeps a sample from looking like a trained dictionary.
    byte[] content = new byte[1 + Math.min(sample.length, DICTIONARY_BYTES)];
    System.arraycopy(sample, 0, content, 1, content.length - 1);
    return Zstd.compress(content, LEVEL);
  }

  static ZstdCompressCtx compressor(byte[] dictionary) {
    return new ZstdCompressCtx().setLevel(LEVEL).loadDict(Zstd.decompress(dictionary));
  }

  static ZstdDictDecompress decompressor(byte[] dictionary) {
    return new ZstdDictDecompress(Zstd.decompress(dictionary));
  }

  static byte[] decompress(byte[] stored, ZstdDictDecompress decompressor) {
    byte[] block = new byte[(int) Zstd.getFrameContentSize(stored)];
    long size = Zstd.decompressFastDict(block, 0, stored, 0, stored.length, decompressor);
    if (size != block.length) {
      throw new CorruptSegmentException(
          "a block of text does not decompress: " + Zstd.getErrorName(size));
    }
    return block;
  }
}
