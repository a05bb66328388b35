package coref.query.index;

import static coref.dataflow.plan.Plan.await;
import static coref.dataflow.plan.Plan.discard;
import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.sequence;
import static coref.dataflow.plan.Plan.stage;
import static coref.dataflow.plan.Plan.stopIf;
import static coref.dataflow.plan.Plan.when;

import coref.dataflow.Counters;
import coref.dataflow.Precomputations;
import coref.dataflow.RowReader;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.plan.Pipeline;
import coref.dataflow.plan.Plan;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.ids.IdHistoryUpdates;
import coref.inference.stages.ids.IdHistoryUpdates.NoteCorrectionsStage;
import coref.inference.stages.ids.IdHistoryUpdates.NoteFormerIdsStage;
import coref.inference.stages.ids.IdHistoryUpdates.ReportMovesStage;
import coref.model.mentions.Mention;
import coref.query.changelog.EntityLog.LogEntitiesStage;
import coref.query.changelog.LogMentionsStage;
import coref.query.index.ChangeDirectory.ReportListsStage;
import coref.query.index.ChangeDirectory.WriteDirectoryStage;
import coref.query.index.IndexSharedTermsStage.IndexAllTermsStage;
import coref.query.index.MultiPassChanges.ForgetOriginsStage;
import coref.query.index.MultiPassChanges.RecordOriginsStage;
import coref.query.index.MultiPassChanges.SendMentionFlowsStage;
import coref.query.index.MultiPassChanges.WriteHistoryStage;
import coref.query.names.SearchName;
import coref.query.postings.SizeIndex;
import coref.query.postings.SizeIndex.StoreSizesStage;
import coref.store.changelog.ChangeLogState;
import coref.store.snapshot.FormatVersions;
import java.util.Set;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile}, each
 * name's {@link NamePostingList}, the {@link FuzzyNameIndex}, the {@link ValueIndex} and the {@link
 * DocumentIndex}. One exchange brings them the changed mentions. A second one brings crowded names
 * the terms that their entities have gained, and the fuzzy index the names that came or went. If a
 * long list is concerned, a third brings the {@link SizeIndex} the new sizes, and crowded names the
 * terms of their new entities.
 */
public final class QueryIndex {
  /** A counter: the shards that have {@link IndexTables#POSTPONED_MENTIONS}. */
  public static final String BEHIND = "index_behind";

  private static final String NAME = "update the query index";

  private static final Plan<QueryIndex> AWAIT = await(QueryIndex::take);

  private static final Plan<QueryIndex> EMIT =
      stage(
          EmitIndexDeltasStage.class,
          it -> new EmitIndexDeltasStage(it.resolution, it.epoch, it.pass, it.movableBytes));

  /** A decision on an earlier epoch's entities may be waiting, and binds by the mentions' log. */
  private static final Plan<QueryIndex> LOG_MENTIONS =
      when(
          "there is a change log",
          it -> it.logged || it.epoch > 1,
          stage(
              LogMentionsStage.class,
              it -> new LogMentionsStage(it.generation(), it.epoch, it.isOnlyPass(), it.logged)));

  private static final Plan<QueryIndex> REPORT_MOVES =
      stage(ReportMovesStage.class, it -> new ReportMovesStage(it.generation()));

  private static final Plan<QueryIndex> RECORD_ORIGINS =
      stage(RecordOriginsStage.class, it -> new RecordOriginsStage());

  private static final Plan<QueryIndex> SHARED_TERMS =
      stage(IndexSharedTermsStage.class, it -> new IndexSharedTermsStage());

  private static final Plan<QueryIndex> STORE_SIZES =
      sequence(
          stage(StoreSizesStage.class, it -> new StoreSizesStage()),
          stage(IndexAllTermsStage.class, it -> new IndexAllTermsStage()));

  private static final Plan<QueryIndex> STORE_OUTDATED_SIZES =
      when("a long list has an outdated size", it -> it.outdatedSizes > 0, STORE_SIZES);

  private static final Plan<QueryIndex> REPORT_LISTS =
      when(
          "the shards are many",
          it -> ChangeDirectory.isKept(it.sharding),
          stage(ReportListsStage.class, it -> new ReportListsStage(it.epoch)));

  private static final Plan<QueryIndex> END_HISTORY =
      sequence(
          stage(NoteFormerIdsStage.class, it -> new NoteFormerIdsStage(it.generation(), it.epoch)),
          when(
              "the shards are many",
              it -> ChangeDirectory.isKept(it.sharding),
              stage(WriteDirectoryStage.class, it -> new WriteDirectoryStage(it.epoch))));

  /** The history is left to the epoch's last pass, which reports all of the epoch's moves. */
  private static final Plan<QueryIndex> UPDATE_WITHOUT_HISTORY =
      sequence(
          apply(PassPosition.EARLIER),
          RECORD_ORIGINS,
          stage(NoteCorrectionsStage.class, it -> new NoteCorrectionsStage(it.generation())),
          AWAIT,
          SHARED_TERMS,
          STORE_OUTDATED_SIZES);

