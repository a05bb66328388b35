package coref.inference.stages.constraints;

import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.MessageChannels;
import java.util.function.Consumer;

/**
 * Tells a mention to leave its entity, and to start in a group with these constraints.
 *
 * @param center the entity at whose home shard the group is sampled, with all the entities that its
 *     mentions came from
 */
public record RegroupRequest(long handle, long[] constraints, Group group, long center) {
  /**
   * A must-link group, as the {@link RegroupPlan} has it.
   *
   * @param anchor the entity that it has to join, or {@link coref.inference.schema.EntityIds#NONE}
   * @param complete false if further steps bring more of its mentions
   */
  public record Group(int number, long anchor, boolean complete) {
    ByteWriter writeTo(ByteWriter out) {
      return out.varint(number).fixed64(anchor).varint(complete ? 1 : 0);
    }

    static Group read(ByteReader in) {
      return new Group(in.count(), in.fixed64(), in.varint() == 1);
    }
  }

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
    group
        .writeTo(exchange.send(MessageChannels.MENTION_REQUESTS, handle).longs(constraints))
        .fixed64(center);
  }

  public static void receive(Exchange exchange, Consumer<RegroupRequest> reader) {
    exchange.forEach(
        MessageChannels.MENTION_REQUESTS,
        (handle, in) ->
            reader.accept(new RegroupRequest(handle, in.longs(), Group.read(in), in.fixed64())));
  }
}
