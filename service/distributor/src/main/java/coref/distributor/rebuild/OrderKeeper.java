package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.model.mentions.Mention;
import coref.store.Orders;
import coref.store.Storage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.RecentOrders;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * No snapshot is published before each of its erasures, decisions and revocations is among the
 * {@link Orders}. So they outlast a salvage, whether or not a gateway lived to answer for them.
 */
public record OrderKeeper(
    Storage storage, EpochWorkers.Factory workers, InferenceSettings settings) {
  private static final Report<byte[]> PARTS = Report.ofBytes("order_parts");
  private static final Report<byte[]> ORPHANED = Report.ofBytes("orphaned_decisions");

  /**
   * Copies those that the next snapshot adds. After a salvage, a restore or an upgrade that is all
   * of its record's.
   *
   * @param log what lies between the two snapshots' cuts
   * @return the next snapshot with its {@link RecentOrders}
   */
  public Manifest keep(Manifest published, Manifest next, MentionInput log) throws IOException {
    Provenance source = next.provenance();
    Map<String, Long> totals = next.report().totals();
    RecentOrders recent = published.provenance().orders();
    boolean salvages = source.salvage() != null && source.salvage().epoch() == next.epoch();
    if (salvages) {
      recent = recent.replacedBy(copy(next, new ListRecordStage(), source.salvage().salt()));
      // Those are its newest orders, so that none makes room before the decision that it ends.
      recent = recent.plus(ownRevocations(next).stream().map(OrderKeeper::withoutText).toList());
    } else if (source.restore() != null && source.restore().epoch() == next.epoch()) {
      recent = recent.replacedBy(copy(next, new ListRecordStage(), source.restore().salt()));
    } else if (!source.format().equals(published.provenance().format())) {
      recent = recent.replacedBy(copy(next, new ListRecordStage(), Orders.OWN));
    } else if (totals.getOrDefault(CounterNames.ERASED, 0L) > 0
        || totals.getOrDefault(DecisionStages.DECISION_EVENTS, 0L) > 0) {
      recent = recent.plus(copy(next, new ListLogStage(log), Orders.OWN));
    }
    // A salvage has just copied its own, which must not count unless it is published.
    if (!salvages && totals.getOrDefault(DecisionStages.ORPHANED, 0L) > 0) {
      recent = recent.plus(orderOwnRevocations(next));
    }
    return next.with(source.with(recent));
  }

  /**
   * Like a gateway's, they go to the log first. So they take effect, as their copies say, even if
   * this snapshot is never published and the next attempt finds the mention sent again.
   */
  private List<LogEntry> orderOwnRevocations(Manifest next) throws IOException {
    List<DecisionEvent> revocations = ownRevocations(next);
    try (IngestLog.Appender log = storage.log().appender()) {
      revocations.stream()
          .map(LogEntry::of)
          .map(log::append)
          .toList()
          .forEach(CompletableFuture::join);
    }
    List<LogEntry> orders = revocations.stream().map(OrderKeeper::withoutText).toList();
    Orders.keep(orders, storage.access());
    return orders;
  }

  private List<DecisionEvent> ownRevocations(Manifest next) throws IOException {
    try (EpochWorkers running = workers.begin(next, settings.sliceMentions())) {
      return running.run(new ListOrphanedStage()).reports(ORPHANED).stream()
          .map(DecisionState::fromRow)
          .map(state -> new DecisionEvent(state.decision(), true, state.revoked()))
          .toList();
    }
  }

  private static LogEntry withoutText(DecisionEvent event) {
    return LogEntry.of(event.withoutText());
  }

  private List<LogEntry> copy(Manifest next, Stage listing, long salt) throws IOException {
    try (EpochWorkers running = workers.begin(next, settings.sliceMentions())) {
      List<byte[]> parts = running.run(listing).reports(PARTS);
      Orders.append(parts, salt, storage.access());
      return Orders.entriesIn(parts);
    }
  }

  private static List<LogEntry> erasureOf(String id) {
    return LogEntry.of(List.of(Mention.tombstone(id)));
  }

  private record ListRecordStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      List<LogEntry> entries = new ArrayList<>();
      shard.scan(
          InferenceTables.ERASED,
          (handle, id) -> entries.addAll(erasureOf(new ByteReader(id).string())));
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState.fromRow(row).events().forEach(event -> entries.add(LogEntry.of(event)));
            return true;
          });
      Orders.partsOf(entries).forEach(part -> counters.report(PARTS, part));
    }
  }

  private record ListOrphanedStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            if (DecisionState.fromRow(row).isOrphaned()) {
              counters.report(ORPHANED, row);
            }
            return true;
          });
    }
  }

  private record ListLogStage(MentionInput log) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      List<LogEntry> entries = new ArrayList<>();
      log.read(
          shard.index(),
          shard.sharding().shards(),
          mention -> {
            if (mention.isTombstone()) {
              entries.addAll(erasureOf(mention.id()));
            }
          },
          event -> entries.add(LogEntry.of(event.withoutText())));
      Orders.partsOf(entries).forEach(part -> counters.report(PARTS, part));
    }
  }
}
