package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.subentities.MoveUnit;
import coref.inference.updates.SummaryRevision;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;

/**
 * Carries out the {@link RegroupRequest}s. Each mention sends the center its summary with the old
 * constraints and with the new, and its entity is sent there too. So a mention inside a collapsed
 * sub-entity is reached like any other.
 */
public record ExtractConstrainedStage(RoundContext context) implements Stage {
  /**
   * A mention that is taken out of its entity, and put into a group.
   *
   * @param freed whether it has lost a "different"
   */
  record ExtractedMention(
      long entity,
      RegroupRequest.Group group,
      boolean freed,
      SummaryRevision oldSummary,
      SummaryRevision newSummary) {
    static ExtractedMention read(ByteReader in) {
      long handle = in.fixed64();
      Assignment from = Assignment.fromRow(in.bytes());
      return new ExtractedMention(
          from.entity(),
          RegroupRequest.Group.read(in),
          in.varint() == 1,
          new SummaryRevision(true, handle, from.page(), in.bytes()),
          new SummaryRevision(false, handle, EntityIds.NONE, in.bytes()));
    }
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    RegroupRequest.receive(
        exchange,
        order -> {
          Summary summary = context.model().summarize(lookup.mention(order.handle()));
          long[] old = MentionConstraints.replace(shard, order.handle(), order.constraints());
          ByteWriter out =
              exchange
                  .send(MessageChannels.EXTRACTED_MENTIONS, order.center())
                  .fixed64(order.handle())
                  .bytes(lookup.assignment(order.handle()).toRow());
          order
              .group()
              .writeTo(out)
              .varint(ConstraintFactor.liftsSeparation(old, order.constraints()) ? 1 : 0)
              .bytes(MoveUnit.pack(summary.withConstraints(old)))
              .bytes(MoveUnit.pack(summary.withConstraints(order.constraints())));
        });
    RegroupRequest.EntityRequest.receive(
        exchange,
        request -> {
          byte[] row = shard.get(context.tables().entities(), request.entity());
          exchange
              .send(MessageChannels.EXTRACTED_ENTITIES, request.center())
              .fixed64(request.entity())
              .bytes(row);
        });
  }
}
