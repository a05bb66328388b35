package coref.cluster.storage;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/**
 * The contents of the epoch pointer's znode.
 *
 * @param staged the next epoch, once its manifest is stored, or 0. It is then {@linkplain
 *     StagedEpoch certain to follow}
 * @param stagedAfter a transaction of ZooKeeper's from shortly before that
 */
record EpochPointerState(long epoch, long oldest, long staged, long stagedAfter) {
  static final String ZNODE = "/coref/pointer";
  static final String MANIFESTS = "/coref/manifests";
  static final String OUTLINES = "/coref/outlines";
  static final String ATTEMPTS = "/coref/attempts";
  static final String AGES = "/coref/epoch-ages";
  static final String IDLE_SEARCH = "/coref/idle-search";
  static final String RETRIES = "/coref/retries";
  static final String DAMAGE = "/coref/damage";
  static final String CONSENT = "/coref/consent";
  static final String REFITS = "/coref/refits";

  /** Its version is the last ticket that was given out. */
  static final String TICKETS = "/coref/tickets";

  EpochPointerState(long epoch, long oldest) {
    this(epoch, oldest, 0, 0);
  }

  boolean hasStaged() {
    return staged != 0;
  }

  static String manifestZnode(long epoch) {
    return MANIFESTS + "/" + epoch;
  }

  /** What every gateway reads of a manifest. */
  static String outlineZnode(long epoch) {
    return OUTLINES + "/" + epoch;
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(epoch).varint(oldest).varint(0);
    return (hasStaged() ? out.varint(staged).varint(stagedAfter) : out).toBytes();
  }

  static EpochPointerState fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long epoch = in.varint();
    long oldest = in.varint();
    var unusedFlagOfOlderVersions = in.varint();
    return in.hasMore()
        ? new EpochPointerState(epoch, oldest, in.varint(), in.varint())
        : new EpochPointerState(epoch, oldest);
  }
}
