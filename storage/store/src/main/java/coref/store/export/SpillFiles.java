package coref.store.export;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.compression.WireCompression;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/**
 * Records partitioned into files by a key, so that those with the same key can be read together.
 */
public final class SpillFiles {
  private static final int BUFFERED_BYTES = 8 << 20;

  private final IntFunction<Path> files;
  private final ByteWriter[] buffers;
  private final long[] plainBytes;
  private final int bufferBytes;
  private final boolean compressed;

  public SpillFiles(int buckets, IntFunction<Path> files) {
    this(buckets, files, BUFFERED_BYTES, /* compressed= */ false);
  }

  /** Compressed files, for other machines. The more it may buffer, the smaller they are. */
  static SpillFiles forCopying(int buckets, IntFunction<Path> files, long bufferedBytes) {
    return new SpillFiles(buckets, files, bufferedBytes, /* compressed= */ true);
  }

  private SpillFiles(int buckets, IntFunction<Path> files, long bufferedBytes, boolean compressed) {
    this.files = files;
    this.compressed = compressed;
    this.buffers = new ByteWriter[buckets];
    this.plainBytes = new long[buckets];
    this.bufferBytes = (int) Math.min(256 << 10, Math.max(4 << 10, bufferedBytes / buckets));
    Arrays.setAll(buffers, bucket -> new ByteWriter());
  }

  /** Thread-safe. */
  public void add(long hash, Consumer<ByteWriter> record) {
    int bucket = Math.floorMod(hash, buffers.length);
    synchronized (buffers[bucket]) {
      record.accept(buffers[bucket]);
      if (buffers[bucket].size() >= bufferBytes) {
        flush(bucket);
      }
    }
  }

  /** Afterwards every bucket has its file. */
  public void finish() {
    for (int bucket = 0; bucket < buffers.length; bucket++) {
      flush(bucket);
    }
  }

  /** The size of a finished bucket's records, before any compression. */
  long plainBytes(int bucket) {
    return plainBytes[bucket];
  }

  private void flush(int bucket) {
    ByteWriter buffer = buffers[bucket];
    byte[] plain = buffer.toBytes();
    plainBytes[bucket] += plain.length;
    byte[] records =
        (compressed
                ? WireCompression.write(plain, buffer.clear())
                : WireCompression.writePlain(plain, buffer.clear()))
            .toBytes();
    buffer.clear();
    ByteBuffer chunk =
        ByteBuffer.allocate(8 + records.length)
            .putInt(records.length)
            .putInt(crc(records))
            .put(records);
    try {
      Files.write(files.apply(bucket), chunk.array(), CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Calls {@code reader} once for each record of a bucket's file. It has to read all of it. */
  public static void read(Path file, Consumer<ByteReader> reader) throws IOException {
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long left = Files.size(file); left > 0; ) {
        int length = left < 8 ? -1 : in.readInt();
        int checksum = length < 0 ? 0 : in.readInt();
        byte[] records = in.readNBytes(Math.max(0, length));
        if (length == 0 || records.length != length || crc(records) != checksum) {
          throw new InvalidExportException(file + " is damaged; write or copy it again");
        }
        byte[] plain = WireCompression.read(new ByteReader(records));
        for (ByteReader record = new ByteReader(plain); record.hasMore(); ) {
          reader.accept(record);
        }
        left -= 8L + length;
      }
    }
  }

  private static int crc(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
