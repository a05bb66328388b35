package coref.store.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Compresses bytes that go to another machine, if a sample of them shrinks enough to pay for it.
 * Text does, and hashes do not. See journal/a-faster-load.md.
 */
public final class WireCompression {
  private static final int LEVEL = 1;
  private static final int SAMPLE_BYTES = 4 << 10;

  /** Both ways take about 5 ns a byte, and sending one 16 to 24. See journal/parcels.md. */
  private static final double MAX_SAMPLE_RATIO = 0.8;

  /** Fewer bytes would not pay for the call. */
  private static final int MIN_BYTES = 512;

  /** Making a context costs as much as compressing several KB. */
  private static final Queue<ZstdCompressCtx> IDLE = new ArrayBlockingQueue<>(8);

  private WireCompression() {}

  /** Writes the bytes for {@link #read}, compressed if that pays. */
  public static ByteWriter write(byte[] plain, ByteWriter out) {
    if (plain.length < MIN_BYTES) {
      return writePlain(plain, out);
    }
    boolean sampled = plain.length > 4 * SAMPLE_BYTES;
    int from = (plain.length - SAMPLE_BYTES) / 2;
    byte[] sample = sampled ? Arrays.copyOfRange(plain, from, from + SAMPLE_BYTES) : plain;
    byte[] packed = compress(sample);
    return packed.length <= MAX_SAMPLE_RATIO * sample.length
        ? out.varint(plain.length).bytes(sampled ? compress(plain) : packed)
        : writePlain(plain, out);
  }

  private static byte[] compress(byte[] plain) {
    ZstdCompressCtx zstd = Objects.requireNonNullElseGet(IDLE.poll(), ZstdCompressCtx::new);
    try {
      return zstd.setLevel(LEVEL).compress(plain);
    } finally {
      if (!IDLE.offer(zstd)) {
        zstd.close();
      }
    }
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
