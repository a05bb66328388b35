package coref.inference.stages.admission;

import coref.dataflow.codec.ByteReader;

/**
 * A message of {@link ReadMentionsStage}.
 *
 * @param epoch as {@link MentionInput#readWithEpochs} gives it
 */
public record SentBody(long epoch, byte[] body) {
  public static SentBody readFrom(ByteReader in) {
    return new SentBody(in.varint(), in.bytes());
  }
}
