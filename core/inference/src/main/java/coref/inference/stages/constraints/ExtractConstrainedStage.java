package coref.inference.stages.constraints;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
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
    static final Channel<ExtractedMention> CHANNEL =
        Channel.of("extracted_mentions", ExtractedMention::writeTo, ExtractedMention::read);

    static ExtractedMention of(
        long handle,
        Assignment from,
        RegroupRequest.Group group,
        boolean freed,
        byte[] before,
        byte[] after) {
      return new ExtractedMention(
          from.entity(),
          group,
          freed,
          new SummaryRevision(true, handle, from.page(), before),
          new SummaryRevision(false, handle, EntityIds.NONE, after));
    }

    private void writeTo(ByteWriter out) {
      out.fixed64(oldSummary.handle()).bytes(new Assignment(entity, oldSummary.page()).toRow());
      group
          .writeTo(out)
          .varint(freed ? 1 : 0)
          .bytes(oldSummary.summary())
          .bytes(newSummary.summary());
    }

    private static ExtractedMention read(ByteReader in) {
      long handle = in.fixed64();
      Assignment from = Assignment.fromRow(in.bytes());
      return of(
          handle, from, RegroupRequest.Group.read(in), in.varint() == 1, in.bytes(), in.bytes());
    }
  }

  /** An entity that loses or anchors mentions. */
  record ExtractedEntity(long id, byte[] row) {
    static final Channel<ExtractedEntity> CHANNEL =
        Channel.of(
            "extracted_entities",
            (it, out) -> out.fixed64(it.id).bytes(it.row),
            in -> new ExtractedEntity(in.fixed64(), in.bytes()));
  }

  @Override
  public Channels channels() {
    return new Channels()
        .reads(RegroupRequest.CHANNEL, RegroupRequest.ENTITY_REQUESTS)
        .sends(ExtractedMention.CHANNEL, ExtractedEntity.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    exchange.forEach(
        RegroupRequest.CHANNEL,
        (handle, order) -> {
          Summary summary = context.model().summarize(lookup.mention(handle));
          long[] old = MentionConstraints.replace(shard, handle, order.constraints());
          exchange.send(
              ExtractedMention.CHANNEL,
              order.center(),
              ExtractedMention.of(
                  handle,
                  lookup.assignment(handle),
                  order.group(),
                  ConstraintFactor.liftsSeparation(old, order.constraints()),
                  MoveUnit.pack(summary.withConstraints(old)),
                  MoveUnit.pack(summary.withConstraints(order.constraints()))));
        });
    exchange.forEach(
        RegroupRequest.ENTITY_REQUESTS,
        (entity, center) -> {
          byte[] row = shard.get(context.tables().entities(), entity);
          exchange.send(ExtractedEntity.CHANNEL, center, new ExtractedEntity(entity, row));
        });
  }
}
