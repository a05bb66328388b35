package coref.inference.stages.attach;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Channels;
import coref.inference.schema.Tables;
import coref.inference.subentities.Part;
import coref.inference.superentities.Arrival;
import coref.inference.superentities.Edge;
import coref.inference.superentities.Visit;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.List;

/**
 * Gives each new mention to exactly one owner: the old entity of its strongest edge, or else the
 * home of its name. It does for mentions what {@link coref.inference.superentities.Place} does for
 * entities.
 */
public record Route(Context context) implements Stage {
  /** A row of {@link Tables#ARRIVALS}. */
  public record Waiting(long home, byte[] summary) {
    public static Waiting of(byte[] row) {
      ByteReader in = new ByteReader(row);
      return new Waiting(in.fixed64(), in.bytes());
    }

    byte[] toRow() {
      return new ByteWriter(summary.length + 12).fixed64(home).bytes(summary).toBytes();
    }

    /** As an entity of its own, which is how it is scored. */
    public byte[] asEntity(long handle, Context context) {
      Part part = Part.arrival(handle, summary, null);
      return StoredEntity.row(List.of(part), null, false, context.epoch());
    }
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    LongSet attached = new LongOpenHashSet();
    mail.byKey(
        Channels.EDGES,
        Edge::read,
        (handle, edges) -> {
          Edge best = Collections.max(edges, Edge.WEAKEST_FIRST);
          if (best.gain() > 0) {
            edges.remove(best);
            byte[] summary = Waiting.of(shard.get(Tables.ARRIVALS, handle)).summary();
            new Visit(handle, summary, best.keys(), best.gain(), Edge.firstKeys(edges))
                .send(best.host(), mail);
            attached.add(handle);
          }
        });
    shard.scan(
        Tables.ARRIVALS,
        (handle, row) -> {
          if (!attached.contains(handle)) {
            Waiting waiting = Waiting.of(row);
            new Arrival(handle, waiting.summary()).send(waiting.home(), mail);
          }
          return true;
        });
    shard.clear(Tables.ARRIVALS);
  }
}
