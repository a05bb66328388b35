package coref.store.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.common.DurableFiles;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stream of the local log. It is written by one thread of one process, and never again.
 *
 * <p>A crash may tear the last group of entries, which was not acknowledged. Damage before that is
 * lost data and must not pass for a torn end. So a group is acknowledged only once the {@link
 * SyncedEnd} covers it, and each entry says how much of the file was synced when it was written. A
 * damaged entry keeps its number, and those after it can still be read.
 */
final class LogFile {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final int HEADER_BYTES = 24;
  private static final int CHECKED_BYTES = 20;

  private record Header(long synced, int length, int mentions, int checksum) {
    ByteBuffer toBytes(long offset) {
      ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      bytes.putLong(synced).putInt(length).putInt(mentions).putInt(checksum);
      return bytes.putInt(crc(bytes.array(), 0, CHECKED_BYTES) ^ (int) offset).flip();
    }

    /** The header at this place in the array and this offset in the file, or null. */
    static Header parse(byte[] bytes, int at, long offset) {
      ByteBuffer in = ByteBuffer.wrap(bytes, at, HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      Header header = new Header(in.getLong(), in.getInt(), in.getInt(), in.getInt());
      boolean intact = in.getInt() == (crc(bytes, at, CHECKED_BYTES) ^ (int) offset);
      return intact && header.length >= 0 && header.synced <= offset ? header : null;
    }
  }

  private final Path path;

  /** Where each durable entry starts, and where the last one ends. */
  private final LongArrayList offsets = LongArrayList.of(0);

  /** The numbers of the entries that were synced, and cannot be read. */
  private final NavigableSet<Long> damaged = new ConcurrentSkipListSet<>();

  private long mentions;

  /** The file's version when it was last searched for entries that were damaged. */
  private volatile String searched = "";

  private LogFile(Path path) {
    this.path = path;
  }

  /** The numbers N of the files N.extension, also of those of which only the end is left. */
  static long[] numbers(Path folder, String extension) throws IOException {
    return LongStream.concat(
            Arrays.stream(DurableFiles.numbers(folder, extension)),
            Arrays.stream(SyncedEnd.numbers(folder, extension)))
        .sorted()
        .distinct()
        .toArray();
  }

  static LogFile create(Path path) throws IOException {
    Files.createFile(path);
    DurableFiles.sync(path.getParent());
    SyncedEnd.create(path);
    return new LogFile(path);
  }

  static LogFile recover(Path path) throws IOException {
    if (Files.notExists(path)) {
      Files.createFile(path);
    }
    return scan(path);
  }

  private static LogFile scan(Path path) throws IOException {
    DurableFiles.sync(path);
    Optional<SyncedEnd> recorded = SyncedEnd.read(path);
    LogFile file = new LogFile(path);
    file.countIntactEntries(Long.MAX_VALUE);
    NavigableMap<Long, Header> rest = file.headersFrom(file.bytes());
    long synced =
        recorded
            .map(SyncedEnd::bytes)
            .orElse(rest.values().stream().mapToLong(Header::synced).max().orElse(0));
    if (file.bytes() < synced) {
      file.countPastDamage(rest, synced, recorded);
      LOG.error("{} is damaged: {} of its entries cannot be read", path, file.damaged.size());
    }
    return file;
  }

  private void countIntactEntries(long end) throws IOException {
    try (InputStream in = openAt(bytes())) {
      for (LogEntry batch; bytes() < end && (batch = readEntry(in, bytes())) != null; ) {
        count(List.of(batch));
      }
    }
  }

  private NavigableMap<Long, Header> headersFrom(long offset) throws IOException {
    NavigableMap<Long, Header> headers = new TreeMap<>();
    try (InputStream in = openAt(offset)) {
      byte[] rest = in.readAllBytes();
      for (int at = 0; at + HEADER_BYTES <= rest.length; at++) {
        Header header = Header.parse(rest, at, offset + at);
        if (header != null) {
          headers.put(offset + at, header);
        }
      }
    }
    return headers;
  }

  /**
   * A stretch without headers may have held any number of entries. All that are missing are counted
   * in the first such stretch, so that no entry gets too low a number, and passes for published.
   */
  private void countPastDamage(
      NavigableMap<Long, Header> headers, long synced, Optional<SyncedEnd> recorded)
      throws IOException {
    int firstGap = -1;
    for (; bytes() < synced; countIntactEntries(synced)) {
      Header header = headers.get(bytes());
      damaged.add(position().entries());
      if (header != null) {
        offsets.add(bytes() + HEADER_BYTES + header.length);
        mentions += header.mentions;
      } else if (recorded.isPresent()) {
        firstGap = firstGap < 0 ? offsets.size() - 1 : firstGap;
        offsets.add(
            Math.min(synced, Objects.requireNonNullElse(headers.higherKey(bytes()), synced)));
      } else {
        throw new IOException(
            damaged(bytes()).getMessage()
                + ". Restore it from a backup, or empty it and send the recent mentions again");
      }
    }
    if (firstGap >= 0) {
      long missing = recorded.get().entries() - position().entries();
      List<Long> later = List.copyOf(damaged.tailSet((long) firstGap));
      later.forEach(damaged::remove);
      later.forEach(entry -> damaged.add(entry + missing));
      for (long entry = firstGap; entry < firstGap + missing; entry++) {
        offsets.add(firstGap, offsets.getLong(firstGap));
        damaged.add(entry);
      }
      mentions = recorded.get().mentions();
    }
  }

