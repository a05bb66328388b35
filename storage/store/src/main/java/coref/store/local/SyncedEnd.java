package coref.store.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * How far a {@link LogFile} is synced. It is kept in a file of its own, which damage to the end of
 * the log does not reach, and is small enough to be overwritten in one sector.
 */
record SyncedEnd(long bytes, long entries, long mentions) {

  /** It differs from the log's, so that no pattern which deletes logs takes their ends too. */
  private static final String EXTENSION = "end";

  private static final int CHECKED_BYTES = 24;
  private static final int BYTES = CHECKED_BYTES + Integer.BYTES;

  static Path fileOf(Path log) {
    String name = log.getFileName().toString().replaceFirst("(?<=[.])[a-z]+", EXTENSION);
    return folderOf(log.getParent()).resolve(name);
  }

  /**
   * Of the logs that have one. It first renames those that an older version named as their logs.
   */
  static long[] numbers(Path logs, String logExtension) throws IOException {
    Path ends = DurableFiles.createFolder(folderOf(logs));
    for (long number : DurableFiles.numbers(ends, logExtension)) {
      String name = number + "." + logExtension;
      Files.move(ends.resolve(name), fileOf(logs.resolve(name)), ATOMIC_MOVE);
    }
    return DurableFiles.numbers(ends, EXTENSION);
  }

  /** Beside the folder of the logs, so that it outlasts that one too. */
  static Path folderOf(Path logs) {
    return logs.resolveSibling(logs.getFileName() + "-synced");
  }

  /** Makes an empty file for a log that has none. */
  static void create(Path log) throws IOException {
    Path folder = DurableFiles.createFolder(folderOf(log.getParent()));
    FileChannel.open(fileOf(log), CREATE, WRITE).close();
    DurableFiles.sync(folder);
  }

  /** Empty if it is damaged, or was never written. */
  static Optional<SyncedEnd> read(Path log) throws IOException {
    byte[] bytes = Files.exists(fileOf(log)) ? Files.readAllBytes(fileOf(log)) : new byte[0];
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.length == BYTES && in.getInt(CHECKED_BYTES) == checksum(bytes)
        ? Optional.of(new SyncedEnd(in.getLong(), in.getLong(), in.getLong()))
        : Optional.empty();
  }

  void write(Path log) throws IOException {
    ByteBuffer out = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
    out.putLong(bytes).putLong(entries).putLong(mentions).putInt(checksum(out.array())).flip();
    try (FileChannel channel = FileChannel.open(fileOf(log), WRITE)) {
      while (out.hasRemaining()) {
        channel.write(out);
      }
      channel.force(false);
    }
  }

  private static int checksum(byte[] bytes) {
    return LogFile.crc(bytes, 0, CHECKED_BYTES);
  }
}
