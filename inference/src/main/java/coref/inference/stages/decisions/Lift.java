package coref.inference.stages.decisions;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Assignment;
import coref.inference.schema.Channels;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.subentities.Part;
import coref.inference.updates.Revision;
import coref.model.Summary;
import coref.model.codec.ByteReader;

/**
 * Carries out the docket's orders: each mention sends its host its summary with the old ties and
 * with the new, and its entity goes there too. So a sealed mention is reached like any other.
 */
public record Lift(Context context) implements Stage {
  /** A mention that is taken out of its entity, and put into a group. */
  record Lifted(long entity, int group, Revision out, Revision in) {
    static Lifted read(ByteReader in) {
      long handle = in.fixed64();
      Assignment from = Assignment.fromRow(in.bytes());
      return new Lifted(
          from.entity(),
          in.count(),
          new Revision(true, handle, from.page(), in.bytes()),
          new Revision(false, handle, Ids.NONE, in.bytes()));
    }
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Lookup lookup = new Lookup(shard, context.tables());
    Order.receive(
        mail,
        order -> {
          Summary summary = context.model().summarize(lookup.mention(order.handle()));
          long[] old = Tied.replace(shard, order.handle(), order.ties());
          mail.post(Channels.LIFTED, order.host())
              .fixed64(order.handle())
              .bytes(lookup.assignment(order.handle()).toRow())
              .varint(order.group())
              .bytes(Part.pack(summary.tie(old)))
              .bytes(Part.pack(summary.tie(order.ties())));
        });
    Order.Escort.receive(
        mail,
        escort -> {
          byte[] row = shard.get(context.tables().entities(), escort.entity());
          mail.post(Channels.ESCORTS, escort.host()).fixed64(escort.entity()).bytes(row);
        });
  }
}
