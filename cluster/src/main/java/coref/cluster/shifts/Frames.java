package coref.cluster.shifts;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Writes the partitions of a shuffle file. Each is its number, its length as stored and as it was,
 * its bytes, and a CRC-32C of all those: a mention's text passes through here, and what is stored
 * then replaces the log's copy.
 */
final class Frames {
  private static final int HEADER = 3 * Integer.BYTES;

  /** Sending a byte can cost five times as much as compressing it. But hashes do not shrink. */
  private static final double WORTHWHILE = 0.8;

  private static final int PASSED_OVER_AFTER_A_MISS = 15;
  private static final int LEAST_TO_COMPRESS = 4 << 10;
  private static final int LEVEL = 1;

  private final OutputStream file;
  private int passOver;

  Frames(OutputStream file) {
    this.file = file;
  }

  /** Returns how many bytes that took. */
  int write(int partition, List<byte[]> pieces) throws IOException {
    byte[] bytes = pieces.size() == 1 ? pieces.get(0) : Bytes.concat(pieces.toArray(byte[][]::new));
    byte[] stored = compressed(bytes);
    ByteBuffer header =
        ByteBuffer.allocate(HEADER).putInt(partition).putInt(stored.length).putInt(bytes.length);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array());
    checksum.update(stored);
    file.write(header.array());
    file.write(stored);
    file.write(header.clear().putInt((int) checksum.getValue()).array(), 0, Integer.BYTES);
    return HEADER + stored.length + Integer.BYTES;
  }

  private byte[] compressed(byte[] bytes) {
    if (bytes.length < LEAST_TO_COMPRESS || passOver-- > 0) {
      return bytes;
    }
    byte[] compressed = Zstd.compress(bytes, LEVEL);
    passOver = compressed.length < WORTHWHILE * bytes.length ? 0 : PASSED_OVER_AFTER_A_MISS;
    return passOver == 0 ? compressed : bytes;
  }

  /** Hands over each of a block's partitions. */
  static void read(Block block, byte[] frames, Consumer<byte[]> reader) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(frames);
    for (int partition = -1; partition != block.last(); ) {
      int start = in.position();
      require(in.remaining() >= HEADER, block);
      partition = in.getInt();
      int stored = in.getInt();
      int length = in.getInt();
      require(start > 0 || partition == block.first(), block);
      require(stored >= 0 && stored <= in.remaining() - Integer.BYTES, block);
      CRC32C checksum = new CRC32C();
      checksum.update(frames, start, HEADER + stored);
      require(in.position(start + HEADER + stored).getInt() == (int) checksum.getValue(), block);
      byte[] bytes = Arrays.copyOfRange(frames, start + HEADER, start + HEADER + stored);
      reader.accept(stored == length ? bytes : Zstd.decompress(bytes, length));
    }
  }

  private static void require(boolean sound, Block block) throws IOException {
    if (!sound) {
      throw new IOException(block + " is damaged");
    }
  }
}
