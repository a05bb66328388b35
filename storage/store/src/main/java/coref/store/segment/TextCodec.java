package coref.store.segment;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Compresses the blocks of a text table, each alone, with Zstandard and the table's dictionary.
 *
 * <p>Keys are hashes, so a table's first rows are a random sample of it. A large table trains its
 * dictionary on them. In a small one, where training would take longer than all the rest, they are
 * the dictionary: that costs little space, since those rows then compress to nothing. Training
 * takes as long as compressing 10 MB, so a table borrows an earlier one's dictionary if it can.
 */
final class TextCodec {
  /** A table is large from this many bytes on. */
  static final int LARGE_BYTES = 1 << 20;

  /** From this size on, a trained dictionary saves what it takes, and readers can share it. */
  static final int MIN_DICTIONARY_TABLE_BYTES = 256 << 10;

  private static final int SAMPLE_BYTES = 1 << 20;
  private static final int DICTIONARY_BYTES = 64 << 10;
  private static final int MIN_TRAINING_BLOCKS = 100;
  private static final int LEVEL = 3;

  /** Making a context takes twice as long as decompressing a block. */
  private static final Queue<ZstdDecompressCtx> IDLE = new ConcurrentLinkedQueue<>();

  private TextCodec() {}

  /** The dictionary for a table that begins with these blocks, as it is stored. */
  static byte[] dictionary(List<byte[]> blocks, boolean large) {
    byte[] trained = large ? train(blocks) : null;
    if (trained != null) {
      return Zstd.compress(trained, LEVEL);
    }
    // The leading zero keeps the rows from looking like a trained dictionary.
    ByteWriter content = new ByteWriter().varint(0);
    blocks.forEach(
        block -> content.raw(block, 0, Math.min(block.length, DICTIONARY_BYTES - content.size())));
    return Zstd.compress(content.toBytes(), LEVEL);
  }

  /** Null if the blocks teach nothing. */
  private static byte[] train(List<byte[]> blocks) {
    List<byte[]> sample = new ArrayList<>();
    int room = SAMPLE_BYTES;
    for (byte[] block : blocks) {
      if (block.length <= Math.min(room, DICTIONARY_BYTES)) {
        sample.add(block);
        room -= block.length;
      }
    }
    if (sample.size() < MIN_TRAINING_BLOCKS) {
      return null;
    }
    byte[] dictionary = new byte[DICTIONARY_BYTES];
    long size = Zstd.trainFromBuffer(sample.toArray(byte[][]::new), dictionary);
    return Zstd.isError(size) ? null : Arrays.copyOf(dictionary, (int) size);
  }

  static ZstdCompressCtx compressor(byte[] dictionary) {
    return new ZstdCompressCtx().setLevel(LEVEL).setDictID(false).loadDict(unpack(dictionary));
  }

  /** A dictionary as Zstandard takes it, from how it is stored. */
  static byte[] unpack(byte[] stored) {
    return stored.length == 0 ? stored : Zstd.decompress(stored);
  }

  static boolean isTrained(byte[] unpacked) {
    return unpacked.length > 0 && unpacked[0] != 0;
  }

  static byte[] decompress(byte[] stored, int start, int end, ZstdDictDecompress dictionary) {
    ZstdDecompressCtx idle = IDLE.poll();
    ZstdDecompressCtx context = idle == null ? new ZstdDecompressCtx() : idle;
    try {
      long size = Zstd.getFrameContentSize(stored, start, end - start);
      if (size < 0) {
        throw new CorruptSegmentException("a block of text is not compressed");
      }
      byte[] plain = new byte[(int) size];
      context
          .loadDict(dictionary)
          .decompressByteArray(plain, 0, plain.length, stored, start, end - start);
      return plain;
    } catch (ZstdException e) {
      throw new CorruptSegmentException("a block does not fit its table's dictionary");
    } finally {
      IDLE.add(context);
    }
  }
}
