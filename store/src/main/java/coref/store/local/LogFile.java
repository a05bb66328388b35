package coref.store.local;

import static java.nio.file.StandardOpenOption.WRITE;

import coref.store.DurableFiles;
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
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * One stream of the local log. It is written by one thread of one process, and never again.
 *
 * <p>A crash may tear the last group of entries, which was not acknowledged. Damage before that is
 * lost data and must not pass for a torn end. So each entry says how much of the file was already
 * synced when it was written.
 */
final class LogFile {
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

  private long mentions;

  private LogFile(Path path) {
    this.path = path;
  }

  static LogFile create(Path path) throws IOException {
    Files.createFile(path);
    DurableFiles.sync(path.getParent());
    return new LogFile(path);
  }

  static LogFile recover(Path path) throws IOException {
    DurableFiles.sync(path);
    LogFile file = new LogFile(path);
    try (InputStream in = file.openAt(0)) {
      for (LogEntry batch; (batch = readEntry(in, file.bytes())) != null; ) {
        file.count(List.of(batch));
      }
    }
    file.requireTornEnd();
    return file;
  }

  private void requireTornEnd() throws IOException {
    long end = bytes();
    try (InputStream in = openAt(end)) {
      byte[] rest = in.readAllBytes();
      for (int at = 0; at + HEADER_BYTES <= rest.length; at++) {
        Header later = Header.parse(rest, at, end + at);
        if (later != null && later.synced > end) {
          throw damaged(end);
        }
      }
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
    }
    count(batches);
  }

  void read(long first, long end, Consumer<LogEntry> consumer) throws IOException {
    if (end > position().entries()) {
      throw new IOException(path + " has " + position().entries() + " entries; expected " + end);
    }
    try (InputStream in = openAt(offset(first))) {
      for (long entry = first; entry < end; entry++) {
        LogEntry batch = readEntry(in, offset(entry));
        if (batch == null) {
          throw damaged(offset(entry));
        }
        consumer.accept(batch);
      }
    }
  }

  synchronized Cut.StreamPosition position() {
    return new Cut.StreamPosition(offsets.size() - 1, mentions);
  }

  synchronized long bytes() {
    return offsets.topLong();
  }

  void delete() throws IOException {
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
    return new IOException(
        path
            + " is damaged at byte "
            + offset
            + ", among acknowledged mentions. Restore it from a backup, or delete it and send the recent mentions again");
  }

  private static int crc(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
