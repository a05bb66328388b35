package coref.store.segment;

import coref.dataflow.codec.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/** A buffered stream that knows its position and the checksum of all that it has passed on. */
final class ChecksummedOutput {
  private static final int BUFFER_BYTES = 64 << 10;

  private final OutputStream stream;
  private final ByteWriter buffer = new ByteWriter();
  private final CRC32C crc = new CRC32C();
  private final int salt;
  private long flushed;

  ChecksummedOutput(OutputStream stream, int salt) {
    this.stream = stream;
    this.salt = salt;
  }

  int salt() {
    return salt;
  }

  long position() {
    return flushed + buffer.size();
  }

  /** Where to put the next few bytes. */
  ByteWriter next() throws IOException {
    if (buffer.size() >= BUFFER_BYTES) {
      flush();
    }
    return buffer;
  }

  void write(byte[] bytes) throws IOException {
    write(bytes, bytes.length);
  }

  /** The array's first bytes. */
  void write(byte[] bytes, int length) throws IOException {
    if (length < BUFFER_BYTES) {
      next().raw(bytes, 0, length);
    } else {
      flush();
      pass(bytes, length);
    }
  }

  /** Passes everything on, and returns the checksum. */
  int finish() throws IOException {
    flush();
    return (int) crc.getValue();
  }

  private void flush() throws IOException {
    pass(buffer.array(), buffer.size());
    buffer.clear();
  }

  private void pass(byte[] bytes, int length) throws IOException {
    stream.write(bytes, 0, length);
    crc.update(bytes, 0, length);
    flushed += length;
  }
}
