package coref.distributor;

import static coref.store.snapshot.DataLoss.Kind.DERIVED;
import static coref.store.snapshot.DataLoss.Kind.RECORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.WorkerFailure;
import coref.distributor.rebuild.RebuildPassExecutor;
import coref.distributor.rebuild.SnapshotRebuilder;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.updates.SubEntityExpander;
import coref.model.Decision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.query.ChangeFeed;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.index.EntityChange;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.results.QuarantinedMention;
import coref.query.shard.ShardQueryHandler;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.export.SnapshotClaim;
import coref.store.log.LogEntry;
import coref.store.lsm.ShardView;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds 900 mentions in slices of 100 for each shard. One entity has 600 of them. */
@Tag("slow")
final class SnapshotRebuilderTest {
  private static final InferenceSettings SEARCH = InferenceSettings.STANDARD.withSliceMentions(100);
  private static final int LARGE = 600;

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private EpochBuilder builder;
  private Manifest original;
  private int passes;

  @BeforeEach
  void resolve() throws IOException {
    local = new LocalTestEnvironment(folder, 2);
    builder =
        new EpochBuilder(
            local.environment,
            (base, mentions) -> {
              passes++;
              return local.workers.begin(base, mentions);
            },
            SEARCH,
            models -> EpochBuilder.inference(models, SEARCH));
    List<Mention> mentions = new ArrayList<>();
    IntStream.range(0, 300).forEach(i -> mentions.add(mention("m" + i, i / 3)));
    IntStream.range(0, LARGE).forEach(i -> mentions.add(mention("large" + i, 1000)));
    mentions.add(mention("m0", 2000));
    original = next(local.storage.pointer().latest(), LogEntry.of(mentions));
    original =
        next(
            original,
            List.of(
                ruling(Decision.Kind.SAME, "m3", "m6", 1),
                ruling(Decision.Kind.SAME, "m9", "m12", 2),
                ruling(Decision.Kind.DIFFERENT, "m9", "m12", 3)));
    passes = 0;
  }

  @AfterEach
  void close() {
    local.close();
  }

