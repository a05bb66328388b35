package coref.cluster.bookkeeper;

import java.security.SecureRandom;

/**
 * A ledger's id says what it holds, so one listing tells every blob's epoch, and making an id takes
 * no request. A stream has bit 62 set. A blob has its epoch above 32 random bits. BookKeeper
 * refuses to create a ledger whose id is taken.
 */
public final class LedgerIds {
  private static final long STREAM = 1L << 62;
  private static final SecureRandom RANDOM = new SecureRandom();

  private LedgerIds() {}

  public static long newStream() {
    return STREAM | (RANDOM.nextLong() >>> 3);
  }

  public static long newBlob(long epoch) {
    return (epoch << 32) | Integer.toUnsignedLong(RANDOM.nextInt());
  }

  public static boolean isStream(long id) {
    return (id & STREAM) != 0;
  }

  public static long epochOf(long blob) {
    return blob >>> 32;
  }
}
