package coref.inference.stages.admission;

import coref.dataflow.codec.ByteReader;

/**
 * A message of {@link ReadMentionsStage}.
 *
 * @param epoch as {@link MentionInput#readWithEpochs} gives it, without the verdict
 */
public record SentBody(long epoch, byte[] body, Verdict verdict) {
  public SentBody(long epoch, byte[] body) {
    this(epoch, body, Verdict.OPEN);
  }

  public static SentBody readFrom(ByteReader in) {
    long stamp = in.varint();
    return new SentBody(Verdict.epochIn(stamp), in.bytes(), Verdict.in(stamp));
  }
}
