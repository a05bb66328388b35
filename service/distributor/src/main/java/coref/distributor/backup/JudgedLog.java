package coref.distributor.backup;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.admission.SentBody;
import coref.inference.stages.replay.PastVerdicts;
import coref.model.mentions.Mention;
import coref.store.backup.Backup;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.PointName;
import coref.store.backup.ReplayedLog;
import coref.store.backup.timeline.RestorePlan;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.lsm.ShardView;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Gives the rows of a backup's log their {@link PastVerdicts}, if an earlier version may have told
 * corrections from strangers by another rule.
 */
record JudgedLog(LaterRecord later, InferenceSettings settings, Backup backup, RestorePlan plan) {
  /** A stream with its position, and then an id whose verdict is unknown, if there is one. */
  private static final Report<byte[]> STAMPED = Report.ofBytes("stamped_streams");

  private static final String GUARDED = "guarded";

  /** The streams that the restore replays on this snapshot. */
  Cut after(Manifest saved) throws IOException {
    Cut log = new Cut(later.base().log());
    // What only waited has never been judged.
    if (plan.reached().epoch() == saved.epoch()
        || saved.provenance().format().judgesRowsAsToday()) {
      return log;
    }
    long lastOld = lastEpochBefore(FormatVersions::judgesRowsAsToday);
    PointName next =
        backup.catalog().wholePoints().stream()
            .filter(it -> it.epoch() >= plan.reached().epoch())
            .findFirst()
            .orElse(plan.newest());
    // Only the verdicts on a table's rows have to be read from a later snapshot.
    Manifest witness = hasGuardedRows(log, lastOld) ? backup.manifest(next.epoch()) : saved;
    StampStage stamp =
        new StampStage(
            later.epoch(),
            lastOld,
            witness.changeLog().since(),
            BackupPoint.PublishedCut.of(witness).lastSalvage() > saved.epoch(),
            saved.sharding(),
            later.base().substitutedIn(saved.segments().stream().map(Segment::recordOf).toList()));

    SortedMap<Long, Cut.StreamPosition> streams = new TreeMap<>();
    for (byte[] note :
        later.read(witness, workers -> stampAll(log, stamp, workers)).reports(STAMPED)) {
      ByteReader in = new ByteReader(note);
      streams.put(in.fixed64(), new Cut.StreamPosition(in.varint(), in.varint()));
      if (in.hasMore()) {
        throw new BackupRefusedException(
            ("An earlier version of coref wrote this backup, and it does not tell whether that took"
                    + " a row for the mention \"%s\" as a correction, or listed it as a conflict."
                    + " Give the time %s or %s.")
                .formatted(
                    in.string(),
                    Instant.ofEpochMilli(backup.point(plan.base()).ownEpoch().publishedAt()),
                    Instant.ofEpochMilli(backup.point(next).ownEpoch().publishedAt())));
      }
    }
    return new Cut(streams);
  }

  /** The last replayed epoch whose filings version 0.4.0 may have numbered, or 0. */
  long pastNumberingUpTo(Manifest saved) throws IOException {
    return FormatVersions.numbersPartiesAsToday(saved.provenance().format().model())
        ? 0
        : lastEpochBefore(FormatVersions::numbersPartiesAsToday);
  }

  /** The one before the upgrade to such a model format, or else the last that is replayed. */
  private long lastEpochBefore(IntPredicate isUpgraded) throws IOException {
    for (PointName name : backup.catalog().points()) {
      if (name.epoch() > plan.base().epoch()) {
        for (BackupPoint.PublishedCut cut : backup.point(name).epochs()) {
          if (isUpgraded.test(cut.model())) {
            return cut.epoch() - 1;
          }
        }
      }
      if (name.epoch() >= plan.reached().epoch()) {
        break;
      }
    }
    return plan.reached().epoch();
  }

  private boolean hasGuardedRows(Cut log, long upTo) throws IOException {
    try (EpochWorkers running = later.workers().begin(later.empty(), 0)) {
      return running
              .run(new CountStage(new ReplayedMentions(log, Mention::guarded, 0), upTo))
              .get(GUARDED)
          > 0;
    }
  }

  private Counters stampAll(Cut log, StampStage stamp, Workers workers) {
    int shares = settings.passes(log.mentionsSince(Cut.EMPTY), workers.sharding().shards());
    Counters notes = new Counters();
    for (int share = 0; share < shares; share++) {
      // The parties of filings are numbered only by the replay itself.
      workers.run(
          ReadMentionsStage.withoutNotes(
              new ReplayedMentions(log).split(share, shares), settings.taskBytes()));
      notes.add(workers.run(stamp));
    }
    return notes;
  }

  private record CountStage(ReplayedMentions mentions, long upTo) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      mentions.readWithEpochs(
          shard.index(),
          shard.sharding().shards(),
          (row, epoch) -> counters.add(GUARDED, epoch <= upTo ? 1 : 0),
          event -> {});
    }
  }

  /**
   * Stores the bodies that it is sent as a new stream. Its note has that stream's position, and
   * then an id whose verdict cannot be told, if there is one.
   *
   * @param base the record of each shard that the replay begins with. Later ones are parts of those
   */
  private record StampStage(
      long epoch,
      long otherRuleUpTo,
      long loggedSince,
      boolean isSalvaged,
      Sharding baseSharding,
      List<List<Segment>> base)
      implements Stage.MailDriven {
    @Override
    public boolean waitsForStorage() {
      return true;
    }

    @Override
    public Channels channels() {
      return new Channels().reads(SentBody.CHANNEL, SentBody.PARTIES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      PastVerdicts verdicts =
          new PastVerdicts(shard, otherRuleUpTo, loggedSince, mark -> mark, isSalvaged);
      TreeSet<String> unknown = new TreeSet<>();
      int whole = baseSharding.shardOf(shard.sharding().firstKey(shard.index()));
      TaskEnvironment environment = TaskEnvironment.current();
      try (ShardView before = environment.segments().open(base.get(whole))) {
        var stream =
            ReplayedLog.store(
                out -> {
                  exchange.forEach(SentBody.PARTIES, (key, party) -> write(party, out));
                  exchange.forEachKey(
                      SentBody.CHANNEL,
                      (key, sent) ->
                          verdicts
                              .judge(
                                  sent,
                                  handle -> before.get(InferenceTables.MENTIONS, handle),
                                  it -> write(it, out))
                              .filter(id -> unknown.isEmpty())
                              .ifPresent(unknown::add));
                },
                environment,
                epoch);
        ByteWriter note = new ByteWriter().fixed64(stream.getKey());
        note.varint(stream.getValue().entries()).varint(stream.getValue().mentions());
        unknown.forEach(note::string);
        counters.report(STAMPED, note.toBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static void write(SentBody sent, Consumer<LogEntry> out) {
      out.accept(ReplayedLog.mark(sent.verdict().stamp(sent.epoch())));
      out.accept(new LogEntry(1, sent.body()));
    }
  }
}
