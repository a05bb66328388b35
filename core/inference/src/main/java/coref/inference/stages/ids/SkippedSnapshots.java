package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IdHistory.Share;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.Redirect;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A restore to a time replays many epochs as one, so it never sees whom an id was shown for in
 * between. A later backup tells which ids became ambiguous through those snapshots. Each of them is
 * given a snapshot of which no entity has half, so that it answers 300 again.
 *
 * @param base the epoch of the snapshot on which the log is replayed
 * @param reached the last epoch that is replayed
 */
public record SkippedSnapshots(long base, long reached) {
  private static final Report<Long> AMBIGUOUS = Report.ofLong("ambiguous_ids");

  /** Reads the record of the later backup. */
  public List<Long> findAmbiguousIds(Workers later) {
    return later.run(new FindStage(base, reached)).reports(AMBIGUOUS);
  }

  /** Notes them in the record of the base, for the next epoch to settle. */
  public Stage note(List<Long> ids) {
    return new NoteStage(base, List.copyOf(ids));
  }

  /** Has the entities of the noted ids choose their ids again. Returns whether there were any. */
  static boolean settle(Shard shard, SettleIds.PublishedSizes sizes, Exchange exchange) {
    Map<Long, Long> noted = new TreeMap<>();
    shard.scan(
        InferenceTables.IDS_IN_DOUBT,
        (id, row) -> noted.put(id, new ByteReader(row).varint()) == null);
    noted.forEach(
        (id, base) -> {
          shard.delete(InferenceTables.IDS_IN_DOUBT, id);
          long size = sizes.of(shard, id);
          if (size > 0) {
            addUnknownSnapshot(IdHistory.of(shard, id).orUnchanged(size, base), size, base)
                .store(shard);
            exchange.send(
                MoveReports.ArrivalCounts.CHANNEL, id, new MoveReports.ArrivalCounts(0, 0));
          }
        });
    return !noted.isEmpty();
  }

  /** Most of its mentions count for nobody. */
  private static IdHistory addUnknownSnapshot(IdHistory history, long size, long base) {
    int view = history.views().size();
    IdHistory.View last = history.views().get(view - 1);
    long unknown = Math.max(size, last.size()) + 1;
    history.addSnapshot(Math.max(base, last.start()) + 1, size + unknown, unknown);
    history.add(new Share(EntityIds.NONE, view, view + 1, Role.GONE), unknown);
    return history;
  }

  private record FindStage(long base, long reached) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.REDIRECTS,
          (id, row) -> {
            if (Redirect.fromRow(id, row).isAmbiguous() && isAffected(IdHistory.of(shard, id))) {
              counters.report(AMBIGUOUS, id);
            }
            return true;
          });
    }

    /** Whether a skipped snapshot showed the id for other mentions, and a later one retired it. */
    private boolean isAffected(IdHistory history) {
      return history.wasRetiredAt(reached)
          && history.views().stream()
              .skip(1)
              .anyMatch(view -> view.size() > 0 && base < view.start() && view.start() <= reached);
    }
  }

  private record NoteStage(long base, List<Long> ids) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      for (long id : ids) {
        if (shard.sharding().shardOf(id) == shard.index()) {
          shard.put(InferenceTables.IDS_IN_DOUBT, id, new ByteWriter().varint(base).toBytes());
        }
      }
    }
  }
}
