package coref.server.gateway.ingest;

import coref.common.BadInputException;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Base64;

/**
 * A snapshot's place in the service's history. What was acknowledged at that snapshot is safe in
 * any later one that no restore and no salvage separates from it.
 *
 * @param salvage the epoch of the last one, or 0
 */
record Lineage(long history, long salvage, long epoch) {
  private static final int FIELDS = 3;

  /** The text that a client keeps as a barrier or a receipt. The service stores nothing of it. */
  record Token(Lineage lineage, LongBuffer values) {
    String encode() {
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (FIELDS + values.remaining()));
      bytes
          .asLongBuffer()
          .put(lineage.history)
          .put(lineage.salvage)
          .put(lineage.epoch)
          .put(values.duplicate());
      return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }

    /** It has at least one value. */
    static Token decode(String text, String kind) {
      try {
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        if (bytes.length % Long.BYTES != 0 || bytes.length <= Long.BYTES * FIELDS) {
          throw neverGiven(kind);
        }
        LongBuffer all = ByteBuffer.wrap(bytes).asLongBuffer();
        return new Token(new Lineage(all.get(), all.get(), all.get()), all.slice());
      } catch (IllegalArgumentException e) {
        throw neverGiven(kind);
      }
    }

    private static BadInputException neverGiven(String kind) {
      return new BadInputException(
          "This is no " + kind + "; send one exactly as the service gave it.");
    }
  }

  static Lineage of(Manifest snapshot) {
    Provenance provenance = snapshot.provenance();
    long salvage = provenance.salvage() == null ? 0 : provenance.salvage().epoch();
    return new Lineage(provenance.history(), salvage, snapshot.epoch());
  }

  /** An earlier epoch means that the service was started on an old copy of its disks. */
  boolean leadsTo(Manifest newest) {
    Lineage now = of(newest);
    return history == now.history && salvage == now.salvage && epoch <= now.epoch;
  }
}
