package coref.server.client;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/**
 * An external merge sort of lines. Its runs are compressed blocks in one temporary file, which has
 * no name once it is open, so not even a killed process leaves it behind. Thread-safe while lines
 * are added.
 */
final class LineSorter implements Closeable {
  private static final int BLOCK_BYTES = 64 << 10;

  /** What a line takes in memory besides its bytes. */
  private static final int LINE_OVERHEAD = 72;

  /**
   * @param position what the lines are sorted by
   * @param file which of the input files has it, at the line with this {@code number}
   */
  record Line(long position, long nameKey, int file, long number, byte[] bytes) {
    Line at(long other) {
      return new Line(other, nameKey, file, number, bytes);
    }
  }

  interface LineConsumer {
    void accept(Line line) throws IOException, InterruptedException;
  }

  private record Block(long offset, int storedBytes, int plainBytes) {}

  private final long runBytes;
  private final Path path;
  private final FileChannel spill;
  private final List<Run> runs = new ArrayList<>();
  private final List<Line> held = new ArrayList<>();
  private long heldBytes;

  /** It holds about so many bytes of lines in memory. */
  LineSorter(long runBytes) throws IOException {
    this.runBytes = runBytes;
    this.path = Files.createTempFile("coref-base", null);
    this.spill = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  synchronized void addAll(List<Line> lines) throws IOException {
    for (Line line : lines) {
      held.add(line);
      heldBytes += line.bytes.length + LINE_OVERHEAD;
    }
    if (heldBytes >= runBytes) {
      writeRun();
    }
  }

  private void writeRun() throws IOException {
    held.sort(Comparator.comparingLong(Line::position));
    Run run = new Run();
    ByteWriter out = new ByteWriter(2 * BLOCK_BYTES);
    for (int i = 0; i < held.size(); i++) {
      Line line = held.get(i);
      out.fixed64(line.position).fixed64(line.nameKey).varint(line.file).varint(line.number);
      out.bytes(line.bytes);
      if (out.size() >= BLOCK_BYTES || i == held.size() - 1) {
        run.blocks.add(write(out.toBytes()));
        out.clear();
      }
    }
    runs.add(run);
    held.clear();
    heldBytes = 0;
  }

  private Block write(byte[] plain) throws IOException {
    ByteBuffer stored = ByteBuffer.wrap(Zstd.compress(plain, 1));
    Block block = new Block(spill.position(), stored.remaining(), plain.length);
    try {
      while (stored.hasRemaining()) {
        spill.write(stored);
      }
    } catch (IOException e) {
      throw new IOException(
          "The mentions could not be sorted in %s: %s. Name another folder with COREF_JAVA_OPTS=-Djava.io.tmpdir=DIR. Nothing was stored."
              .formatted(path.getParent(), e.getMessage()),
          e);
    }
    return block;
  }

  /** Gives all lines in order, once. */
  synchronized void drainTo(LineConsumer consumer) throws IOException, InterruptedException {
    writeRun();
    PriorityQueue<Run> merging =
        new PriorityQueue<>(Comparator.comparingLong(run -> run.current.position));
    for (Run run : runs) {
      if (run.advance()) {
        merging.add(run);
      }
    }
    while (!merging.isEmpty()) {
      Run run = merging.remove();
      consumer.accept(run.current);
      if (run.advance()) {
        merging.add(run);
      }
    }
  }

  private final class Run {
    final Deque<Block> blocks = new ArrayDeque<>();
    ByteReader in = new ByteReader(new byte[0]);
    Line current;

    boolean advance() throws IOException {
      if (!in.hasMore()) {
        if (blocks.isEmpty()) {
          return false;
        }
        in = new ByteReader(read(blocks.remove()));
      }
      current = new Line(in.fixed64(), in.fixed64(), (int) in.varint(), in.varint(), in.bytes());
      return true;
    }

    private byte[] read(Block block) throws IOException {
      ByteBuffer stored = ByteBuffer.allocate(block.storedBytes);
      while (stored.hasRemaining()) {
        if (spill.read(stored, block.offset + stored.position()) < 0) {
          throw new EOFException("The temporary file of the sort is cut short");
        }
      }
      return Zstd.decompress(stored.array(), block.plainBytes);
    }
  }

  @Override
  public void close() throws IOException {
    spill.close();
  }
}
