package coref.inference.stages.decisions;

import coref.inference.dataflow.Exchange;
import java.util.function.Consumer;

/**
 * Tells a mention to leave its entity, with these ties, and to start anew in a group.
 *
 * @param host the entity at whose home the group is sampled, with all that its mentions came from
 */
public record RegroupRequest(long handle, long[] ties, int group, long host) {
  /** Tells an entity that some of its mentions have an order, and that it goes with them. */
  public record EntityRequest(long entity, long host) {
    void send(Exchange mail) {
      mail.post(DecisionStages.ENTITY_ORDERS, entity).fixed64(host);
    }

    public static void receive(Exchange mail, Consumer<EntityRequest> reader) {
      mail.each(
          DecisionStages.ENTITY_ORDERS,
          (entity, in) -> reader.accept(new EntityRequest(entity, in.fixed64())));
    }
  }

  void send(Exchange mail) {
    mail.post(DecisionStages.MENTION_ORDERS, handle).longs(ties).varint(group).fixed64(host);
  }

  public static void receive(Exchange mail, Consumer<RegroupRequest> reader) {
    mail.each(
        DecisionStages.MENTION_ORDERS,
        (handle, in) ->
            reader.accept(new RegroupRequest(handle, in.longs(), in.count(), in.fixed64())));
  }
}
