package coref.store.lsm;

import coref.store.BlobStore;
import coref.store.lsm.ByteRanges.ByteRange;
import coref.store.segment.CorruptSegmentException;
import coref.store.segment.DamagedSegment;
import coref.store.segment.FileBytes;
import coref.store.segment.SegmentBytes;
import coref.store.segment.SegmentBytes.Salt;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * Makes one file of the damaged copies of a segment.
 *
 * <p>What is known to be sound, at first the blob's intact parts, is never replaced, and is laid
 * over each copy. Whatever then passes a check in that copy is sound too. This is repeated until
 * nothing is gained, since one copy's index may lead to another's blocks.
 *
 * <p>A segment from before the {@link Salt} has checks that do not name it. There, a file that
 * shows itself to be another segment's is left out.
 */
final class SegmentCopies implements BlobStore.PartConsumer, AutoCloseable {
  private static final int COPY_BYTES = 64 << 10;

  /** More than most blocks, and less than most lists of tables. */
  private static final int SECTOR_BYTES = 4 << 10;

  private final Segment segment;
  private final Path path;
  private final RandomAccessFile pieced;
  private final ByteRanges sound = new ByteRanges();

  private final List<RandomAccessFile> outputs = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private final Map<String, ReceivedCopy> received = new HashMap<>();

  private record ReceivedCopy(RandomAccessFile out, Copy copy) {}

  /** The caller deletes the new file at this path. */
  SegmentCopies(Segment segment, Path path) throws IOException {
    this.segment = segment;
    this.path = path;
    this.pieced = create(path);
  }

  /** Adds a copy on this node, if there is one. */
  void add(Path file) throws IOException {
    if (!isWhole() && Files.isReadable(file)) {
      FileBytes bytes = new FileBytes(file);
      Copy copy = new Copy(bytes, bytes.length());
      copies.add(copy);
      keepIfIntact(copy);
    }
  }

  private void keepIfIntact(Copy copy) throws IOException {
    if (!isWhole() && copy.checksum() == segment.checksum()) {
      keep(copy, 0, segment.bytes());
    }
  }

  boolean isWhole() {
    return sound.size() == segment.bytes();
  }

  @Override
  public void accept(long offset, byte[] bytes) throws IOException {
    int count = (int) Math.max(0, Math.min(bytes.length, segment.bytes() - offset));
    pieced.seek(offset);
    pieced.write(bytes, 0, count);
    sound.add(offset, offset + count);
  }

  @Override
  public void acceptDamaged(String copy, long offset, byte[] bytes) throws IOException {
    if (!received.containsKey(copy)) {
      Path file = path.resolveSibling(received.size() + "-" + path.getFileName());
      try {
        outputs.add(create(file));
        copies.add(new Copy(new FileBytes(file), 0));
        received.put(
            copy, new ReceivedCopy(outputs.get(outputs.size() - 1), copies.get(copies.size() - 1)));
      } finally {
        Files.deleteIfExists(file);
      }
    }
    ReceivedCopy target = received.get(copy);
    target.out.seek(offset);
    target.out.write(bytes);
    target.copy.end = Math.max(target.copy.end, offset + bytes.length);
  }

