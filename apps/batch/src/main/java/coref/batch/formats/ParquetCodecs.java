package coref.batch.formats;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopCodecs;
import org.brotli.dec.BrotliInputStream;

/** The library's codecs, and Brotli, for which it needs a native library that is not kept up. */
final class ParquetCodecs implements CompressionCodecFactory {
  private final CompressionCodecFactory usual =
      HadoopCodecs.newFactory(new PlainParquetConfiguration(), 0);

  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codec) {
    return usual.getCompressor(codec);
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
    return codec == CompressionCodecName.BROTLI ? new Brotli() : usual.getDecompressor(codec);
  }

  @Override
  public void release() {
    usual.release();
  }

  private static final class Brotli implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int size) throws IOException {
      return BytesInput.from(read(page, size));
    }

    @Override
    public void decompress(ByteBuffer in, int compressedSize, ByteBuffer out, int size)
        throws IOException {
      byte[] page = new byte[compressedSize];
      in.get(page);
      out.put(read(BytesInput.from(page), size));
    }

    private static byte[] read(BytesInput page, int size) throws IOException {
      try (InputStream in = new BrotliInputStream(page.toInputStream())) {
        byte[] bytes = in.readNBytes(size);
        if (bytes.length < size || in.read() >= 0) {
          throw new IOException("a page has another size than its header says");
        }
        return bytes;
      }
    }

    @Override
    public void release() {}
  }
}
