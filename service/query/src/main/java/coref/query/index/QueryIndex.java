package coref.query.index;

import coref.dataflow.Counters;
import coref.dataflow.RowReader;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.plan.Pipeline;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.ids.IdHistoryUpdates;
import coref.model.mentions.Mention;
import coref.query.changelog.EntityLog;
import coref.query.changelog.LogMentionsStage;
import coref.query.names.SearchName;
import coref.query.postings.SizeIndex;
import coref.store.changelog.ChangeLogState;
import coref.store.snapshot.FormatVersions;
import java.util.Set;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile}, each
 * name's {@link NamePostingList}, the {@link FuzzyNameIndex}, the {@link ValueIndex} and the {@link
 * DocumentIndex}. One exchange brings them the changed mentions. A second one brings crowded names
 * the terms that their entities have under other names, and the fuzzy index the names that came or
 * went. If a long list is concerned, a third brings the {@link SizeIndex} the new sizes.
 */
public final class QueryIndex {
  /** A counter: the shards that have {@link IndexTables#POSTPONED_MENTIONS}. */
  public static final String BEHIND = "index_behind";

  private QueryIndex() {}

  /**
   * Processes the epoch's changes, and adds them to the {@link ChangeHistory}. Call it after the
   * search, with the resolution that it gave. The last stage is left deferred.
   */
  public static void update(
      Pipeline workers, ResolutionState resolution, long epoch, PassPosition pass) {
    var unused = update(workers, resolution, epoch, pass, Long.MAX_VALUE, true, new Counters());
  }

  /**
   * The same, with a limit to what mentions that merely move may bring to one shard. Returns {@link
   * #BEHIND}. Unless that is 0, the epoch needs another {@link PassPosition#LAST} pass, which need
   * have no changes of its own.
   *
   * @param logged whether clients can ask for the changes later
   * @param totals takes the counters that {@link ChangeLogState} reads
   */
  public static long update(
      Pipeline workers,
      ResolutionState resolution,
      long epoch,
      PassPosition pass,
      long movableBytes,
      boolean logged,
      Counters totals) {
    boolean onlyPass = pass == PassPosition.ONLY;
    Stage emit = new EmitIndexDeltasStage(resolution, epoch, pass, movableBytes);
    if (!logged) {
      totals.add(ChangeLogState.UNLOGGED, 1);
    }
    // A decision on an earlier epoch's entities may be waiting, and binds by the mentions' log.
    if (pass != PassPosition.REBUILD && (logged || epoch > 1)) {
      emit = emit.then(new LogMentionsStage(resolution.generation(), epoch, onlyPass, logged));
    }
    Stage reportMoves = new IdHistoryUpdates.ReportMovesStage(resolution.generation());
    if (onlyPass) {
      emit = emit.then(reportMoves);
    }
    long behind = run(workers, emit, totals).get(BEHIND);
    PassPosition position = behind > 0 ? PassPosition.EARLIER : pass;
    if (onlyPass && behind > 0) {
      // Another pass has to follow after all, and the last one reports all of the epoch's moves.
      workers.discard(ChangeHistory.FLOWS);
      IdHistoryUpdates.discardReports(workers);
    }
    Stage update =
        new UpdateQueryIndexStage(epoch, position)
            .then(new EntityLog.LogEntitiesStage(epoch, onlyPass));
    Stage last = new IndexSharedTermsStage();
    if (position == PassPosition.EARLIER || position == PassPosition.LAST) {
      update = update.then(new MultiPassChanges.RecordOriginsStage());
    }
    if (position == PassPosition.EARLIER) {
      update = update.then(new IdHistoryUpdates.NoteCorrectionsStage(resolution.generation()));
    }
    if (position == PassPosition.EARLIER || position == PassPosition.REBUILD) {
      Counters updated = run(workers, update, totals);
      workers.add(last);
      storeSizes(workers, updated);
      return behind;
    }
    Stage history = update;
    Stage afterHistory = new IdHistoryUpdates.NoteFormerIdsStage(resolution.generation(), epoch);
    if (position == PassPosition.ONLY) {
      afterHistory = last.then(afterHistory);
    } else {
      // After several passes, the history takes an exchange of its own.
      Stage flows = new MultiPassChanges.SendMentionFlowsStage(resolution);
      run(workers, update.then(flows).then(reportMoves), totals);
      afterHistory = new SizeIndex.StoreSizesStage().then(afterHistory);
      history = last.then(new MultiPassChanges.WriteHistoryStage(epoch));
    }
    if (ChangeDirectory.isKept(workers.sharding())) {
      history = history.then(new ChangeDirectory.ReportListsStage(epoch));
      afterHistory = afterHistory.then(new ChangeDirectory.WriteDirectoryStage(epoch));
    }
    Counters counted = run(workers, history, totals);
    workers.add(afterHistory);
    storeSizes(workers, counted);
    if (position == PassPosition.LAST) {
      workers.add(new MultiPassChanges.ForgetOriginsStage());
    }
    return behind;
  }

  /** Follows a deferred {@link IndexSharedTermsStage}, if that has any sizes to send. */
  private static void storeSizes(Pipeline workers, Counters ofUpdate) {
    if (ofUpdate.get(SizeIndex.OUTDATED) > 0) {
      workers.add(new SizeIndex.StoreSizesStage());
    }
  }

  private static Counters run(Pipeline workers, Stage stage, Counters totals) {
    Counters counted = workers.run(stage);
    counted.sums().keySet().stream()
        .filter(ChangeLogState::reads)
        .forEach(name -> totals.add(name, counted.get(name)));
    return counted;
  }

  /**
   * How many mentions the last snapshot had under the id. Ask before the pass's {@link #update}.
   */
  public static long publishedSize(RowReader home, long entity) {
    byte[] noted = home.get(IndexTables.PREVIOUS_SIZES, entity);
    return noted == null ? new EntityProfile(home, entity).size() : new ByteReader(noted).varint();
  }

  /** Reads the mention as {@link #update} would, to find out whether that throws. */
  public static void read(Mention mention) {
    var unused = SearchName.readings(ProfileDelta.adding(mention).spelling());
  }

  /**
   * Copies the {@link ChangeHistory} out of the query index's files, where {@link
   * FormatVersions#FIRST} has it.
   */
  public static Stage moveHistoryToRecord() {
    return new ChangeHistory.RewriteHistoryStage();
  }

  /**
   * Makes lost redirects again from the {@link ChangeHistory}. A repair of the record must follow.
   */
  public static void recoverRedirects(Workers workers, Set<Integer> damaged) {
    workers.run(new ChangeHistory.SendOlderChangesStage(damaged));
    workers.run(new ChangeHistory.RecoverRedirectsStage(damaged));
  }
}
