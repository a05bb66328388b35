package coref.cluster.storage;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/**
 * The contents of the epoch pointer's znode.
 *
 * @param moving whether a distributor has announced the next epoch. No lease is granted then
 */
record EpochPointerState(long epoch, long oldest, boolean moving) {
  static final String ZNODE = "/coref/pointer";
  static final String MANIFESTS = "/coref/manifests";
  static final String OUTLINES = "/coref/outlines";
  static final String ATTEMPTS = "/coref/attempts";
  static final String IDLE_SEARCH = "/coref/idle-search";
  static final String RETRIES = "/coref/retries";
  static final String DAMAGE = "/coref/damage";
  static final String CONSENT = "/coref/consent";
  static final String REFITS = "/coref/refits";

  /** Its version is the last ticket that was given out. */
  static final String TICKETS = "/coref/tickets";

  static String manifestZnode(long epoch) {
    return MANIFESTS + "/" + epoch;
  }

  /** What every gateway reads of a manifest. */
  static String outlineZnode(long epoch) {
    return OUTLINES + "/" + epoch;
  }

  byte[] toBytes() {
    return new ByteWriter().varint(epoch).varint(oldest).varint(moving ? 1 : 0).toBytes();
  }

  static EpochPointerState fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new EpochPointerState(in.varint(), in.varint(), in.varint() == 1);
  }
}
