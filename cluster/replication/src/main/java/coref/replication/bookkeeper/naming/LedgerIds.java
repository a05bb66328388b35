package coref.replication.bookkeeper.naming;

import java.security.SecureRandom;

/**
 * An id says what it names. A stream has bit 62 set, and random bits. A blob has its epoch, and a
 * number of 34 bits. In a blob that was written as a ledger, the first 10 of those tell its folder.
 */
public final class LedgerIds {
  private static final long STREAM = 1L << 62;
  private static final int RANDOM_BITS = 24;
  private static final int FOLDER_BITS = 10;

  /** The folder of all streams, after those of the blobs. */
  public static final int STREAMS = 1 << FOLDER_BITS;

  private static final SecureRandom RANDOM = new SecureRandom();

  private LedgerIds() {}

  public static long newStream() {
    return STREAM | (RANDOM.nextLong() >>> 3);
  }

  public static long blob(long epoch, long number) {
    return epoch << (FOLDER_BITS + RANDOM_BITS)
        | (number & ((1L << (FOLDER_BITS + RANDOM_BITS)) - 1));
  }

  public static boolean isStream(long id) {
    return (id & STREAM) != 0;
  }

  public static long epochOf(long blob) {
    return blob >>> (FOLDER_BITS + RANDOM_BITS);
  }

  /** Which folder of the {@link LedgerZnodes} holds the ledger's metadata. */
  public static int folderOf(long id) {
    return isStream(id) ? STREAMS : (int) ((id >>> RANDOM_BITS) % STREAMS);
  }
}
