package coref.inference.schema;

import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;

/**
 * A number for a body, which all of its repeats share. Its upper bits are those of the id's key, so
 * it leads to the bucket that has the id's bodies.
 */
public final class BodyFingerprint {
  private static final long BODY_BITS = (1L << 24) - 1;

  private BodyFingerprint() {}

  public static long of(Mention mention) {
    ByteWriter body = new ByteWriter(512);
    String doc = mention.doc() == null ? null : withoutSource(mention.doc(), mention.id());
    MentionJson.withoutLayout(mention.withIds(mention.id(), doc)).writeTo(body);
    return idPart(ShardLookup.keyOf(mention.id())) | (Hashes.of(body.toBytes()) & BODY_BITS);
  }

  /** A repeat may have its source's name, with which the id begins, in front of its filing. */
  private static String withoutSource(String doc, String id) {
    int start = 0;
    for (int end; (end = doc.indexOf(':', start)) >= 0; ) {
      String name = ":" + doc.substring(start, end);
      if ((":" + id).contains(name + ":")) {
        start = end + 1;
      } else if (doc.startsWith("::", end) && (":" + id).contains(name)) {
        start = end + 2; // A data frame's prefix, as in Source.spellingsOf.
      } else {
        break;
      }
    }
    return doc.substring(start);
  }

  /** What a fingerprint has in common with its id's key. */
  public static long idPart(long fingerprintOrKey) {
    return fingerprintOrKey & ~BODY_BITS;
  }
}
