package coref.inference.stages.admission;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * A message of {@link ReadMentionsStage}.
 *
 * @param epoch as {@link MentionInput#readWithEpochs} gives it, without the verdict
 */
public record SentBody(long epoch, byte[] body, Verdict verdict) {
  public static final Channel<SentBody> CHANNEL =
      Channel.of("mentions", SentBody::writeTo, SentBody::readFrom);

  /** To the key of their filing: the parties that {@link PartyNumbering} has to give an id. */
  public static final Channel<SentBody> PARTIES =
      Channel.of("parties", SentBody::writeTo, SentBody::readFrom);

  /** To the same key: copies of the pass's mentions that bring one of that filing's numbers. */
  static final Channel<SentBody> PLAIN_PARTIES =
      Channel.of("plain_parties", SentBody::writeTo, SentBody::readFrom);

  public SentBody(long epoch, byte[] body) {
    this(epoch, body, Verdict.OPEN);
  }

  /** Sends the body that a writer holds, without a copy of it. */
  static void send(long key, long stamp, ByteWriter body, Exchange exchange) {
    exchange.begin(CHANNEL, key).varint(stamp).bytes(body);
  }

  private void writeTo(ByteWriter out) {
    out.varint(verdict.stamp(epoch)).bytes(body);
  }

  private static SentBody readFrom(ByteReader in) {
    long stamp = in.varint();
    return new SentBody(Verdict.epochIn(stamp), in.bytes(), Verdict.in(stamp));
  }
}
