package coref.store.segment;

import coref.model.codec.Hashes;
import java.security.SecureRandom;

/**
 * A random number that ties each part of a stored segment to that segment and to its offset there.
 * The manifest has it, so no block of another file passes a check, even in the place of a lost one.
 * See journal/manifest-version-5.md.
 */
public final class SegmentSalt {
  /** That of a segment which stays in memory, or was stored before version 8. */
  public static final int NONE = 0;

  private static final SecureRandom RANDOM = new SecureRandom();

  private SegmentSalt() {}

  /** Two attempts at one task may write different rows, so no seed would do. */
  public static int draw() {
    return RANDOM.nextInt() | 1;
  }

  /** What the checksum of the part that begins at this offset is xored with. */
  static int mask(int salt, long offset) {
    return salt == NONE ? 0 : (int) Hashes.of(salt, offset);
  }
}