  /** Writes and syncs the batches. After a failure, nothing more may be appended. */
  void append(List<LogEntry> batches) throws IOException {
    long synced = bytes();
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      channel.position(synced);
      for (LogEntry batch : batches) {
        byte[] bytes = batch.bytes();
        Header header =
            new Header(synced, bytes.length, batch.mentions(), crc(bytes, 0, bytes.length));
        ByteBuffer[] entry = {header.toBytes(channel.position()), ByteBuffer.wrap(bytes)};
        while (entry[0].hasRemaining() || entry[1].hasRemaining()) {
          channel.write(entry);
        }
      }
      channel.force(false);
      Cut.StreamPosition before = position();
      long added = batches.stream().mapToLong(LogEntry::mentions).sum();
      new SyncedEnd(
              channel.position(), before.entries() + batches.size(), before.mentions() + added)
          .write(path);
    }
    count(batches);
  }

  /** Puts a file with these entries in its place. A crash leaves one of the two, whole. */
  LogFile replacedBy(List<LogEntry> entries) throws IOException {
    Path next = path.resolveSibling(path.getFileName() + "-next");
    new LogFile(next).delete();
    create(next).append(entries);
    // With the other file's end, the shorter one would pass for damaged.
    Path ends = SyncedEnd.folderOf(path.getParent());
    Files.deleteIfExists(SyncedEnd.fileOf(path));
    DurableFiles.sync(ends);
    Files.move(next, path, ATOMIC_MOVE);
    DurableFiles.sync(path.getParent());
    Files.move(SyncedEnd.fileOf(next), SyncedEnd.fileOf(path), ATOMIC_MOVE);
    DurableFiles.sync(ends);
    return scan(path);
  }

  /** Removes what a failed append has left, which the next start would count as entries. */
  void dropFailedAppend() throws IOException {
    long end = bytes();
    if (Files.notExists(path) || Files.size(path) <= end) {
      return;
    }
    // This first, or else what is cut off would pass for damage.
    if (SyncedEnd.read(path).filter(recorded -> recorded.bytes() > end).isPresent()) {
      new SyncedEnd(end, position().entries(), position().mentions()).write(path);
    }
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      channel.truncate(end).force(true);
    }
  }

  void read(long first, long end, Consumer<LogEntry> consumer) throws IOException {
    long reached = readUntilDamage(first, end, consumer);
    if (reached < end) {
      throw damaged(offset(reached));
    }
  }

  /** The same, but with a call for each entry that cannot be read. */
  void read(long first, long end, Consumer<LogEntry> consumer, Runnable inPlaceOfDamaged)
      throws IOException {
    for (long entry = first; (entry = readUntilDamage(entry, end, consumer)) < end; entry++) {
      inPlaceOfDamaged.run();
    }
  }

  private long readUntilDamage(long first, long end, Consumer<LogEntry> consumer)
      throws IOException {
    if (end > position().entries()) {
      throw new IOException(path + " has " + position().entries() + " entries; expected " + end);
    }
    try (InputStream in =
        Files.exists(path) ? openAt(offset(first)) : InputStream.nullInputStream()) {
      for (long entry = first; entry < end; entry++) {
        LogEntry batch = readEntry(in, offset(entry));
        if (batch == null) {
          damaged.add(entry);
          return entry;
        }
        damaged.remove(entry);
        consumer.accept(batch);
      }
    }
    return end;
  }

  /** Finds the damaged entries again, if an operator has put the file back. */
  void noticeRepair() {
    String version = damaged.isEmpty() ? searched : DurableFiles.versionOf(path);
    if (!version.equals(searched) && Files.exists(path)) {
      try {
        if (adopt(scan(path))) {
          searched = version;
        }
      } catch (IOException e) {
        LOG.debug("{} is still damaged: {}", path, e.toString());
      }
    }
  }

  /** False if an append has come between. The end stays, since cuts have counted up to it. */
  private synchronized boolean adopt(LogFile found) {
    int entries = offsets.size() - 1;
    if (found.position().entries() < entries) {
      return false;
    }
    for (int entry = 0; entry <= entries; entry++) {
      offsets.set(entry, found.offset(entry));
    }
    damaged.addAll(found.damaged.headSet((long) entries));
    damaged.retainAll(found.damaged);
    return true;
  }

  /** Whether an entry from this one on is known to be damaged. */
  boolean isDamagedFrom(long entry) {
    return damaged.ceiling(entry) != null;
  }

  synchronized Cut.StreamPosition position() {
    return new Cut.StreamPosition(offsets.size() - 1, mentions);
  }

  synchronized long bytes() {
    return offsets.topLong();
  }

  void delete() throws IOException {
    if (Files.deleteIfExists(SyncedEnd.fileOf(path))) {
      DurableFiles.sync(SyncedEnd.folderOf(path.getParent()));
    }
    Files.deleteIfExists(path);
  }

  private synchronized long offset(long entry) {
    return offsets.getLong((int) entry);
  }

  private synchronized void count(List<LogEntry> batches) {
    for (LogEntry batch : batches) {
      offsets.add(bytes() + HEADER_BYTES + batch.bytes().length);
      mentions += batch.mentions();
    }
  }

  private InputStream openAt(long offset) throws IOException {
    return new BufferedInputStream(
        Channels.newInputStream(FileChannel.open(path).position(offset)));
  }

  /** Null unless a whole, intact entry follows. */
  private static LogEntry readEntry(InputStream in, long offset) throws IOException {
    byte[] head = in.readNBytes(HEADER_BYTES);
    Header header = head.length == HEADER_BYTES ? Header.parse(head, 0, offset) : null;
    if (header == null) {
      return null;
    }
    byte[] bytes = in.readNBytes(header.length);
    boolean intact =
        bytes.length == header.length && crc(bytes, 0, bytes.length) == header.checksum;
    return intact ? new LogEntry(header.mentions, bytes) : null;
  }

  private IOException damaged(long offset) {
    return new IOException(path + " is damaged at byte " + offset + ", among acknowledged entries");
  }

  static int crc(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
