package coref.inference.stages.admission;

import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.util.Arrays;
import java.util.Comparator;

/** One of the bodies that were sent under an id, with what ranks it among the others. */
final class RankedBody {
  /** Ascending by revision, and within a revision by load. Bodies that tie are a conflict. */
  static final Comparator<RankedBody> BY_VERSION =
      Comparator.comparingLong(RankedBody::revision).thenComparingLong(RankedBody::load);

  static final Comparator<RankedBody> WINNER_FIRST =
      Comparator.comparing(RankedBody::id)
          .thenComparing(BY_VERSION.reversed())
          .thenComparing(RankedBody::json, Arrays::compareUnsigned)
          .thenComparing(RankedBody::row, Arrays::compareUnsigned);

  private final byte[] row;
  private final Mention mention;
  private final Mention canonical;
  private byte[] json;

  RankedBody(byte[] row) {
    this.row = row;
    mention = ShardLookup.mentionOf(row);
    canonical =
        (mention.extra().isEmpty() ? mention : MentionJson.withoutLayout(mention)).inLoad(0);
  }

  static byte[] rowOf(Mention mention) {
    ByteWriter out = new ByteWriter();
    mention.writeTo(out);
    return out.toBytes();
  }

  Mention mention() {
    return mention;
  }

  String id() {
    return mention.id();
  }

  long revision() {
    return mention.revision();
  }

  long load() {
    return mention.load();
  }

  /** The binary form, as it was sent. */
  byte[] row() {
    return row;
  }

  byte[] rowWithoutLoad() {
    return load() == 0 ? row : rowOf(mention.inLoad(0));
  }

  /** The same bytes for all {@linkplain #repeats repeats}. */
  byte[] canonicalRow() {
    return rowOf(canonical);
  }

  /** Whether the two differ at most in their load and in the layout of their JSON. */
  boolean repeats(RankedBody other) {
    return canonical.equals(other.canonical);
  }

  boolean beats(RankedBody other) {
    return WINNER_FIRST.compare(this, other) < 0;
  }

  private byte[] json() {
    if (json == null) {
      json = MentionJson.toBytes(canonical);
    }
    return json;
  }
}
