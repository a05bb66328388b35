package coref.inference.stages.decisions;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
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

  /** Asks for the place of a mention. */
  public record LocateRequest(String id, MentionRole role) {
    public static final Channel<LocateRequest> CHANNEL =
        Channel.of(
            "mentions_to_locate",
            (it, out) -> it.role.writeTo(out.string(it.id)),
            in -> new LocateRequest(in.string(), read(in)));
  }

  /** Has the next stage locate the mention. */
  public static void ask(String id, MentionRole role, Exchange exchange) {
    exchange.send(LocateRequest.CHANNEL, ShardLookup.keyOf(id), new LocateRequest(id, role));
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.varint(ALL.indexOf(this));
  }

  public static MentionRole read(ByteReader in) {
    return ALL.get(in.count());
  }
}
