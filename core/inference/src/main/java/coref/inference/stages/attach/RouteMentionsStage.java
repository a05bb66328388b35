package coref.inference.stages.attach;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.InferenceTables;
import coref.inference.subentities.MoveUnit;
import coref.inference.superentities.CandidateEdge;
import coref.inference.superentities.NewMention;
import coref.inference.superentities.SuperEntityMember;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.List;

/**
 * Gives each new mention to exactly one owner: the old entity of its strongest edge, or else the
 * home of its name. It does for mentions what {@link
 * coref.inference.superentities.FormSuperEntitiesStage} does for entities.
 */
public record RouteMentionsStage() implements Stage {
  /** A row of {@link InferenceTables#PENDING_MENTIONS}. */
  public record PendingMention(long home, byte[] summary) {
    public static PendingMention of(byte[] row) {
      ByteReader in = new ByteReader(row);
      return new PendingMention(in.fixed64(), in.bytes());
    }

    byte[] toRow() {
      return new ByteWriter(summary.length + 12).fixed64(home).bytes(summary).toBytes();
    }

    /** As an entity of its own, which is how it is scored. */
    public byte[] asEntity(long handle, RoundContext context) {
      MoveUnit unit = MoveUnit.newMention(handle, summary, null);
      return StoredEntity.row(List.of(unit), null, false, context.epoch());
    }
  }

  @Override
  public Channels channels() {
    return new Channels()
        .reads(CandidateEdge.CHANNEL)
        .sends(SuperEntityMember.CHANNEL, NewMention.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LongSet attached = new LongOpenHashSet();
    exchange.forEachKey(
        CandidateEdge.CHANNEL,
        (handle, edges) -> {
          CandidateEdge best = Collections.max(edges, CandidateEdge.LEAST_LIKELY_FIRST);
          if (best.gain() > 0) {
            edges.remove(best);
            byte[] summary =
                PendingMention.of(shard.get(InferenceTables.PENDING_MENTIONS, handle)).summary();
            new SuperEntityMember(
                    handle, summary, best.keys(), best.gain(), CandidateEdge.reprobeKeys(edges))
                .send(best.center(), exchange);
            attached.add(handle);
          }
        });
    shard.scan(
        InferenceTables.PENDING_MENTIONS,
        (handle, row) -> {
          if (!attached.contains(handle)) {
            PendingMention waiting = PendingMention.of(row);
            new NewMention(handle, waiting.summary()).send(waiting.home(), exchange);
          }
          return true;
        });
    shard.clear(InferenceTables.PENDING_MENTIONS);
  }
}
