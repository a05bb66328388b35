package coref.inference.batch;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * Reads every member of a gzip file (RFC 1952), or fails. The JDK's reader takes a damaged or late
 * header of a later member for the end of the file.
 */
public final class StrictGzipInputStream extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAGIC_AND_DEFLATE = 0x088b1f;
  private static final int HAS_HEADER_CRC = 2;
  private static final int HAS_EXTRA = 4;
  private static final int HAS_NAME = 8;
  private static final int HAS_COMMENT = 16;

  private final InputStream in;
  private final Inflater inflater = new Inflater(true);
  private final CRC32 crc = new CRC32();
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private boolean ended;

  public StrictGzipInputStream(InputStream in) throws IOException {
    this.in = in;
    beginMember(required());
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int from, int length) throws IOException {
    while (length > 0 && !ended) {
      if (!fill()) {
        throw new EOFException();
      }
      inflater.setInput(buffer, position, limit - position);
      int read;
      try {
        read = inflater.inflate(bytes, from, length);
      } catch (DataFormatException e) {
        throw new ZipException(e.getMessage());
      }
      position = limit - inflater.getRemaining();
      crc.update(bytes, from, read);
      if (inflater.finished()) {
        endMember();
      }
      if (read > 0) {
        return read;
      }
    }
    return length == 0 ? 0 : -1;
  }

  private void beginMember(int first) throws IOException {
    if ((first | littleEndian(2) << 8) != MAGIC_AND_DEFLATE) {
      throw new ZipException("not the header of a gzip member");
    }
    int flags = required();
    discard(6);
    discard((flags & HAS_EXTRA) == 0 ? 0 : littleEndian(2));
    for (int texts = Integer.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; ) {
      texts -= required() == 0 ? 1 : 0;
    }
    discard((flags & HAS_HEADER_CRC) == 0 ? 0 : 2);
    inflater.reset();
    crc.reset();
  }

  /** Zeros may pad the file to its end, as they do on a tape. */
  private void endMember() throws IOException {
    if (littleEndian(4) != (int) crc.getValue()
        || littleEndian(4) != (int) inflater.getBytesWritten()) {
      throw new ZipException("a gzip member's checksum differs");
    }
    int next = nextByte();
    if (next > 0) {
      beginMember(next);
      return;
    }
    while (next == 0) {
      next = nextByte();
    }
    if (next > 0) {
      throw new ZipException("not the header of a gzip member");
    }
    ended = true;
  }

  private int littleEndian(int bytes) throws IOException {
    int value = 0;
    for (int i = 0; i < bytes; i++) {
      value |= required() << (Byte.SIZE * i);
    }
    return value;
  }

  private void discard(int bytes) throws IOException {
    for (int i = 0; i < bytes; i++) {
      required();
    }
  }

  private int required() throws IOException {
    int next = nextByte();
    if (next < 0) {
      throw new EOFException();
    }
    return next;
  }

  private int nextByte() throws IOException {
    return fill() ? buffer[position++] & 0xff : -1;
  }

  private boolean fill() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(0, in.read(buffer));
    }
    return position < limit;
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    in.close();
  }
}
