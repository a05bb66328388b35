package coref.store.segment;

import com.github.luben.zstd.ZstdDictDecompress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A table's dictionary, ready for reading. That takes about 100 KB, and most of a shard's files
 * have borrowed the same few, so a process holds each once.
 */
final class TextDictionary {
  private static final Map<ByteBuffer, TextDictionary> OPEN = new HashMap<>();

  private final byte[] stored;
  private final boolean trained;
  private final ZstdDictDecompress decompressor;
  private int users;

  private TextDictionary(byte[] stored) {
    byte[] unpacked = TextCodec.unpack(stored);
    this.stored = stored;
    this.trained = TextCodec.isTrained(unpacked);
    this.decompressor = new ZstdDictDecompress(unpacked);
  }

  /** Each call needs its own {@link #close}. */
  static TextDictionary open(byte[] stored) {
    synchronized (OPEN) {
      TextDictionary dictionary =
          OPEN.computeIfAbsent(ByteBuffer.wrap(stored), absent -> new TextDictionary(stored));
      dictionary.users++;
      return dictionary;
    }
  }

  byte[] stored() {
    return stored;
  }

  Optional<byte[]> ifTrained() {
    return trained ? Optional.of(stored) : Optional.empty();
  }

  byte[] decompress(byte[] block, int start, int end) {
    return TextCodec.decompress(block, start, end, decompressor);
  }

  void close() {
    synchronized (OPEN) {
      if (--users == 0) {
        OPEN.remove(ByteBuffer.wrap(stored));
        decompressor.close();
      }
    }
  }
}