  /** The result checks every block again, so it does not rely on what was found here. */
  DamagedSegment pieceTogether() throws IOException {
    for (ReceivedCopy it : received.values()) {
      keepIfIntact(it.copy);
    }
    if (!isWhole()) {
      List<Copy> usable = new ArrayList<>(copies);
      if (segment.salt() == Salt.NONE) {
        usable.removeIf(this::isAnotherSegment);
      }
      // It has zeros where nothing is sound, which may serve better than any copy's noise.
      Copy blank = new Copy(new FileBytes(path), segment.bytes());
      copies.add(blank);
      usable.add(blank);
      keep(mendEachOther(usable), 0, segment.bytes());
    }
    FileBytes file = new FileBytes(path);
    try {
      return new DamagedSegment(file, segment.salt(), segment.firstKey(), segment.lastKey());
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** For a copy that fails the segment's checksum. */
  private boolean isAnotherSegment(Copy copy) {
    SegmentBytes own = copy.ownBytes(segment.bytes());
    if (DamagedSegment.hasListOfTables(own)) {
      ByteRanges found = new ByteRanges();
      DamagedSegment.findAllSoundBytes(own, found::add);
      return found.size() == segment.bytes();
    }
    OptionalLong written = DamagedSegment.lengthByLandmarks(own);
    if (written.isPresent()) {
      return written.getAsLong() != segment.bytes();
    }
    // Of a longer file, a bookie shows one more byte, and so never its own list of tables.
    return DamagedSegment.endsAsListed(copy.ownBytes(copy.end))
        || (copy.end == segment.bytes() + 1 && seemsSoundToItsEnd(own));
  }

  /** As the start of a longer segment does, and not a file whose list of tables was destroyed. */
  private static boolean seemsSoundToItsEnd(SegmentBytes file) {
    ByteRanges found = new ByteRanges();
    DamagedSegment.findSoundBytes(file, found::add);
    long end = file.length();
    return !found.within(Math.max(0, end - SECTOR_BYTES), end).isEmpty()
        && !Arrays.equals(file.copy(end - Long.BYTES, Long.BYTES), new byte[Long.BYTES]);
  }

  /**
   * Returns the copy of which most can be read in the end. They differ only in a segment of version
   * 0.1, where a part of the list of tables may serve although it has no check.
   */
  private Copy mendEachOther(List<Copy> usable) throws IOException {
    // What one copy lays down stays, so those that may be another segment's come last.
    Map<Copy, Long> ranks = new HashMap<>();
    usable.forEach(copy -> ranks.put(copy, rankOf(copy)));
    usable.sort(Comparator.comparing(ranks::get, Comparator.reverseOrder()));
    while (true) {
      long before = sound.size();
      Copy best = null;
      long most = -1;
      for (Copy copy : usable) {
        ByteRanges found = new ByteRanges();
        DamagedSegment.findSoundBytes(copy, found::add);
        for (ByteRange range : found.within(0, segment.bytes())) {
          keep(copy, range.from(), range.end());
        }
        if (found.size() > most) {
          best = copy;
          most = found.size();
        }
      }
      if (sound.size() == before) {
        return best;
      }
    }
  }

  /** Highest if it is identified. Otherwise, how much of it is sound. */
  private static long rankOf(Copy copy) {
    if (DamagedSegment.hasListOfTables(copy)) {
      return Long.MAX_VALUE;
    }
    if (DamagedSegment.lengthByLandmarks(copy).isPresent()) {
      return Long.MAX_VALUE - 1;
    }
    ByteRanges found = new ByteRanges();
    DamagedSegment.findSoundBytes(copy, found::add);
    return found.size();
  }

  private void keep(Copy copy, long from, long end) throws IOException {
    for (ByteRange range : sound.gaps(from, end)) {
      for (long at = range.from(); at < range.end(); at += COPY_BYTES) {
        accept(at, copy.copy(at, (int) Math.min(COPY_BYTES, range.end() - at)));
      }
    }
  }

  private RandomAccessFile create(Path file) throws IOException {
    RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw");
    try {
      out.setLength(segment.bytes());
      return out;
    } catch (IOException e) {
      out.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    copies.forEach(copy -> copy.file.close());
    for (RandomAccessFile file : outputs) {
      file.close();
    }
    pieced.close();
  }

  /** One copy, with the sound bytes laid over it. What it cannot read is zeros. */
  private final class Copy implements SegmentBytes {
    private final FileBytes file;

    /** The length of the file that it was read from, as far as that has been seen. */
    private long end;

    Copy(FileBytes file, long end) {
      this.file = file;
      this.end = end;
    }

    /** Its start, without the sound bytes. */
    SegmentBytes ownBytes(long length) {
      return new SegmentBytes() {
        @Override
        public long length() {
          return length;
        }

        @Override
        public void read(long from, int count, byte[] target) {
          readOwn(from, count, target);
        }
      };
    }

    @Override
    public long length() {
      return segment.bytes();
    }

    @Override
    public int salt() {
      return segment.salt();
    }

    private void readOwn(long from, int count, byte[] target) {
      Arrays.fill(target, 0, count, (byte) 0);
      try {
        file.read(from, count, target);
      } catch (CorruptSegmentException cutShortOrBadSector) {
        // What came before has been read.
      }
    }

    @Override
    public void read(long from, int count, byte[] target) {
      readOwn(from, count, target);
      try {
        for (ByteRange range : sound.within(from, from + count)) {
          long start = range.from();
          pieced.seek(start);
          pieced.readFully(target, (int) (start - from), (int) (range.end() - start));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    int checksum() {
      CRC32C crc = new CRC32C();
      for (long at = 0; at < length(); at += COPY_BYTES) {
        crc.update(copy(at, (int) Math.min(COPY_BYTES, length() - at)));
      }
      return (int) crc.getValue();
    }
  }
}
