package coref.inference.stages.decisions;

import coref.inference.dataflow.Exchange;
import coref.inference.schema.MessageChannels;
import java.util.function.Consumer;

/**
 * Tells a mention to leave its entity, and to start in a group with these constraints.
 *
 * @param center the entity at whose home shard the group is sampled, with all the entities that its
 *     mentions came from
 */
public record RegroupRequest(long handle, long[] constraints, int group, long center) {
  /**
   * Tells an entity that some of its mentions are regrouped, and that it has to be sent to the same
   * center.
   */
  public record EntityRequest(long entity, long center) {
    void send(Exchange exchange) {
      exchange.send(MessageChannels.ENTITY_REQUESTS, entity).fixed64(center);
    }

    public static void receive(Exchange exchange, Consumer<EntityRequest> reader) {
      exchange.forEach(
          MessageChannels.ENTITY_REQUESTS,
          (entity, in) -> reader.accept(new EntityRequest(entity, in.fixed64())));
    }
  }

  void send(Exchange exchange) {
    exchange
        .send(MessageChannels.MENTION_REQUESTS, handle)
        .longs(constraints)
        .varint(group)
        .fixed64(center);
  }

  public static void receive(Exchange exchange, Consumer<RegroupRequest> reader) {
    exchange.forEach(
        MessageChannels.MENTION_REQUESTS,
        (handle, in) ->
            reader.accept(new RegroupRequest(handle, in.longs(), in.count(), in.fixed64())));
  }
}
