package coref.batch.formats;

import coref.inference.batch.InputFile;
import java.io.FilterInputStream;
import java.io.IOException;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.SeekableInputStream;

/** A file as the Parquet library wants it. It seeks seldom, so each seek opens the file anew. */
record ParquetInput(InputFile file) implements org.apache.parquet.io.InputFile {
  @Override
  public long getLength() {
    return file.size();
  }

  @Override
  public SeekableInputStream newStream() throws IOException {
    ReopeningStream stream = new ReopeningStream(file);
    return new DelegatingSeekableInputStream(stream) {
      @Override
      public long getPos() {
        return stream.position;
      }

      @Override
      public void seek(long position) throws IOException {
        stream.seek(position);
      }
    };
  }

  /** The file could not be read, which says nothing about its content. */
  private static final class ReadFailure extends IOException {
    private static final long serialVersionUID = 1L;

    ReadFailure(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Throws if the library failed because the disk or the store did, and not for damage. */
  static void rethrowReadFailure(Exception failure) throws IOException {
    ReadFailure cause = ExceptionUtils.throwableOfType(failure, ReadFailure.class);
    if (cause != null) {
      throw cause;
    }
  }

  private static <T> T reading(IOSupplier<T> read) throws ReadFailure {
    try {
      return read.get();
    } catch (IOException e) {
      throw new ReadFailure(e);
    }
  }

  private static final class ReopeningStream extends FilterInputStream {
    private final InputFile file;
    private long position;

    ReopeningStream(InputFile file) throws IOException {
      super(reading(() -> file.open(0)));
      this.file = file;
    }

    void seek(long target) throws IOException {
      if (target != position) {
        in.close();
        in = reading(() -> file.open(target));
        position = target;
      }
    }

    @Override
    public int read() throws IOException {
      int next = reading(in::read);
      position += next < 0 ? 0 : 1;
      return next;
    }

    @Override
    public int read(byte[] bytes, int from, int length) throws IOException {
      int read = reading(() -> in.read(bytes, from, length));
      position += Math.max(read, 0);
      return read;
    }

    @Override
    public long skip(long bytes) throws IOException {
      seek(position + bytes);
      return bytes;
    }
  }
}
