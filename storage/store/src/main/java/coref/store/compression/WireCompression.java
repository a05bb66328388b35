package coref.store.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;

/**
 * Compresses bytes that go to another machine, if a sample of them shrinks enough to pay for it.
 * Text does, and hashes do not. See journal/a-faster-load.md.
 */
public final class WireCompression {
  private static final int LEVEL = 1;
  private static final int SAMPLE_BYTES = 4 << 10;
  private static final double MAX_SAMPLE_RATIO = 0.85;

  private WireCompression() {}

  /** Writes the bytes for {@link #read}, compressed if that pays. */
  public static ByteWriter write(byte[] plain, ByteWriter out) {
    if (plain.length >= SAMPLE_BYTES) {
      int from = (plain.length - SAMPLE_BYTES) / 2;
      byte[] sample = Arrays.copyOfRange(plain, from, from + SAMPLE_BYTES);
      try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL)) {
        if (zstd.compress(sample).length <= MAX_SAMPLE_RATIO * SAMPLE_BYTES) {
          return out.varint(plain.length).bytes(zstd.compress(plain));
        }
      }
    }
    return writePlain(plain, out);
  }

  /** Writes the bytes for {@link #read}, as they are. */
  public static ByteWriter writePlain(byte[] plain, ByteWriter out) {
    return out.varint(0).bytes(plain);
  }

  /** Returns the bytes that were written. */
  public static byte[] read(ByteReader in) {
    int plainBytes = in.count();
    return plainBytes == 0 ? in.bytes() : Zstd.decompress(in.bytes(), plainBytes);
  }
}
