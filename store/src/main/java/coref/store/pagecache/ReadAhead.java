package coref.store.pagecache;

/**
 * Watches one thread's reads of a stretch of a file. Once several have ascended closely, it has the
 * disk fetch what follows while the thread computes. A few scattered reads fetch nothing more.
 */
public final class ReadAhead {
  /** A disk reads about so many adjacent bytes in the time of one more request. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private static final int MIN_READS = 3;
  private static final int MIN_AHEAD_BYTES = 128 << 10;
  private static final int MAX_AHEAD_BYTES = 1 << 20;

  private final ReadAdvice advice;
  private int reads;
  private int ahead;
  private long readUpTo;
  private long advisedUpTo;

  public ReadAhead(ReadAdvice advice) {
    this.advice = advice;
  }

  /** Call it before each read. Nothing is fetched beyond the limit. */
  public void beforeReading(long from, long end, long limit) {
    if (end <= readUpTo || from > Math.max(readUpTo + MAX_GAP_BYTES, advisedUpTo)) {
      reads = 0;
      ahead = 0;
      advisedUpTo = 0;
    }
    readUpTo = end;
    long first = Math.max(from, advisedUpTo);
    if (++reads >= MIN_READS && end + ahead / 2 > advisedUpTo && Math.max(first, end) < limit) {
      ahead = Math.max(MIN_AHEAD_BYTES, Math.min(MAX_AHEAD_BYTES, 4 * ahead));
      advisedUpTo = Math.min(limit, end + ahead);
      advice.willRead(first, advisedUpTo - first);
    }
  }
}
