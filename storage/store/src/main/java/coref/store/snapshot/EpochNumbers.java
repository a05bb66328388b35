package coref.store.snapshot;

import coref.store.BlobStore;

/** Where the epochs' numbers end. A blob's id has 28 bits for its epoch. */
public final class EpochNumbers {
  /** The numbers after it mark blobs that belong to no epoch. */
  public static final long LAST = BlobStore.STAGED_SURVEY - 1;

  /** After this no decision or erasure is taken, so that all that was taken gets its epochs. */
  public static final long LAST_FOR_DECISIONS = LAST - (1 << 16);

  /** Mentions are refused sooner, so that those that are held can still be erased. */
  public static final long LAST_FOR_MENTIONS = LAST - (1 << 20);

  private EpochNumbers() {}
}
