package coref.inference.blocking;

import coref.model.factors.EntitySignature;

/**
 * What the blocking index knows against a pair without reading either entity, in one byte: the
 * {@linkplain EntitySignature#mismatches mismatches} of their signatures, and above those its
 * {@linkplain EntitySignature#doubt doubt}. Both make a {@link Candidate} need more votes. See
 * journal/offers-that-seldom-gain.md.
 */
public final class PairEvidence {
  /** No mismatch, and so little doubt that any votes will do. */
  public static final byte NONE = 0;

  private static final int MISMATCH_BITS = 3;
  static final int LEAST_DOUBT = -10;
  static final int MOST_DOUBT = 21;

  /** A lone mention's signature has all of its typos, and it has few keys by which to be found. */
  static final int DOUBT_IF_ALONE = -4;

  /** An entity of eight mentions or more has so many keys that it shares some with strangers. */
  private static final int DOUBT_IF_LARGE = 2;

  private static final int LARGE_RANK = BlockingKeyUpdates.rank(8);

  private PairEvidence() {}

  /** For a new mention and a place in a block. */
  public static byte ofLookup(int signature, BlockingIndexRow block, int center) {
    int theirs = block.signature(center);
    return of(
        EntitySignature.mismatches(signature, theirs),
        EntitySignature.doubt(signature, theirs) + DOUBT_IF_ALONE);
  }

  /** For two places in a block, in a round. */
  public static byte of(BlockingIndexRow block, int satellite, int center, boolean strict) {
    int ours = block.signature(satellite);
    int theirs = block.signature(center);
    int mismatches =
        strict
            ? EntitySignature.strictMismatches(ours, theirs)
            : EntitySignature.mismatches(ours, theirs);
    // The pieces of a very large entity crowd each other's keys, and so have few votes.
    if (mismatches == 0 && block.rank(center) >= BlockingKeyUpdates.VERY_LARGE_RANK) {
      return NONE;
    }
    int doubt = EntitySignature.doubt(ours, theirs);
    if (doubt > 0) {
      doubt += (block.rank(satellite) >= LARGE_RANK ? DOUBT_IF_LARGE : 0) + (strict ? 1 : 0);
    }
    doubt += block.rank(satellite) == 0 ? DOUBT_IF_ALONE : 0;
    return of(mismatches, doubt);
  }

  static byte of(int mismatches, int doubt) {
    return (byte) ((Math.min(MOST_DOUBT, doubt) - LEAST_DOUBT) << MISMATCH_BITS | mismatches);
  }

  static int mismatches(byte evidence) {
    return evidence & ((1 << MISMATCH_BITS) - 1);
  }

  static int doubt(byte evidence) {
    return ((evidence & 0xFF) >> MISMATCH_BITS) + LEAST_DOUBT;
  }

  /** The milder of each part, since some of an entity's postings may be out of date. */
  static byte mildest(byte one, byte other) {
    return of(Math.min(mismatches(one), mismatches(other)), Math.min(doubt(one), doubt(other)));
  }
}
