package coref.client;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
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
import java.util.stream.LongStream;

/**
 * An external merge sort of lines. Its runs are compressed blocks in one temporary file, which has
 * no name once it is open, so not even a killed process leaves it behind. Thread-safe while lines
 * are added. Lines of one position stay together and in order, if one call has added them all.
 */
final class LineSorter implements Closeable {
  private static final int BLOCK_BYTES = 64 << 10;

  /** What a line takes in memory besides its packed bytes. */
  private static final int LINE_OVERHEAD = 28;

  /**
   * @param position what the lines are sorted by
   * @param file which of the input files has it, at the line with this {@code number}
   */
  record Line(long position, long nameKey, int file, long number, byte[] bytes) {}

  /**
   * Lines as the file has them, which spares the collector two objects for each.
   *
   * @param offsets where each begins, and where the last ends
   */
  private record PackedLines(long[] positions, int[] offsets, byte[] bytes) {
    static PackedLines of(List<Line> lines) {
      long[] positions = new long[lines.size()];
      int[] offsets = new int[lines.size() + 1];
      ByteWriter out =
          new ByteWriter(lines.stream().mapToInt(line -> line.bytes.length + LINE_OVERHEAD).sum());
      for (int i = 0; i < positions.length; i++) {
        Line line = lines.get(i);
        out.fixed64(line.position)
            .varint(line.nameKey ^ line.position)
            .varint(line.file)
            .varint(line.number);
        positions[i] = line.position;
        offsets[i + 1] = out.bytes(line.bytes).size();
      }
      return new PackedLines(positions, offsets, out.toBytes());
    }

    static Line read(ByteReader in) {
      long position = in.fixed64();
      return new Line(position, in.varint() ^ position, (int) in.varint(), in.varint(), in.bytes());
    }

    void copy(int index, ByteWriter out) {
      out.raw(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }

  private record Block(long offset, int storedBytes, int plainBytes) {}

  private final long runBytes;
  private final Path path;
  private final FileChannel spill;
  private final List<List<Block>> runs = new ArrayList<>();
  private List<PackedLines> held = new ArrayList<>();
  private long heldBytes;

  /** It holds about so many bytes of lines in memory, and as many for each run being written. */
  LineSorter(long runBytes) throws IOException {
    this.runBytes = runBytes;
    this.path = Files.createTempFile("coref-base", null);
    this.spill = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** The thread that fills a run writes it, while the others fill the next. */
  void addAll(List<Line> lines) throws IOException {
    PackedLines packed = PackedLines.of(lines);
    List<PackedLines> full;
    synchronized (this) {
      held.add(packed);
      heldBytes += packed.bytes.length + (long) LINE_OVERHEAD * lines.size();
      if (heldBytes < runBytes) {
        return;
      }
      full = takeHeld();
    }
    writeRun(full);
  }

  private synchronized List<PackedLines> takeHeld() {
    List<PackedLines> lines = held;
    held = new ArrayList<>();
    heldBytes = 0;
    return lines;
  }

  private void writeRun(List<PackedLines> batches) throws IOException {
    long[] positions = batches.stream().flatMapToLong(it -> LongStream.of(it.positions)).toArray();
    // Each has the index of a batch above that of one of its lines.
    long[] lines = new long[positions.length];
    for (int batch = 0, next = 0; batch < batches.size(); batch++) {
      for (int line = 0; line < batches.get(batch).positions.length; line++) {
        lines[next++] = (long) batch << Integer.SIZE | line;
      }
    }
    LongArrays.radixSort(positions, lines);
    List<Block> blocks = new ArrayList<>();
    ByteWriter out = new ByteWriter(2 * BLOCK_BYTES);
    for (int i = 0; i < lines.length; i++) {
      batches.get((int) (lines[i] >>> Integer.SIZE)).copy((int) lines[i], out);
      if (out.size() >= BLOCK_BYTES || i == lines.length - 1) {
        blocks.add(write(Zstd.compress(out.toBytes(), 1), out.size()));
        out.clear();
      }
    }
    synchronized (this) {
      runs.add(blocks);
    }
  }

  private synchronized Block write(byte[] compressed, int plainBytes) throws IOException {
    ByteBuffer stored = ByteBuffer.wrap(compressed);
    Block block = new Block(spill.position(), stored.remaining(), plainBytes);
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

  /** All lines in order, once all are added. They can be read any number of times. */
  Cursor sorted() throws IOException {
    writeRun(takeHeld());
    Cursor cursor = new Cursor();
    for (List<Block> blocks : runs) {
      cursor.advance(new Run(blocks));
    }
    return cursor;
  }

  /** Merges the runs. */
  static final class Cursor {
    private final PriorityQueue<Run> merging =
        new PriorityQueue<>(Comparator.comparingLong(run -> run.current.position));
    private long taken;

    boolean hasNext() {
      return !merging.isEmpty();
    }

    /** How many lines it has given. */
    long taken() {
      return taken;
    }

    Line next() throws IOException {
      taken++;
      Run run = merging.remove();
      Line line = run.current;
      advance(run);
      return line;
    }

    private void advance(Run run) throws IOException {
      if (run.advance()) {
        merging.add(run);
      }
    }
  }

  private final class Run {
    final Deque<Block> blocks;
    ByteReader in = new ByteReader(new byte[0]);
    Line current;

    Run(List<Block> blocks) {
      this.blocks = new ArrayDeque<>(blocks);
    }

    boolean advance() throws IOException {
      if (!in.hasMore()) {
        if (blocks.isEmpty()) {
          return false;
        }
        in = new ByteReader(read(blocks.remove()));
      }
      current = PackedLines.read(in);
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
