package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import java.util.function.Consumer;

/**
 * Tells a mention to leave its entity, with these ties, and to start anew in a group.
 *
 * @param host the entity at whose home the group is sampled, with all that its mentions came from
 */
public record Order(long handle, long[] ties, int group, long host) {
  /** Tells an entity that some of its mentions have an order, and that it goes with them. */
  public record Escort(long entity, long host) {
    void send(Mail mail) {
      mail.post(Decisions.ENTITY_ORDERS, entity).fixed64(host);
    }

    public static void receive(Mail mail, Consumer<Escort> reader) {
      mail.each(
          Decisions.ENTITY_ORDERS, (entity, in) -> reader.accept(new Escort(entity, in.fixed64())));
    }
  }

  void send(Mail mail) {
    mail.post(Decisions.MENTION_ORDERS, handle).longs(ties).varint(group).fixed64(host);
  }

  public static void receive(Mail mail, Consumer<Order> reader) {
    mail.each(
        Decisions.MENTION_ORDERS,
        (handle, in) -> reader.accept(new Order(handle, in.longs(), in.count(), in.fixed64())));
  }
}
