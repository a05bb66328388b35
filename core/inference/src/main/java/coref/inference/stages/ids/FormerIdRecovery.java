package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Makes what {@link RetiredIds} needs from the mentions' former ids, in a restore or a salvage. */
public final class FormerIdRecovery {
  private static final String SIDES = "merge_sides_imported";

  private FormerIdRecovery() {}

  /** Sends a line of an export to its mention. {@link #importSent} must follow. */
  public static void send(String mention, byte[] row, Exchange exchange) {
    exchange
        .send(MessageChannels.DEPARTURES, ShardLookup.keyOf(mention))
        .string(mention)
        .bytes(row);
  }

  /**
   * The export's assignments and redirects have to be stored already. Returns whether any line has
   * a side of a merge.
   */
  public static boolean importSent(Workers workers) {
    Counters imported = workers.run(new ImportFormerIdsStage());
    workers.run(new IdShareUpdates.StoreSharesStage());
    return imported.get(SIDES) > 0;
  }

  /** Before the repair of a record: an id is retired if any mention still says so. */
  public static void markRetired(Workers workers) {
    workers.run(new SendFormerIdsStage());
    workers.run(new MarkRetiredStage());
  }

  /**
   * Counts all shares anew, and redirects by them. An id that has lost all of its shares leads
   * nowhere, since it could no longer follow its mentions. One that had none keeps its redirect.
   * Mentions lose the sides of the ids that they have left.
   */
  public static void recount(Workers workers, int generation) {
    workers.run(new CountFormerIdsStage(generation));
    workers.run(new RedirectStage());
  }

  private record ImportFormerIdsStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      IdShareUpdates updates = new IdShareUpdates(exchange);
      exchange.forEach(
          MessageChannels.DEPARTURES,
          (key, in) -> {
            long handle = lookup.handleOf(in.string());
            Assignment assignment = lookup.assignment(handle);
            if (assignment != null && IdHistory.of(shard, handle).isEmpty()) {
              IdHistory history = IdHistory.fromRow(in.bytes());
              history.store(shard, handle);
              updates.count(history, assignment.entity(), 1);
              counters.add(SIDES, history.sides().size());
            }
          });
      updates.flush();
    }
  }

  private record SendFormerIdsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.FORMER_IDS,
          (handle, row) -> {
            List<FormerId> former = IdHistory.fromRow(row).former();
            former.forEach(one -> exchange.send(MessageChannels.DEPARTURES, one.id()));
            return true;
          });
    }
  }

  private record MarkRetiredStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          MessageChannels.DEPARTURES,
          (id, in) -> {
            if (shard.get(InferenceTables.REDIRECTS, id) == null) {
              ShardLookup.redirect(id, id, shard);
            }
          });
    }
  }

  private record CountFormerIdsStage(int generation) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      IdShareUpdates updates = new IdShareUpdates(exchange);
      shard.scan(
          InferenceTables.ID_SHARES,
          (id, row) -> {
            // As a change, this has the id redirected even if no mention reports it.
            IdShare.fromRow(row).forEach(share -> updates.add(id, share.times(-1)));
            return true;
          });
      LongList outdated = new LongArrayList();
      shard.scan(
          InferenceTables.FORMER_IDS,
          (handle, row) -> {
            long entity = Assignment.entityOf(lookup.assignment(handle));
            IdHistory history = IdHistory.fromRow(row);
            if (entity == EntityIds.NONE || history.moveTo(entity)) {
              outdated.add(handle);
            }
            updates.count(history, entity, 1);
            return true;
          });
      updates.flush();
      for (long handle : outdated) {
        long entity = Assignment.entityOf(lookup.assignment(handle));
        IdHistory history =
            entity == EntityIds.NONE ? new IdHistory() : IdHistory.of(shard, handle);
        history.moveTo(entity);
        history.store(shard, handle);
      }
    }
  }

  private record RedirectStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      RetiredIds.follow(shard, exchange, redirect -> {});
    }
  }
}
