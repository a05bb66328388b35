package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.Serializable;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Converts a record from before format 7, which has no former ids. The analysts' merges that stand
 * still bind the mentions of each side, so the ids that they retired get those. Any other retired
 * id keeps its successor.
 */
public final class FormerIdUpgrade {
  private FormerIdUpgrade() {}

  /** The mentions with this end had the id in this epoch, and were merged with the other. */
  private record Side(long end, long epoch, long id, long other) implements Serializable {
    static Side read(ByteReader in) {
      return new Side(in.fixed64(), in.varint(), in.key(), in.key());
    }

    ByteWriter writeTo(ByteWriter out) {
      return out.fixed64(end).varint(epoch).key(id).key(other);
    }

    void send(Exchange exchange) {
      writeTo(exchange.send(MessageChannels.DEPARTURES, id));
    }
  }

  public static void run(Workers workers, int generation) {
    workers.run(new SendSidesStage());
    Map<Long, Side> byEnd = new HashMap<>();
    for (byte[] payload : workers.run(new FindRetiredSidesStage()).payloads()) {
      Side side = Side.read(new ByteReader(payload));
      byEnd.put(side.end, side);
    }
    if (!byEnd.isEmpty()) {
      workers.run(new NoteSidesStage(byEnd));
      FormerIdRecovery.recount(workers, generation);
    }
  }

  private record SendSidesStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.clear(InferenceTables.REVOKED_SIDES);
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            Decision merge = state.decision();
            if (state.isActive() && merge.entities().size() == 2) {
              long first = EntityIds.parse(merge.entities().get(0));
              long second = EntityIds.parse(merge.entities().get(1));
              new Side(merge.number(), merge.epoch(), first, second).send(exchange);
              new Side(Bindings.secondSide(merge.number()), merge.epoch(), second, first)
                  .send(exchange);
            }
            return true;
          });
    }
  }

  /** Its payloads are the newest side of each retired id. */
  private record FindRetiredSidesStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.DEPARTURES,
          Side::read,
          (id, sides) -> {
            if (shard.get(InferenceTables.REDIRECTS, id) != null) {
              Side newest = Collections.max(sides, Comparator.comparingLong(Side::epoch));
              counters.addPayload(newest.writeTo(new ByteWriter()).toBytes());
            }
          });
    }
  }

  private record NoteSidesStage(Map<Long, Side> byEnd) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Long2IntOpenHashMap sampled = new Long2IntOpenHashMap();
      shard.scan(
          InferenceTables.BINDINGS,
          (handle, row) -> {
            for (long end : new ByteReader(row).longs()) {
              Side side = byEnd.get(end);
              if (side != null && sampled.addTo(end, 1) < RetiredIds.SAMPLED_MENTIONS) {
                new FormerId(side.id, side.other).addTo(shard, handle);
              }
            }
            return true;
          });
    }
  }
}
