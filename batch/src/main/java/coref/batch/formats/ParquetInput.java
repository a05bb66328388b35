package coref.batch.formats;

import coref.inference.batch.InputFile;
import java.io.FilterInputStream;
import java.io.IOException;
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

  private static final class ReopeningStream extends FilterInputStream {
    private final InputFile file;
    private long position;

    ReopeningStream(InputFile file) throws IOException {
      super(file.open(0));
      this.file = file;
    }

    void seek(long target) throws IOException {
      if (target != position) {
        in.close();
        in = file.open(target);
        position = target;
      }
    }

    @Override
    public int read() throws IOException {
      int next = in.read();
      position += next < 0 ? 0 : 1;
      return next;
    }

    @Override
    public int read(byte[] bytes, int from, int length) throws IOException {
      int read = in.read(bytes, from, length);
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
