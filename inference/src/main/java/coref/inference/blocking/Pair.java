package coref.inference.blocking;

import coref.inference.dataflow.Mail;
import coref.inference.schema.Channels;
import coref.model.codec.ByteReader;
import coref.model.factors.Signature;

/**
 * Tells an entity of candidates, with which it shares a key that so many entities hold.
 *
 * @param mismatches of its {@link Signature} with each candidate's
 */
public record Pair(long key, long holders, long[] candidates, byte[] mismatches) {
  /** With no mismatches. */
  public Pair(long key, long holders, long[] candidates) {
    this(key, holders, candidates, new byte[candidates.length]);
  }

  public void send(long entity, Mail mail) {
    mail.post(Channels.PAIRS, entity).key(key).varint(holders).keys(candidates).bytes(mismatches);
  }

  public static Pair read(ByteReader in) {
    return new Pair(in.key(), in.varint(), in.keys(), in.bytes());
  }
}