  @Test
  void aRestoreThatRunsOutOfMemoryIsRefused() throws IOException {
    try (LocalTestEnvironment small = new LocalTestEnvironment(folder.resolve("small"), 2)) {
      RestoreStaging staging = new RestoreStaging(small.storage.blobs());
      staging.submit(
          new RestoreSubmission(new SnapshotClaim(1, 1, 1, 0, null), 0, 1, 0, List.of()));
      EpochWorkers.Factory failing =
          (base, mentions) -> {
            throw new OutOfMemoryError();
          };
      SnapshotRebuilder rebuilder = new SnapshotRebuilder(small.environment, failing, SEARCH);
      Manifest empty = small.storage.pointer().latest();
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(rebuilder.jobFor(empty, true).orElseThrow()::run)
            .isInstanceOf(OutOfMemoryError.class);
      }
      assertThat(staging.state().refusal()).contains("memory is too small");
    }
  }

  @Test
  void withEveryDerivedSegmentLostTheSameEntitiesComeBackWithTheSameScore() throws IOException {
    List<Object> answers = answers(original);
    Set<Long> lost = delete(derivedBlobs());

    Manifest rebuilt = builder.rebuilder().rebuild(original, lost::contains);

    assertThat(rebuilt.resolution())
        .usingRecursiveComparison()
        .ignoringFields("epoch", "generation", "mentionsWhenSettled")
        .isEqualTo(original.resolution());
    assertThat(rebuilt.resolution().contradicted()).isEqualTo(2);
    assertThat(answers(rebuilt)).isEqualTo(answers);
    assertThat(passes).as("five slices, and the large entity in parts").isGreaterThan(3 + 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rebuild", "upgrade", "salvage"})
  void workWhoseDistributorsKeepEndingRunsEachPassOnceAndGivesTheSame(String kind)
      throws Exception {
    FormatVersions now = FormatVersions.CURRENT;
    Manifest old =
        withFormat(
            new FormatVersions(now.record() - 1, now.tables(), now.model() - 1, now.words()));
    boolean salvages = kind.equals("salvage");
    Segment newest =
        Segment.recordOf(original.segments().get(0)).stream()
            .min(Comparator.comparingLong(Segment::bytes))
            .orElseThrow();
    List<DataLoss.LostLedger> lost =
        delete(salvages ? Set.of(newest.blob()) : derivedBlobs()).stream()
            .map(it -> new DataLoss.LostLedger(it, salvages ? RECORD : DERIVED, 0, null, List.of()))
            .toList();
    Takeovers.Work work =
        it ->
            kind.equals("upgrade")
                ? it.rebuilder().jobFor(old, false).orElseThrow().run()
                : it.salvager().salvage(original, new DataLoss(original.epoch(), lost), as -> as);
    Manifest expected = work.runBy(builder);

    Takeovers takeovers = new Takeovers(local, SEARCH);
    Manifest result = takeovers.run(salvages ? 2 : 1, work);

    assertThat(takeovers.terms()).isGreaterThan(4);
    assertThat(takeovers.passes()).isEqualTo(passes);
    assertThat(result.resolution())
        .usingRecursiveComparison()
        .ignoringFields("model.address")
        .isEqualTo(expected.resolution());
    assertThat(answers(result)).isEqualTo(answers(expected));
  }

  @Test
  void anUpgradeNeedsNeitherTheOldModelNorTheOldTablesAndEpochsGoOn() throws IOException {
    List<Object> answers = answers(original);
    delete(derivedBlobs());
    delete(Set.of(Manifest.blobOfModel(original.resolution().model().address())));
    FormatVersions now = FormatVersions.CURRENT;
    Manifest old =
        withFormat(new FormatVersions(now.record(), now.tables(), now.model() - 1, now.words()));

    Manifest upgraded = builder.rebuilder().jobFor(old, false).orElseThrow().run();

    assertThat(old.needsUpgrade()).isTrue();
    assertThat(upgraded.needsUpgrade()).isFalse();
    assertThat(answers(upgraded)).isEqualTo(answers);
    assertThatHoldersAreListed(upgraded);
    Manifest next = next(upgraded, LogEntry.of(List.of(mention("new", 50))));
    assertThat(entityOf("new", next)).isEqualTo(entityOf("m150", upgraded));
    assertThat(next.resolution().settled()).isTrue();
  }

  @Test
  void aServiceWhoseMentionsAreAllWithdrawnIsUpgradedToo() throws IOException {
    List<String> ids =
        IntStream.range(0, 300 + LARGE)
            .mapToObj(i -> i < 300 ? "m" + i : "large" + (i - 300))
            .toList();
    Manifest emptied =
        next(
            original,
            LogEntry.of(
                ids.stream().map(id -> Mention.withdrawal(id, 0, Mention.LAST_TICKET)).toList()));
    FormatVersions now = FormatVersions.CURRENT;
    FormatVersions earlier = new FormatVersions(now.record() - 1, now.tables() - 1, 1, now.words());
    Manifest old = emptied.with(emptied.provenance().withEverWithdrawn(true).withFormat(earlier));
    assertThat(old.resolution().mentions()).isZero();
    assertThat(old.needsRebuild()).isTrue();

    Manifest upgraded = builder.rebuilder().jobFor(old, false).orElseThrow().run();

    assertThat(upgraded.needsUpgrade()).isFalse();
    assertThat(upgraded.resolution().epoch()).isEqualTo(emptied.resolution().epoch());
    List<Mention> returning =
        Stream.of(mention("m3", 1), mention("m6", 2))
            .map(
                it ->
                    new Mention(
                        it.id(), it.doc(), it.type(), it.name(), it.attrs(), null, 1, Map.of()))
            .toList();
    Manifest next = next(upgraded, LogEntry.of(returning));
    assertThat(next.resolution().mentions()).isEqualTo(2);
    assertThat(entityOf("m3", next)).as("as decided").isEqualTo(entityOf("m6", next));
  }

  @Test
  void anUpgradeOfTheRecordAloneKeepsTheDerivedTablesAndQueriesGoOn() throws IOException {
    FormatVersions now = FormatVersions.CURRENT;
    Manifest old =
        withFormat(
            new FormatVersions(
                now.record() - 1,
                now.tables(),
                now.model(),
                now.words(),
                now.generations(),
                now.directory()));

    Manifest upgraded = builder.rebuilder().jobFor(old, false).orElseThrow().run();

    assertThat(old.needsRebuild()).isFalse();
    assertThat(upgraded.needsUpgrade()).isFalse();
    assertThat(upgraded.blobs().boxed()).containsAll(derivedBlobs());
    assertThat(upgraded.segments().get(0))
        .doesNotContainAnyElementsOf(Segment.recordOf(original.segments().get(0)));
    assertThat(answers(upgraded)).isEqualTo(answers(original));
  }

  /** Version 0.1 left entities for the next epoch's search in snapshots that it called settled. */
  @Test
  void aSettledSnapshotOwesNoSearchAfterItsUpgrade() throws IOException {
    var planting = new RebuildPassExecutor(local.environment, local.workers, SEARCH, original);
    var unused =
        planting.run(
            workers ->
                workers.run(
                    (shard, exchange, counters) ->
                        shard.put(
                            InferenceTables.UNSETTLED,
                            shard.sharding().firstKey(shard.index()) + 1,
                            new byte[0])));
    Manifest old =
        planting.result(
            original.resolution(), new Provenance(new FormatVersions(4, 4, 1, 0), null));

    Manifest upgraded = builder.rebuilder().jobFor(old, false).orElseThrow().run();

    assertThat(upgraded.resolution().settled()).isTrue();
  }

  @Test
  void norDoesItTakeAnEntityApart() throws IOException {
    var planting = new RebuildPassExecutor(local.environment, local.workers, SEARCH, original);
    Stage mark =
        (shard, exchange, counters) -> {
          List<Long> handles = new ArrayList<>();
          shard.scan(InferenceTables.MENTIONS, (handle, row) -> handles.add(handle));
          shard.put(InferenceTables.MENTIONS_TO_EXPAND, handles.get(0), new byte[1]);
        };
    var unused = planting.run(workers -> workers.run(mark));
    Manifest old =
        planting.result(
            original.resolution(), new Provenance(new FormatVersions(4, 4, 1, 0), null));

    Manifest upgraded = builder.rebuilder().jobFor(old, false).orElseThrow().run();

    Stage count =
        (shard, exchange, counters) ->
            counters.add("marks", SubEntityExpander.marked(shard).size());
    var counting = new RebuildPassExecutor(local.environment, local.workers, SEARCH, upgraded);
    assertThat(counting.run(workers -> workers.run(count)).get("marks")).isZero();
  }

  @Test
  void aDecisionThatAnOlderVersionBrokeIsEnforcedByTheUpgrade() throws IOException {
    assertThat(entityOf("m150", original)).isEqualTo(entityOf("m151", original));
    DecisionState broken =
        new DecisionState(
            new Decision(Decision.Kind.DIFFERENT, "m150", "m151"),
            new DecisionEvent.Attribution(4, 0, "", ""),
            4,
            DecisionEvent.Attribution.NONE,
            true,
            List.of());
    RebuildPassExecutor edit =
        new RebuildPassExecutor(local.environment, local.workers, SEARCH, original);
    edit.run(
        workers ->
            workers.run(
                (shard, exchange, counters) ->
                    DecisionStages.restore(
                        shard.index() == 0 ? List.of(broken) : List.of(), shard)));
    original = edit.result(original.resolution(), original.provenance());

    Manifest next = next(builder.rebuilder().rebuild(original, blob -> false), List.of());

    assertThat(entityOf("m150", next)).isNotEqualTo(entityOf("m151", next));
  }

  /** An upgrade fails in the fit, and any other rebuild in a slice. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMentionThatCannotBeReadIsQuarantinedAndAllOthersKeepTheirIds(boolean upgrade)
      throws IOException {
    List<String> unreadable = List.of("m3", "m30", "large7");
    Map<String, String> before = assignment(original);
    makeUnreadable(unreadable);
    FormatVersions now = FormatVersions.CURRENT;
    Manifest base =
        withFormat(
            new FormatVersions(
                now.record(), now.tables(), now.model() - (upgrade ? 1 : 0), now.words()));

    Manifest next = next(builder.rebuilder().rebuild(base, blob -> false), List.of());

    assertThat(reader(next).quarantine(10, null).join().items())
        .extracting(QuarantinedMention::id)
        .containsExactlyInAnyOrderElementsOf(unreadable);
    assertThat(next.resolution().quarantine())
        .isEqualTo(new ResolutionState.QuarantineCounts(3, 0, 0));
    assertThat(next.resolution().contradicted()).as("m3 has left m6").isEqualTo(3);
    Map<String, String> after = assignment(next);
    for (String id : unreadable) {
      assertThat(Collections.frequency(after.values(), after.get(id))).isOne();
      before.put(id, after.get(id));
    }
    // Only the decision on m3 had held these together.
    List<String> released = List.of("m4", "m5", "m6", "m7", "m8");
    released.forEach(id -> before.put(id, after.get(id)));
    assertThat(after).isEqualTo(before);
    assertThat(next.resolution().entities()).isEqualTo(Set.copyOf(after.values()).size());
    assertThat(next.resolution().score()).isEqualTo(scoreFromText(next));
    ChangeFeed splits =
        ChangeFeed.of(0, original.epoch(), next.epoch(), List.of(EntityChange.Kind.SPLIT));
    assertThat(reader(next).changes(splits, 10).join().items())
        .extracting(change -> EntityIds.format(change.entity()))
        .contains(after.get("m31"), after.get("large0"));
  }

  @Test
  void aVersionThatCannotReadManyMentionsDoesNotTakeTheirIds() throws IOException {
    makeUnreadable(IntStream.range(0, 101).mapToObj(i -> "m" + i).toList());

    assertThatThrownBy(() -> builder.rebuilder().rebuild(original, blob -> false))
        .hasMessageMatching("101 mentions cannot be read.*\"m\\d+\".*");
  }

  @Test
  void aDirectoryOfOtherWordsIsNotContinued() throws IOException {
    FormatVersions now = FormatVersions.CURRENT;
    Manifest old = withFormat(new FormatVersions(now.record(), now.tables(), now.model(), 0xBAD));

    assertThat(builder.rebuilder().jobFor(old, false)).isPresent();
    assertThat(builder.rebuilder().jobFor(original, false)).isEmpty();
  }

  @Test
  void theLostModelThatARefitHasJustReplacedIsNotNeededAgain() throws IOException {
    ResolutionState was = original.resolution();
    ModelRef lost = new ModelRef("old", "999999:old", 1, 0, 1);
    ResolutionState reviewing =
        new ResolutionState(
            was.epoch(),
            was.mentions(),
            was.entities(),
            was.score(),
            was.conflicts(),
            was.model(),
            was.generation(),
            0,
            new RefitProgress(RefitPhase.REVIEWING, lost, new Slice(0, 1), 0),
            0,
            was.companies(),
            was.decisions(),
            was.contradicted(),
            was.quarantine(),
            0,
            null,
            0);
    Manifest base =
        new Manifest(
            original.epoch(), 0, original.cut(), reviewing, original.segments(), original.report());

    Manifest rebuilt = builder.rebuilder().rebuild(base, blob -> blob == 999_999);

    assertThat(next(rebuilt, List.of()).resolution().refit()).isNull();
  }

  @Test
  void aRefitOutlastsTheLossOfTheModel() throws IOException {
    ResolutionState was = original.resolution();
    ResolutionState fitting =
        was.with(
            was.model().withArrived(Map.of(Model.UNFAMILIAR, 8L)),
            new RefitProgress(RefitPhase.FITTING, null, null, 0));
    Manifest base =
        new Manifest(
            original.epoch(), 0, original.cut(), fitting, original.segments(), original.report());
    long model = Manifest.blobOfModel(was.model().address());

    Manifest rebuilt = builder.rebuilder().rebuild(base, blob -> blob == model);

    assertThat(rebuilt.resolution().model().arrived()).containsEntry(Model.UNFAMILIAR, 8L);
    assertThat(next(rebuilt, List.of()).resolution().refit()).isNotNull();
  }

  @Test
  void soDoesOneThatWasGivenUp() throws IOException {
    ResolutionState was = original.resolution();
    ResolutionState givenUp = was.with(was.model().afterGivingUp("killed"), null);
    Manifest base =
        new Manifest(
            original.epoch(), 0, original.cut(), givenUp, original.segments(), original.report());
    long model = Manifest.blobOfModel(was.model().address());

    ModelRef rebuilt =
        builder.rebuilder().rebuild(base, blob -> blob == model).resolution().model();

    assertThat(rebuilt.refitGivenUp()).isEqualTo("killed");
    assertThat(rebuilt.timesGivenUp()).isOne();
  }

  @Test
  void aPassThatNeedsTooMuchMemoryIsHalved() throws IOException {
    List<Object> answers = answers(original);
    EpochWorkers.Factory small =
        (base, mentions) -> new OverflowingWorkers(local.workers.begin(base, mentions), 50);

    Manifest rebuilt =
        new SnapshotRebuilder(local.environment, small, SEARCH).rebuild(original, blob -> false);

    assertThat(rebuilt.resolution().score()).isEqualTo(original.resolution().score());
    assertThat(answers(rebuilt)).isEqualTo(answers);
  }

  @Test
  void noMentionIsSuspectedWhenWorkersLackDisk() {
    EpochWorkers.Factory full =
        (base, mentions) -> {
          passes++;
          throw new FullWorkers();
        };
    SnapshotRebuilder rebuilder = new SnapshotRebuilder(local.environment, full, SEARCH);

    assertThatThrownBy(() -> rebuilder.rebuild(original, blob -> false))
        .matches(DiskReserve::isLackOfSpace);
    assertThat(passes).as("none looks for unreadable mentions").isOne();
  }

  private static final class FullWorkers extends RuntimeException implements WorkerFailure {
    private static final long serialVersionUID = 1L;

    FullWorkers() {
      super("A stage failed", new IOException("No space left for more copies"));
    }

    @Override
    public boolean isOutOfMemory() {
      return false;
    }
  }

  @Test
  void whatLaterPassesReplaceIsDeletedAtOnce() throws IOException {
    Set<Long> before = storedBlobs();

    Manifest rebuilt = builder.rebuilder().rebuild(original, blob -> false);

    Set<Long> expected = new HashSet<>(before);
    rebuilt.segments().forEach(stack -> stack.forEach(segment -> expected.add(segment.blob())));
    assertThat(storedBlobs()).isEqualTo(expected);
  }

  @Test
  void aNewerFormatIsRefused() {
    FormatVersions now = FormatVersions.CURRENT;
    Manifest newer = withFormat(new FormatVersions(now.record(), now.tables() + 1, now.model(), 0));

    assertThatThrownBy(() -> Manifest.fromBytes(newer.toBytes()))
        .isInstanceOf(FormatVersions.FormatTooNewException.class)
        .hasMessageContaining("newer version of coref");
  }

  /** Overflows whenever a stage has summarized more than so many mentions. */
  private record OverflowingWorkers(EpochWorkers workers, long mentions) implements EpochWorkers {
    @Override
    public Counters run(Stage stage) {
      Counters counters = workers.run(stage);
      if (counters.get("summarized") > mentions) {
        throw new ShardOverflowException("too many");
      }
      return counters;
    }

    @Override
    public Sharding sharding() {
      return workers.sharding();
    }

    @Override
    public List<StageReport> reports() {
      return workers.reports();
    }

    @Override
    public void close() {
      workers.close();
    }
  }

  private static Mention mention(String id, int person) {
    String word = Integer.toString(person * 7919 + 500_000, 26);
    String name = "Ana" + (char) ('a' + person % 26) + " " + letters(word);
    Map<String, String> attrs =
        Map.of("email", word + "@example.org", "birth_date", (1900 + person % 97) + "-04-09");
    return new Mention(id, null, Mention.Type.PERSON, name, attrs, null);
  }

  private static String letters(String word) {
    StringBuilder letters = new StringBuilder();
    word.chars().forEach(c -> letters.append((char) (c <= '9' ? c - '0' + 'q' : c)));
    return letters.toString();
  }

  private static LogEntry ruling(Decision.Kind kind, String one, String other, long ticket) {
    DecisionEvent.Attribution attribution = new DecisionEvent.Attribution(ticket, 0, "", "");
    return LogEntry.of(new DecisionEvent(new Decision(kind, one, other), false, attribution));
  }

  private Manifest next(Manifest base, List<LogEntry> batches) throws IOException {
    for (LogEntry batch : batches) {
      local.storage.log().appender().append(batch).join();
    }
    return builder.build(base, local.storage.log().cut(base.cut()), 0);
  }

  /** No valid mention is known to fail, so their stored bodies lose the last byte. */
  private void makeUnreadable(List<String> ids) {
    Stage truncate =
        (shard, exchange, counters) -> {
          for (String id : ids) {
            long handle = ShardLookup.keyOf(id);
            if (shard.sharding().shardOf(handle) == shard.index()) {
              byte[] body = shard.get(InferenceTables.MENTIONS, handle);
              shard.put(InferenceTables.MENTIONS, handle, Arrays.copyOf(body, body.length - 1));
            }
          }
        };
    RebuildPassExecutor edit =
        new RebuildPassExecutor(local.environment, local.workers, SEARCH, original);
    edit.run(workers -> workers.run(truncate));
    original = edit.result(original.resolution(), original.provenance());
  }

  private Map<String, String> assignment(Manifest snapshot) throws IOException {
    Map<String, String> entityOf = new HashMap<>();
    forEachMention(
        snapshot,
        (lookup, handle) ->
            entityOf.put(
                ShardLookup.idOf(lookup.rows().get(InferenceTables.MENTIONS, handle)),
                EntityIds.format(lookup.assignment(handle).entity())));
    return entityOf;
  }

  private long scoreFromText(Manifest snapshot) throws IOException {
    Model model =
        BlobModelStore.load(local.storage.blobs(), snapshot.resolution().model().address());
    Map<Long, Summary> entities = new HashMap<>();
    forEachMention(
        snapshot,
        (lookup, handle) ->
            entities
                .computeIfAbsent(lookup.assignment(handle).entity(), absent -> model.empty())
                .add(
                    model
                        .summarize(lookup.effectiveMention(handle))
                        .withConstraints(MentionConstraints.current(lookup.rows(), handle))));
    return entities.values().stream().mapToLong(Summary::score).sum();
  }

  private void assertThatHoldersAreListed(Manifest snapshot) throws IOException {
    Model model =
        Model.fromBytes(
            BlobModelStore.bytesOf(local.storage.blobs(), snapshot.resolution().model().address()));
    forEachMention(
        snapshot,
        (lookup, handle) -> {
          if (handle % 100 == 0) {
            model.summarize(
                lookup.mention(handle),
                value ->
                    assertThat(
                            ValueHolders.find(new long[] {value}, lookup.rows(), lookup.tables())
                                .toLongArray())
                        .contains(handle));
          }
        });
  }

  private void forEachMention(Manifest snapshot, ObjLongConsumer<ShardLookup> visitor)
      throws IOException {
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        ShardLookup lookup = new ShardLookup(view, snapshot.resolution());
        view.scan(
            InferenceTables.MENTIONS,
            (handle, row) -> {
              visitor.accept(lookup, handle);
              return true;
            });
      }
    }
  }

  private Manifest withFormat(FormatVersions format) {
    ResolutionState resolution = original.resolution();
    return new Manifest(
        original.epoch(),
        0,
        original.cut(),
        resolution,
        0,
        original.stacks(),
        original.report(),
        new Provenance(format, null));
  }

  private Set<Long> derivedBlobs() {
    Set<Long> blobs = new HashSet<>();
    for (List<Segment> stack : original.segments()) {
      stack.stream()
          .filter(s -> s.family() != TableFamily.RECORD)
          .forEach(s -> blobs.add(s.blob()));
    }
    return blobs;
  }

  private Set<Long> storedBlobs() throws IOException {
    return new HashSet<>(
        local.storage.blobs().list().stream().map(BlobStore.ListedBlob::id).toList());
  }

  /** Also from the folder of local copies, so that a read of one fails. */
  private Set<Long> delete(Set<Long> blobs) throws IOException {
    local.storage.blobs().deleteAll(List.copyOf(blobs));
    local.environment.segments().deleteReleased();
    local.environment.segments().deleteReleased();
    return blobs;
  }

  /** The assignment, the feed of changes, a search, and the members of the large entity. */
  private List<Object> answers(Manifest snapshot) {
    SnapshotReader reader = reader(snapshot);
    StringBuilder assignments = new StringBuilder();
    for (HandleRange rest = HandleRange.ALL; rest != null; ) {
      LineChunk chunk = reader.assignments(rest).join();
      assignments.append(new String(chunk.lines(), StandardCharsets.UTF_8));
      rest = chunk.rest();
    }
    ChangeFeed feed = ChangeFeed.of(0, 0, 3, List.of(EntityChange.Kind.values()));
    SearchRequest query = new SearchRequest(mention("", 50).name(), null, Map.of(), 1);
    List<Mention> members =
        reader
            .entity(entityOf("large0", snapshot), 1000, null)
            .join()
            .orElseThrow()
            .mentions()
            .items();
    assertThat(members).hasSize(LARGE);
    List<Object> answers =
        List.of(
            reader.changes(feed, 1000).join().items(),
            reader.search(query).join(),
            Set.copyOf(members),
            assignments.toString().lines().toList());
    assertThat(answers).allMatch(answer -> !((Collection<?>) answer).isEmpty());
    return answers;
  }

  private String entityOf(String mention, Manifest snapshot) {
    return reader(snapshot).mention(mention).join().orElseThrow().entity();
  }

  private SnapshotReader reader(Manifest snapshot) {
    return new SnapshotReader(
        snapshot,
        (epoch, shard, request) -> {
          try (ShardView view = local.environment.segments().open(snapshot, shard)) {
            return CompletableFuture.completedFuture(
                ShardQueryHandler.answer(view, snapshot.resolution().generation(), request));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }
}
