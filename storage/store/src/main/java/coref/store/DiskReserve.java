package coref.store;

import java.io.File;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reserves the last of a disk, so that files that can be made again never take it. An epoch fills
 * every node's disk at the same moment, and ZooKeeper stops when it cannot write, which would stop
 * queries too.
 */
public final class DiskReserve {
  private static final long BYTES = 128 << 20;
  private static final int CHECK_INTERVAL_BYTES = 4 << 20;

  /** A bookie stops taking entries before the reserve is reached, and goes on at this. */
  private static final long BOOKIE_BYTES = 384 << 20;

  /**
   * Mentions leave this much to compaction, so that the garbage on a full disk can still be
   * collected.
   */
  private static final long COMPACTION_BYTES = 128 << 20;

  /** What a mention takes until its epoch is old, with its share of the compaction. */
  private static final long BYTES_PER_MENTION = 8 << 10;

  /** The least that is counted for a mention of a base. */
  private static final long MIN_BYTES_OF_BASE = 5 << 10;

  /**
   * A base's mention takes at most this many times what it leaves in the segments, since little is
   * replaced or merged. See journal/a-base-of-1000-parts.md.
   */
  private static final int BASE_EXPANSION = 3;

  /** Replacing or erasing a mention takes at most this many times its bytes, in all copies. */
  private static final int REPLACEMENT_EXPANSION = 10;

  /** Decisions and erasures may take half of what mentions leave to compaction. */
  public static final long MENTIONS_FOR_ORDERS = COMPACTION_BYTES / 2 / BYTES_PER_MENTION;

  private DiskReserve() {}

  /** The room for replacing stored mentions of so many bytes, counted in ordinary mentions. */
  public static long mentionsForReplacing(long bytes) {
    return bytes * REPLACEMENT_EXPANSION / BYTES_PER_MENTION;
  }

  /** How many bytes epochs can write to the folder's disk. */
  public static long usableBytes(Path folder) {
    return Math.max(0, headroom(folder));
  }

  /** The same, but negative if the disk has less free than it must keep. */
  public static long headroom(Path folder) {
    return folder.toFile().getUsableSpace() - BOOKIE_BYTES;
  }

  /** How many mentions may wait for an epoch, for each node that has this {@link #usableBytes}. */
  public static long mentionsThatFit(long room) {
    return Math.max(0, room - COMPACTION_BYTES) / BYTES_PER_MENTION;
  }

  /**
   * The same during a base, whose mentions so far take this many bytes each, in all copies. Those
   * to come may be longer, so it allows twice the usual number at most.
   */
  public static long mentionsOfBaseThatFit(long room, long storedBytesPerMention) {
    long usual = mentionsThatFit(room);
    long bytes = Math.max(MIN_BYTES_OF_BASE, BASE_EXPANSION * storedBytesPerMention);
    return Math.max(usual, usual * BYTES_PER_MENTION / bytes);
  }

  /** Fails unless this many bytes can be written to the folder and leave the reserve. */
  public static void require(Path folder, long bytes) throws IOException {
    long free = folder.toFile().getUsableSpace();
    if (free - bytes < BYTES) {
      throw new IOException(
          "No space left for %d MB in %s: %d MB are free, and %d are kept in reserve. Add nodes or disk, or lower the retention."
              .formatted(bytes >> 20, folder, free >> 20, BYTES >> 20));
    }
  }

  /**
   * Fails unless a copy of this many bytes may be fetched into the folder. A few files always may.
   * But the shards of a lost node must leave the space that epochs need, and wait for more.
   */
  public static void requireForCopy(Path folder, long bytes) throws IOException {
    require(folder, bytes);
    if (usableBytes(folder) - bytes < 2 * COMPACTION_BYTES
        && bytesIn(folder) > COMPACTION_BYTES / 2) {
      throw new IOException(
          "No space left for more copies in %s: epochs need the rest. Add nodes or disk."
              .formatted(folder));
    }
  }

  /** Whether the failure comes from {@link #require}, or from a disk that is full. */
  public static boolean isLackOfSpace(Throwable failure) {
    return failure != null
        && (String.valueOf(failure.getMessage()).startsWith("No space left")
            || isLackOfSpace(failure.getCause()));
  }

  private static long bytesIn(Path folder) {
    File[] files = Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]);
    return Arrays.stream(files).mapToLong(File::length).sum();
  }

  /** A stream to a file in the folder, which fails once it reaches the reserve. */
  public static OutputStream guard(Path folder, OutputStream file) {
    return new FilterOutputStream(file) {
      private long allowed;

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (length > allowed) {
          allowed = Math.max(length, CHECK_INTERVAL_BYTES);
          require(folder, allowed);
        }
        allowed -= length;
        out.write(bytes, offset, length);
      }
    };
  }
}
