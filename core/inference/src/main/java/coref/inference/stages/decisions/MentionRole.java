package coref.inference.stages.decisions;

import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import java.util.List;

/** Why the decision store asks where a mention is. */
public enum MentionRole {
  /** Its decisions are judged, and it is taken out of its entity and placed anew. */
  REGROUPED,
  /** Its decisions are judged, and it moves only if they require that. */
  CHECKED,
  /** It is outside the {@link DecisionBatch}, but may turn out to belong in it. */
  BYSTANDER;

  private static final List<MentionRole> ALL = List.of(values());

  /** Has the next stage locate the mention. */
  public static void ask(String id, MentionRole role, Exchange exchange) {
    role.writeTo(
        exchange.send(MessageChannels.MENTIONS_TO_LOCATE, ShardLookup.keyOf(id)).string(id));
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.varint(ALL.indexOf(this));
  }

  public static MentionRole read(ByteReader in) {
    return ALL.get(in.count());
  }
}
