package coref.cluster.bookkeeper.naming;

import java.security.SecureRandom;

/**
 * A ledger's id says what it holds, so one listing tells every blob's epoch, and making an id takes
 * no request. A stream has bit 62 set. A blob has its epoch, then 10 bits of its shard, then 24
 * random bits. BookKeeper refuses to create a ledger whose id is taken.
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

  public static long newBlob(long epoch, int shard) {
    return (epoch << FOLDER_BITS | shard % STREAMS) << RANDOM_BITS
        | RANDOM.nextInt(1 << RANDOM_BITS);
  }

  /** The blob with this number in place of the shard and the random bits. */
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
