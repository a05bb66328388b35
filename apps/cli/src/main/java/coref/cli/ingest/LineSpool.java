package coref.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.client.IngestClient.LineConsumer;
import coref.client.LineKind;
import coref.inference.batch.InputFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the lines that the check has made of files, so that those need not be converted again to be
 * sent. They are in a temporary file without a name, which no kill leaves behind. If that cannot
 * take them all, it keeps none.
 */
final class LineSpool implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private record Extent(LineKind kind, long start, long end) {}

  private final long maxBytes;
  private final Map<InputFile, Extent> extents = new HashMap<>();
  private FileChannel channel;
  private DataOutputStream out;
  private long bytes;
  private long fileStart;
  private boolean isClosed;

  LineSpool(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** One that leaves most of the temporary folder's room to others. */
  static LineSpool create() {
    return new LineSpool(new File(System.getProperty("java.io.tmpdir")).getUsableSpace() / 4);
  }

  /** Adds a line to the file that is being read. */
  void add(byte[] line, long number) {
    bytes += sizeOf(line);
    if (isClosed || bytes > maxBytes) {
      close();
      return;
    }
    try {
      if (channel == null) {
        channel =
            FileChannel.open(
                Files.createTempFile("coref-lines-", ""), READ, WRITE, DELETE_ON_CLOSE);
        out =
            new DataOutputStream(
                new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
      }
      out.writeLong(number);
      out.writeInt(line.length);
      out.write(line);
    } catch (IOException noRoom) {
      close();
    }
  }

  private static long sizeOf(byte[] line) {
    return Long.BYTES + Integer.BYTES + line.length;
  }

  /** Says that the lines since the last call, if there are any, are all of this file. */
  void endFile(InputFile file, LineKind kind) {
    if (isClosed || bytes == fileStart) {
      return;
    }
    try {
      out.flush();
      extents.put(file, new Extent(kind, fileStart, bytes));
      fileStart = bytes;
    } catch (IOException noRoom) {
      close();
    }
  }

  /** Empty unless the file's lines are kept. */
  Optional<LineKind> kindOf(InputFile file) {
    return Optional.ofNullable(extents.get(file)).map(Extent::kind);
  }

  /** Gives the lines of a file that is kept. No line may be added afterwards. */
  void replay(InputFile file, LineConsumer lines) throws IOException, InterruptedException {
    Extent extent = extents.get(file);
    DataInputStream in =
        new DataInputStream(
            new BufferedInputStream(
                Channels.newInputStream(channel.position(extent.start)), BUFFER_BYTES));
    for (long at = extent.start; at < extent.end; ) {
      long number = in.readLong();
      byte[] line = new byte[in.readInt()];
      in.readFully(line);
      lines.accept(line, number);
      at += sizeOf(line);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    extents.clear();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      // Nothing in it is needed any more.
    }
  }
}