  private static final Plan<QueryIndex> ONLY =
      named(
          NAME,
          EMIT,
          LOG_MENTIONS,
          REPORT_MOVES,
          AWAIT,
          stopIfBehind(sequence(discard(ChangeHistory.FLOWS), IdHistoryUpdates.discardReports())),
          apply(PassPosition.ONLY),
          REPORT_LISTS,
          AWAIT,
          SHARED_TERMS,
          END_HISTORY,
          STORE_OUTDATED_SIZES);

  private static final Plan<QueryIndex> EARLIER =
      named(NAME, EMIT, LOG_MENTIONS, AWAIT, UPDATE_WITHOUT_HISTORY);

  /** After several passes, the history takes an exchange of its own. */
  private static final Plan<QueryIndex> LAST =
      named(
          NAME,
          EMIT,
          LOG_MENTIONS,
          AWAIT,
          stopIfBehind(sequence()),
          apply(PassPosition.LAST),
          RECORD_ORIGINS,
          stage(SendMentionFlowsStage.class, it -> new SendMentionFlowsStage(it.resolution)),
          REPORT_MOVES,
          SHARED_TERMS,
          stage(WriteHistoryStage.class, it -> new WriteHistoryStage(it.epoch)),
          REPORT_LISTS,
          AWAIT,
          STORE_SIZES,
          END_HISTORY,
          stage(ForgetOriginsStage.class, it -> new ForgetOriginsStage()));

  private static final Plan<QueryIndex> REBUILD =
      named(NAME, EMIT, apply(PassPosition.REBUILD), AWAIT, SHARED_TERMS, STORE_OUTDATED_SIZES);

  private final Sharding sharding;
  private final ResolutionState resolution;
  private final long epoch;
  private final PassPosition pass;
  private final long movableBytes;
  private final boolean logged;
  private final Counters totals;
  private long behind;
  private long outdatedSizes;

  private QueryIndex(
      Sharding sharding,
      ResolutionState resolution,
      long epoch,
      PassPosition pass,
      long movableBytes,
      boolean logged,
      Counters totals) {
    this.sharding = sharding;
    this.resolution = resolution;
    this.epoch = epoch;
    this.pass = pass;
    this.movableBytes = movableBytes;
    this.logged = logged;
    this.totals = totals;
  }

  /**
   * Processes the epoch's changes, and adds them to the {@link ChangeHistory}. Call it after the
   * search, with the resolution that it gave. The last stages are left in the pipeline.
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
    if (!logged) {
      totals.add(ChangeLogState.UNLOGGED, 1);
    }
    QueryIndex update =
        new QueryIndex(workers.sharding(), resolution, epoch, pass, movableBytes, logged, totals);
    planOf(pass).run(update, workers);
    return update.behind;
  }

  /** What an {@link #update} needs of each new body, and can be computed ahead. */
  public static Precomputations.Computation earlyIndexing() {
    return new IndexedMention.EarlyIndexing();
  }

  /** Whether the stage has the first part of an {@link #update}. */
  public static boolean begins(Stage stage) {
    return stage.channels().sent().contains(ProfileDelta.CHANNEL.name());
  }

  /** The plan of {@link #update}, as text. */
  public static String describe(PassPosition pass) {
    return planOf(pass).toString();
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

  private static Plan<QueryIndex> planOf(PassPosition pass) {
    return switch (pass) {
      case ONLY -> ONLY;
      case EARLIER -> EARLIER;
      case LAST -> LAST;
      case REBUILD -> REBUILD;
    };
  }

  private static Plan<QueryIndex> apply(PassPosition position) {
    return sequence(
        stage(UpdateQueryIndexStage.class, it -> new UpdateQueryIndexStage(it.epoch, position)),
        stage(LogEntitiesStage.class, it -> new LogEntitiesStage(it.epoch, it.isOnlyPass())));
  }

  private static Plan<QueryIndex> stopIfBehind(Plan<QueryIndex> discardHistory) {
    return stopIf(
        "a list was sent too much",
        it -> it.behind > 0,
        sequence(discardHistory, UPDATE_WITHOUT_HISTORY)
            .abridged("index what was sent, and leave the rest to a further pass"));
  }

  private void take(Counters results) {
    behind += results.get(BEHIND);
    outdatedSizes += results.get(SizeIndex.OUTDATED);
    results.sums().keySet().stream()
        .filter(ChangeLogState::reads)
        .forEach(name -> totals.add(name, results.get(name)));
  }

  private boolean isOnlyPass() {
    return pass == PassPosition.ONLY;
  }

  private int generation() {
    return resolution.generation();
  }
}
