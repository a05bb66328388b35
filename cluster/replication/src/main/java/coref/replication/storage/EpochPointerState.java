package coref.replication.storage;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.HashSet;
import java.util.Set;

/**
 * The contents of the epoch pointer's znode.
 *
 * @param held the epochs before the oldest that are retained too
 * @param staged the next epoch, once its manifest is stored, or 0. It is then {@linkplain
 *     StagedEpoch certain to follow}
 * @param stagedAfter a transaction of ZooKeeper's from shortly before that
 */
record EpochPointerState(long epoch, long oldest, Set<Long> held, long staged, long stagedAfter) {
  static final String ZNODE = "/coref/pointer";
  static final String MANIFESTS = "/coref/manifests";
  static final String OUTLINES = "/coref/outlines";
  static final String ATTEMPTS = "/coref/attempts";
  static final String PUBLICATION = "/coref/publication";
  static final String AGES = "/coref/epoch-ages";
  static final String IDLE_SEARCH = "/coref/idle-search";
  static final String RETRIES = "/coref/retries";
  static final String DAMAGE = "/coref/damage";
  static final String WAIT_FOR_NODES = "/coref/wait-for-nodes";
  static final String CHECKPOINT = "/coref/checkpoint";
  static final String TUNING = "/coref/tuning";
  static final String CONSENT = "/coref/consent";
  static final String REFITS = "/coref/refits";
  static final String REQUESTED_SHARDS = "/coref/requested-shards";

  /** Its version is the last ticket that was given out. */
  static final String TICKETS = "/coref/tickets";

  EpochPointerState(long epoch, long oldest, Set<Long> held) {
    this(epoch, oldest, held, 0, 0);
  }

  EpochPointerState staging(long next, long after) {
    return new EpochPointerState(epoch, oldest, held, next, after);
  }

  boolean retains(long other) {
    return (oldest <= other && other <= epoch) || held.contains(other);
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
    out.varint(staged).varint(stagedAfter);
    held.forEach(out::varint);
    return out.toBytes();
  }

  static EpochPointerState fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long epoch = in.varint();
    long oldest = in.varint();
    var unusedFlagOfOlderVersions = in.varint();
    if (!in.hasMore()) {
      return new EpochPointerState(epoch, oldest, Set.of());
    }
    long staged = in.varint();
    long stagedAfter = in.varint();
    Set<Long> held = new HashSet<>();
    while (in.hasMore()) {
      held.add(in.varint());
    }
    return new EpochPointerState(epoch, oldest, Set.copyOf(held), staged, stagedAfter);
  }
}
