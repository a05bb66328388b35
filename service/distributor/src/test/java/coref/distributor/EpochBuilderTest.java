package coref.distributor;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RefitDiskSpace;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassResult;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.Decision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import coref.query.ChangeFeed;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.index.EntityChange;
import coref.store.log.LogEntry;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts that would put too much on one shard. */
@Tag("slow")
final class EpochBuilderTest {
  private static final String LONG_TEXT = "appointed director of the company ".repeat(30);
  private static final int CHAIN = 30;

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private EpochBuilder builder;
  private Manifest snapshot;
  private long passes;

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, 4);
    snapshot = local.storage.pointer().latest();
    limitTasksTo(1_000_000);
  }

  private void limitTasksTo(long bytes) {
    use(InferenceSettings.STANDARD.withTaskBytes(bytes).withFullMentions(200));
  }

  private void use(InferenceSettings search) {
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models -> EpochBuilder.inference(models, search));
  }

  @AfterEach
  void close() {
    local.close();
  }

  @Test
  void aFloodUnderOneIdIsTakenInPassesAndNoBodyIsLost() throws IOException {
    limitTasksTo(200_000);
    build(400, i -> mention("one", "Maria " + (1000 + i), LONG_TEXT, 0));
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.epoch()).isOne();
    assertThat(snapshot.resolution().conflicts()).isEqualTo(399);
    assertThat(resolved()).extracting(Mention::name).containsExactly("Maria 1000");
  }

  @Test
  void everyPassTakesTheKeyPartsFromTheManifestAndNotFromTheNumberOfShards() throws IOException {
    snapshot =
        Manifest.empty(3 * Sharding.SHARDS_PER_KEY_PART, 0).withSegments(snapshot.segments());
    InferenceSettings search = InferenceSettings.STANDARD.withTaskBytes(200_000);
    List<Sharding> seen = new ArrayList<>();
    builder =
        new EpochBuilder(
            local.environment,
            (base, mentions) -> {
              seen.add(base.sharding());
              return local.workers.begin(base, mentions);
            },
            search,
            models -> EpochBuilder.inference(models, search));

    build(400, i -> mention("one", "Maria " + (1000 + i), LONG_TEXT, 0));

    assertThat(seen).hasSizeGreaterThan(1).containsOnly(new Sharding(4, 3));
    assertThat(snapshot.sharding()).isEqualTo(new Sharding(4, 3));
  }

  @Test
  void aRepeatInAnotherLayoutChangesNothingWhetherItsBodyWonOrLost() throws IOException {
    List<String> layouts =
        List.of(
            "{\"b\":[1.0,{\"y\":%d,\"x\":0}],\"a\":\"\"}",
            "{\"a\":\"\",\"b\":[1,{\"x\":0,\"y\":%d}]}");
    IntFunction<Mention> body =
        i -> {
          Map<String, String> extra = Map.of("source", layouts.get(i / 4).formatted(i % 2));
          return new Mention(
              "m", null, Mention.Type.PERSON, "Ada", Map.of(), null, i / 2 % 2, extra);
        };
    build(4, body);
    List<Mention> before = resolved();
    for (int i = 4; i < 8; i++) {
      int one = i;
      build(1, unused -> body.apply(one));
    }
    build(8, body);
    assertThat(resolved()).isEqualTo(before);
    assertThat(snapshot.resolution().conflicts()).isEqualTo(2);
  }

  @Test
  void aCutOfTwoFullEpochsIsTakenInTwoPasses() throws IOException {
    build(1600, i -> mention("m" + i, "Maria " + i / 4, null, 0));
    assertThat(passes).isEqualTo(2);
    assertThat(snapshot.epoch()).isOne();
    assertThat(resolved()).hasSize(1600);
    assertThat(created().stream().mapToLong(EntityChange::mentions).sum()).isEqualTo(1600);
    assertThat(created()).hasSize((int) snapshot.resolution().entities());
  }

  /** Where the first revision is in the earlier pass, it joins the firm, and the second leaves. */
  @Test
  void anEntityThatOnePassMergesAwayAndTheNextTakesOutKeepsItsId() throws IOException {
    int alone = 40;
    build(4 * alone, i -> company("m" + i, i < alone ? 1000 + i : i % alone, 0));
    List<String> before = entitiesOf(alone);
    assertThat(before).doesNotHaveDuplicates();

    InferenceSettings search = InferenceSettings.STANDARD.withFullMentions(10);
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models -> EpochBuilder.inference(models, search));
    build(2 * alone, i -> company("m" + i / 2, i % 2 * 1000 + i / 2, 1 + i % 2));

    assertThat(passes).isEqualTo(2);
    assertThat(entitiesOf(alone)).isEqualTo(before);
  }

  /** Most of a firm leaves one by one, each for a name of its own, and decisions reunite them. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 2})
  void anIdStaysWithItsFirmThoughMostFilingsAreCorrectedAway(int fullMentions) throws IOException {
    build(100, i -> i < 36 ? filing(i, 0, 0) : company("m" + i, i, 0));
    for (int i = 1; i < 30; i++) {
      decide(Decision.Kind.SAME, "m0", "m" + i, i);
    }
    build(0, i -> null);
    String id = entitiesOf(1).get(0);
    assertThat(entitiesOf(36)).containsOnly(id);

    InferenceSettings search = InferenceSettings.STANDARD.withFullMentions(fullMentions);
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models -> EpochBuilder.inference(models, search));
    build(30, i -> company("m" + i, 1000 + i, 1));

    List<String> after = entitiesOf(36);
    assertThat(after.subList(0, 30)).containsOnly(after.get(0)).doesNotContain(id);
    assertThat(after.subList(30, 36)).containsOnly(id);
    assertThat(local.reader(snapshot).entity(id, 1, null).join().orElseThrow().entity().size())
        .isEqualTo(6);
    build(1, i -> filing(100, 0, 0));
    assertThat(entitiesOf(101).get(100)).as("found by its keys").isEqualTo(after.get(30));
  }

  /** The larger part leaves over several passes, and the smaller is renamed in further ones. */
  @Test
  void anIdGoesToItsLargestPartThoughTheOtherIsTooLargeToMoveAtOnce() throws IOException {
    Map<String, String> known = Map.of("identifier", "40417735", "trade", "Ink");
    build(
        230,
        i ->
            i < 130
                ? new Mention("m" + i, null, Mention.Type.COMPANY, "Northgate Ltd", known, null)
                : filing(i, 0, 20));
    String id = entitiesOf(1).get(0);
    assertThat(entitiesOf(230)).containsOnly(id);

    use(InferenceSettings.STANDARD.withTaskBytes(300_000).withFullMentions(10));
    // A new name in the same trade does not make them another party.
    Map<String, String> trade = Map.of("trade", "Ink");
    build(
        130,
        i -> new Mention("m" + i, null, Mention.Type.COMPANY, "Vantrix", trade, null, 1, Map.of()));

    List<String> after = entitiesOf(230);
    String renamed = after.get(130);
    assertThat(after.subList(0, 130)).containsOnly(id);
    assertThat(after.subList(130, 230)).containsOnly(renamed).doesNotContain(id);
    SnapshotReader reader = local.reader(snapshot);
    assertThat(Stream.of(id, renamed).map(one -> reader.entity(one, 1, null).join().orElseThrow()))
        .extracting(listing -> listing.entity().name() + " " + listing.entity().size())
        .containsExactly("Vantrix 130", "Northgate Ltd 100");
    assertThat(reader.changes(ChangeFeed.of(0, 1, 2, EntityChange.KINDS), 10).join().items())
        .extracting(change -> change.kind() + " " + change.mentions())
        .containsExactlyInAnyOrder("CREATED 100", "SPLIT 100");
    scan(IndexTables.POSTPONED_MENTIONS, row -> fail("the index is behind"));
    build(1, i -> filing(230, 0, 0));
    assertThat(entitiesOf(231).get(230)).as("found by its keys").isEqualTo(renamed);
  }

  /** The larger part leaves over several passes. */
  @Test
  void anIdStaysWithItsFirmThoughTheCorrectedFilingsAreTooManyToMoveAtOnce() throws IOException {
    build(230, i -> filing(i, 0, i < 130 ? 0 : 20));
    String id = entitiesOf(1).get(0);
    assertThat(entitiesOf(230)).containsOnly(id);

    use(InferenceSettings.STANDARD.withTaskBytes(300_000).withFullMentions(10));
    Map<String, String> other = Map.of("identifier", "77120394");
    build(
        130,
        i -> new Mention("m" + i, null, Mention.Type.COMPANY, "Vantrix", other, null, 1, Map.of()));

    List<String> after = entitiesOf(230);
    String renamed = after.get(0);
    assertThat(after.subList(0, 130)).containsOnly(renamed).doesNotContain(id);
    assertThat(after.subList(130, 230)).containsOnly(id);
    SnapshotReader reader = local.reader(snapshot);
    assertThat(Stream.of(id, renamed).map(one -> reader.entity(one, 1, null).join().orElseThrow()))
        .extracting(listing -> listing.entity().name() + " " + listing.entity().size())
        .containsExactly("Northgate Ltd 100", "Vantrix 130");
    assertThat(reader.changes(ChangeFeed.of(0, 1, 2, EntityChange.KINDS), 10).join().items())
        .extracting(change -> change.kind() + " " + change.mentions())
        .containsExactlyInAnyOrder("CREATED 130", "SPLIT 130");
    scan(IndexTables.POSTPONED_MENTIONS, row -> fail("the index is behind"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVeryCommonNameOrValueIsIndexedInFurtherPasses(boolean byName) throws IOException {
    InferenceSettings small = InferenceSettings.STANDARD.withTaskBytes(200_000);
    // Only the index's limits are small, so that no pass is divided for its memory.
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            InferenceSettings.STANDARD.withFullMentions(150),
            models -> EpochBuilder.inference(models, small));
    int count = 1200;
    IntFunction<Mention> mentions =
        i -> {
          Mention firm = company("m" + i % count, i, i / count);
          Map<String, String> attrs = new HashMap<>(firm.attrs());
          attrs.put("email", byName ? "firm" + i + "@example.com" : "office@example.com");
          String name = byName ? "Northgate Ltd" : firm.name();
          return new Mention(firm.id(), null, firm.type(), name, attrs, null, i / count, Map.of());
        };

    // The second pass revises some that the first has postponed.
    build(count + 200, mentions);

    assertThat(passes).isGreaterThan(2);
    scan(IndexTables.POSTPONED_MENTIONS, row -> fail("the index is behind"));
    assertThat(snapshot.report().totals().get("change_log_total_created"))
        .isEqualTo(snapshot.resolution().entities());
    SnapshotReader reader = local.reader(snapshot);
    SearchRequest all =
        byName
            ? new SearchRequest("Northgate Ltd", null, Map.of(), 1)
            : new SearchRequest(null, null, Map.of("email", "office@example.com"), 1);
    assertThat(reader.search(all, null).join().total()).isEqualTo(snapshot.resolution().entities());
    List<String> entities = entitiesOf(count);
    for (int i = 0; i < count + 200; i++) {
      Mention one = mentions.apply(i);
      assertThat(reader.search(new SearchRequest(one.name(), null, one.attrs(), 2)).join())
          .extracting(hit -> hit.entity().id())
          .isEqualTo(i < 200 ? List.of() : List.of(entities.get(i % count)));
    }
  }

  @Test
  void onlyTheLastPassTakesAStepOfARefit() throws IOException {
    InferenceSettings search = InferenceSettings.STANDARD.withFullMentions(10);
    List<RefitDiskSpace> rooms = new ArrayList<>();
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models ->
                (workers, epoch, pass, previous, spec) -> {
                  rooms.add(spec.refitAllowance().diskSpace().get());
                  return EpochBuilder.inference(models, search)
                      .resolve(workers, epoch, pass, previous, spec);
                });
    build(80, i -> company("m" + i, i, 0));
    assertThat(rooms).containsExactly(RefitDiskSpace.NOT_YET, RefitDiskSpace.ENOUGH);
  }

  /** The other mentions double the corpus, which calls for a refit, only in a late pass. */
  @Test
  void idsSurviveAnEpochOfSeveralPassesInWhichTheCorpusOutgrowsItsModel() throws IOException {
    int alone = 40;
    build(4 * alone, i -> company("m" + i, i < alone ? 1000 + i : i % alone, 0));
    List<String> before = entitiesOf(alone);

    InferenceSettings search = InferenceSettings.STANDARD.withFullMentions(10);
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models -> EpochBuilder.inference(models, search));
    build(
        10 * alone,
        i ->
            i < 2 * alone
                ? company("m" + i / 2, i % 2 * 1000 + i / 2, 1 + i % 2)
                : company("new" + i, 2000 + i / 4, 0));

    assertThat(passes).isGreaterThan(2);
    assertThat(entitiesOf(alone)).isEqualTo(before);
  }

  private static Mention company(String id, int number, long revision) {
    String code = Long.toString(new SplittableRandom(number).nextLong(1L << 40, 1L << 41), 36);
    Map<String, String> attrs = Map.of("identifier", code);
    return new Mention(
        id, null, Mention.Type.COMPANY, code + " Ltd", attrs, null, revision, Map.of());
  }

  private List<String> entitiesOf(int count) {
    SnapshotReader reader = local.reader(snapshot);
    return IntStream.range(0, count)
        .mapToObj(i -> reader.mention("m" + i).join().orElseThrow().entity())
        .toList();
  }

  @Test
  void shortRevisionsOfLongBodiesAreTakenInPasses() throws IOException {
    limitTasksTo(10_000_000);
    build(800, i -> mention("m" + i, "Maria " + i, LONG_TEXT.repeat(10), 0));
    assertThat(passes).as("distinct ids spread evenly").isOne();
    limitTasksTo(400_000);
    build(800, i -> mention("m" + i, "Maria " + i, null, 1));
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.epoch()).isEqualTo(2);
    assertThat(snapshot.resolution().mentions()).isEqualTo(800);
    assertThat(resolved()).hasSize(800).allMatch(mention -> mention.revision() == 1);
  }

  @Test
  void wideMentionsAreTakenInPasses() throws IOException {
    build(600, EpochBuilderTest::wide);
    assertThat(passes).isGreaterThan(1);
    assertThat(resolved()).hasSize(600);
    assertThat(snapshot.resolution().quarantine().mentions()).isZero();
  }

  /** With 1,280 values, which 20 mentions share. */
  private static Mention wide(int number) {
    Map<String, String> attrs = new HashMap<>();
    Random random = new Random(number / 20);
    for (int key = 0; key < 40; key++) {
      attrs.put(
          "k" + key,
          random
              .ints(32, 0, 36 * 36)
              .mapToObj(code -> Integer.toString(code, 36))
              .collect(joining(";")));
    }
    return new Mention("m" + number, null, Mention.Type.COMPANY, "Firm " + number / 2, attrs, null);
  }

  @Test
  void aFloodOfRulingsIsTakenInPassesAndTheLastOnEachDecisionHolds() throws IOException {
    build(12, i -> mention("m" + i, "Maria " + i, null, 0));
    limitTasksTo(50_000);
    for (int ticket = 1; ticket <= 15; ticket++) {
      Decision decision = new Decision(Decision.Kind.SAME, "m11", "m" + ticket % 10);
      DecisionEvent event =
          new DecisionEvent(
              decision, ticket > 10, new DecisionEvent.Attribution(ticket, 0, "", ""));
      local.storage.log().appender().append(LogEntry.of(event)).join();
    }
    build(0, i -> null);
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.resolution().decisions()).isEqualTo(5);
    assertThat(Math.round((double) snapshot.resolution().score() / ConstraintFactor.WEIGHT))
        .isEqualTo(5);
  }

  @Test
  void manyDecisionsOnOneHugeEntityTakeOnePass() throws IOException {
    limitTasksTo(1L << 30);
    build(
        1500,
        i -> {
          Map<String, String> attrs = new HashMap<>(Map.of("identifier", "40417735"));
          IntStream.range(0, 60).forEach(key -> attrs.put("k" + key, "v" + key + "x" + i));
          return new Mention("m" + i, null, Mention.Type.COMPANY, "Northgate Ltd", attrs, null);
        });
    assertThat(snapshot.resolution().entities()).isOne();
    limitTasksTo(4_500_000); // The entity takes about a seventh of that.
    for (int ticket = 1; ticket <= 20; ticket++) {
      Decision decision = new Decision(Decision.Kind.SAME, "m0", "m" + ticket);
      DecisionEvent event =
          new DecisionEvent(decision, false, new DecisionEvent.Attribution(ticket, 0, "", ""));
      local.storage.log().appender().append(LogEntry.of(event)).join();
    }
    build(0, i -> null);
    assertThat(snapshot.resolution().decisions()).isEqualTo(20);
    assertThat(passes).isOne();
  }

  @Test
  void anIdWithMoreBodiesThanATaskCanDeleteIsErasedInPasses() throws IOException {
    build(3000, i -> mention(i % 10 == 0 ? "other" : "one", "Maria " + i, null, i % 2));
    limitTasksTo(100_000);
    build(1, i -> Mention.tombstone("one"));
    assertThat(passes).isGreaterThan(4);
    assertThat(snapshot.resolution().conflicts()).isEqualTo(299);
    List<String> left = new ArrayList<>();
    scan(InferenceTables.CONFLICTS, row -> left.add(ShardLookup.idOf(row)));
    scan(InferenceTables.SUPERSEDED, row -> left.add(ShardLookup.idOf(row)));
    assertThat(left).hasSize(299).containsOnly("other");
  }

  @Test
  void theFeedNamesEachMentionThatAnEpochOfSeveralPassesErasesWithItsPublishedEntity()
      throws IOException {
    build(3000, i -> mention("m" + i, "Maria " + i / 4, null, 0));
    List<String> before = entitiesOf(3000);
    limitTasksTo(100_000);
    build(2900, i -> Mention.tombstone("m" + i));
    assertThat(passes).isGreaterThan(1);

    List<String> told = new ArrayList<>();
    ChangeFeed feed = ChangeFeed.of(0, 1, 2, List.of(EntityChange.Kind.MENTION_ERASED));
    while (feed != null) {
      var page = local.reader(snapshot).changes(feed, 700).join();
      page.items().forEach(it -> told.add(it.mention() + " " + EntityIds.format(it.entity())));
      feed = page.next() == null ? null : ChangeFeed.after(page.next());
    }
    assertThat(told)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 2900).mapToObj(i -> "m" + i + " " + before.get(i)).toList());
  }

  @Test
  void anErasureRechecksItsOwnChainAndNotThoseThatItIsDifferentFrom() throws IOException {
    build(42, i -> mention("m" + i, "Maria " + i / 10, null, 0));
    for (int i = 0; i < 40; i++) {
      Decision.Kind kind = i % 10 == 0 ? Decision.Kind.DIFFERENT : Decision.Kind.SAME;
      decide(kind, "m" + i, "m" + (i % 10 == 0 ? 40 : i - 1), i + 1);
    }
    decide(Decision.Kind.SAME, "m40", "m41", 41);
    build(0, i -> null);
    build(1, i -> Mention.tombstone("m40"));
    assertThat(snapshot.report().totals()).containsEntry(DecisionStages.RECHECKED, 2L);
    assertThat(snapshot.resolution().decisions()).isEqualTo(36);
  }

  @Test
  void aDecisionOrAnErasureThatOverflowsAloneIsCarriedOutAllTheSame() throws IOException {
    build(300, i -> filing(i, 0, 20));
    limitTasksTo(20_000);
    decide(Decision.Kind.DIFFERENT, "m0", "m1", 1);
    build(0, i -> null);
    assertThat(entitiesOf(2)).doesNotHaveDuplicates();
    build(1, i -> Mention.tombstone("m2"));
    assertThat(snapshot.resolution().mentions()).isEqualTo(299);
    assertThat(snapshot.resolution().quarantine().mentions()).isZero();
  }

  @Test
  void thePurgesRefitIsNotGivenUpForASliceThatOverflows() throws IOException {
    build(300, i -> filing(i, 0, 20));
    ResolutionState before = snapshot.resolution();
    ResolutionState purging = before.with(before.model(), ResolutionState.RefitProgress.FOR_PURGE);
    snapshot =
        new Manifest(
            snapshot.epoch(), 0, snapshot.cut(), purging, snapshot.segments(), snapshot.report());
    limitTasksTo(20_000);

    while (snapshot.resolution().refit() != null) {
      build(0, i -> null);
    }

    assertThat(snapshot.resolution().model().refitGivenUp()).isNull();
    assertThat(snapshot.resolution().generation()).isNotEqualTo(before.generation());
  }

  @Test
  void norIsOneThatWasAskedFor() throws IOException {
    build(300, i -> filing(i, 0, 20));
    int generation = snapshot.resolution().generation();
    limitTasksTo(20_000);

    do {
      snapshot = builder.build(snapshot, snapshot.cut(), 1);
    } while (snapshot.resolution().refit() != null);

    assertThat(snapshot.resolution().model().refitGivenUp()).isNull();
    assertThat(snapshot.resolution().generation()).isNotEqualTo(generation);
  }

  /** It reviews no entity. */
  @Test
  void thePurgesRefitDoesNotMakeUpForOneThatWasGivenUp() throws IOException {
    build(30, i -> company("m" + i, i, 0));
    ResolutionState before = snapshot.resolution();
    ResolutionState purging =
        before.with(
            before.model().afterGivingUp("killed"), ResolutionState.RefitProgress.FOR_PURGE);
    snapshot =
        new Manifest(
            snapshot.epoch(), 0, snapshot.cut(), purging, snapshot.segments(), snapshot.report());

    while (snapshot.resolution().refit() != null) {
      build(0, i -> null);
    }

    assertThat(snapshot.resolution().generation()).isNotEqualTo(before.generation());
    assertThat(snapshot.resolution().model().refitGivenUp()).isEqualTo("killed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 10})
  void aRefitRewritesNoMoreChainsAtOnceThanTheHeapCanHold(int sliceMentions) throws IOException {
    makeFourFullChains(InferenceSettings.STANDARD.withSliceMentions(sliceMentions));
    ResolutionState before = snapshot.resolution();
    Table mirror = InferenceTables.of(1 - before.generation()).entities();

    Set<ByteBuffer> seen = new HashSet<>();
    do {
      snapshot = builder.build(snapshot, snapshot.cut(), 1);
      int earlier = seen.size();
      scan(mirror, row -> seen.add(ByteBuffer.wrap(row)));
      assertThat(seen.size() - earlier).as("chains that the epoch has rewritten").isLessThan(2);
    } while (snapshot.resolution().generation() == before.generation()
        && snapshot.resolution().refit() != null);

    assertThat(snapshot.resolution().generation()).isNotEqualTo(before.generation());
    requireExactAndObeyed();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 15})
  void chainsMayChangeWhileTheyWaitForTheirTurn(int sliceMentions) throws IOException {
    makeFourFullChains(InferenceSettings.STANDARD.withSliceMentions(sliceMentions));
    int generation = snapshot.resolution().generation();
    snapshot = builder.build(snapshot, snapshot.cut(), 1);

    for (int turn = 1; snapshot.resolution().generation() == generation; turn++) {
      String member = "m" + (turn % 4 * CHAIN + turn);
      Mention change = turn % 2 == 0 ? Mention.tombstone(member) : mention(member, "Ada", null, 1);
      build(1, i -> change);
      build(0, i -> null);
    }

    requireExactAndObeyed();
  }

  @Test
  void norDoesAStepOfRegrouping() throws IOException {
    makeFourFullChains(InferenceSettings.STANDARD);
    for (int first = 0; first < 4 * CHAIN; first += CHAIN) {
      decide(Decision.Kind.SAME, "m" + (first + 1), "m" + (first + 2), 1000 + first);
    }

    build(0, i -> null);

    assertThat(snapshot.report().totals()).containsEntry(DecisionStages.UNFINISHED, 3L);
    requireExactAndObeyed();
  }

  /** Each ordinary pass marks the chains for expansion, after which they are regrouped in steps. */
  @Test
  void aSearchThatAlwaysTakesStepsIsCarriedOverAndNotGivenUp() throws IOException {
    InferenceSettings search = makeFourFullChains(InferenceSettings.STANDARD);
    Stage markAll =
        (shard, exchange, counters) ->
            shard.scan(
                InferenceTables.CONSTRAINTS,
                (handle, row) -> {
                  shard.put(InferenceTables.MENTIONS_TO_EXPAND, handle, new byte[1]);
                  return true;
                });
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models ->
                (workers, epoch, pass, previous, spec) -> {
                  PassResult result =
                      EpochBuilder.inference(models, search)
                          .resolve(workers, epoch, pass, previous, spec);
                  if (!(spec.kind() instanceof PassKind.Recovery)) {
                    workers.run(markAll);
                  }
                  return result;
                });

    build(0, i -> null);
    build(0, i -> null);

    assertThat(snapshot.report().totals().get(DecisionStages.UNFINISHED)).isPositive();
    assertThat(snapshot.resolution().model().refitGivenUp()).isNull();
    requireExactAndObeyed();
  }

  /** Afterwards the heap is one that holds any of them, and no two. */
  private InferenceSettings makeFourFullChains(InferenceSettings search) throws IOException {
    build(4 * CHAIN, i -> withCodes("m" + i));
    for (int i = 0; i < 4 * CHAIN; i++) {
      if (i % CHAIN > 0) {
        decide(Decision.Kind.SAME, "m" + (i - i % CHAIN), "m" + i, i);
      }
    }
    do {
      build(0, i -> null);
    } while (!snapshot.resolution().settled());
    List<Integer> rows = new ArrayList<>();
    scan(
        InferenceTables.of(snapshot.resolution().generation()).entities(),
        row -> rows.add(row.length));
    assertThat(rows).hasSize(4);
    InferenceSettings small =
        search.withTaskBytes(12L * Collections.max(rows)).withWorkerHeapBytes(0);
    use(small);
    return small;
  }

  @Test
  void aChainThatIsTooLargeForATaskTakesFewPassesAndComesApartWithItsHub() throws IOException {
    build(200, i -> mention("m" + i, "Maria" + i + " Okafor" + i, null, 0));
    long apart = snapshot.resolution().entities();
    limitTasksTo(60_000);
    for (int i = 1; i < 200; i++) {
      decide(Decision.Kind.SAME, "m0", "m" + i, i);
    }
    build(0, i -> null);
    assertThat(snapshot.resolution().entities()).isOne();
    assertThat(passes).isLessThan(100);

    build(1, i -> Mention.tombstone("m0"));
    assertThat(snapshot.report().totals().get(DecisionStages.UNFINISHED)).isPositive();
    assertThat(snapshot.resolution().entities()).isGreaterThan(apart / 2);
    assertThat(snapshot.resolution().decisions()).isZero();
    assertThat(snapshot.resolution().score()).isLessThan(ConstraintFactor.WEIGHT);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1000})
  void aChainThatIsTooLargeForTheHeapGivesWayUntilThereIsMore(int branches) throws IOException {
    build(160, i -> withCodes("m" + i));
    InferenceSettings small = InferenceSettings.STANDARD.withTaskBytes(400_000);
    use(small.withWorkerHeapBytes(0));
    for (int i = 1; i < 120; i++) {
      decide(Decision.Kind.SAME, "m" + i / branches, "m" + i, i);
    }
    for (int i = 120; i < 160; i += 2) {
      decide(Decision.Kind.SAME, "m" + i, "m" + (i + 1), i);
    }

    build(5, i -> withCodes("bystander" + i));

    requireWithinHeapAndWholeWithMore(small);
  }

  @ParameterizedTest
  @CsvSource({"2, 10", "2, 120", "1000, 10", "1000, 120"})
  void soDoesOneThatRevisionsMakeTooLarge(int branches, int atOnce) throws IOException {
    build(
        160,
        i -> i < 120 ? mention("m" + i, withCodes("m" + i).name(), null, 0) : withCodes("m" + i));
    InferenceSettings small = InferenceSettings.STANDARD.withTaskBytes(400_000);
    use(small.withWorkerHeapBytes(0));
    for (int i = 1; i < 120; i++) {
      decide(Decision.Kind.SAME, "m" + i / branches, "m" + i, i);
    }
    build(0, i -> null);
    assertThat(snapshot.resolution().contradicted()).isZero();

    for (int from = 0; from < 120; from += atOnce) {
      int first = from;
      build(atOnce, i -> revised(withCodes("m" + (first + i))));
    }

    requireWithinHeapAndWholeWithMore(small);
  }

  @Test
  void aChainThatFitsOnlySinceItsValuesAreAlikeIsJoinedWhole() throws IOException {
    Map<String, String> shared = withCodes("all").attrs();
    build(
        120,
        i ->
            new Mention(
                "m" + i, null, Mention.Type.PERSON, withCodes("m" + i).name(), shared, null));
    assertThat(snapshot.resolution().entities()).isGreaterThan(100);
    use(InferenceSettings.STANDARD.withTaskBytes(400_000).withWorkerHeapBytes(0));
    for (int i = 1; i < 120; i++) {
      decide(Decision.Kind.SAME, "m0", "m" + i, i);
    }
    build(0, i -> null);
    assertThat(snapshot.resolution().entities()).isOne();
    requireExactAndObeyed();
  }

  /** Each of two chains fits, but not both. A revision of all takes them apart, as a refit does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSameThatHasGivenWayToTheHeapDisplacesNoOther(boolean revises) throws IOException {
    build(160, i -> withCodes("m" + i));
    use(InferenceSettings.STANDARD.withTaskBytes(400_000).withWorkerHeapBytes(0));
    decide(Decision.Kind.DIFFERENT, "m0", "m1", 1);
    decide(Decision.Kind.SAME, "m0", "m1", 2);
    for (int i = 2; i < 110; i++) {
      decide(Decision.Kind.SAME, "m" + i % 2, "m" + i, 1 + i);
    }
    if (!revises) {
      decide(Decision.Kind.DIFFERENT, "m42", "m3", 100);
    }
    build(0, i -> null);
    Decision different = new Decision(Decision.Kind.DIFFERENT, "m0", "m1");
    var revocation =
        new DecisionEvent(different, true, new DecisionEvent.Attribution(101, 0, "", ""));
    local.storage.log().appender().append(LogEntry.of(revocation)).join();
    build(0, i -> null);
    if (revises) {
      build(
          110,
          i ->
              new Mention(
                  "m" + i,
                  null,
                  Mention.Type.PERSON,
                  withCodes("m" + i).name(),
                  withCodes("other" + i).attrs(),
                  null,
                  1,
                  Map.of()));
    }

    assertThat(outOfForce()).containsExactly(new Decision(Decision.Kind.SAME, "m0", "m1"));
    assertThat(snapshot.resolution().contradicted()).isOne();
    requireExactAndObeyed(/* differents= */ revises ? 0 : 1);
  }

  private List<Decision> outOfForce() throws IOException {
    List<DecisionState> states = new ArrayList<>();
    scan(InferenceTables.DECISION_STATES, row -> states.add(DecisionState.fromRow(row)));
    return states.stream()
        .filter(one -> one.isActive() && !one.inForce())
        .map(DecisionState::decision)
        .toList();
  }

  private static Mention revised(Mention to) {
    return new Mention(to.id(), null, to.type(), to.name(), to.attrs(), null, 1, Map.of());
  }

  private void requireWithinHeapAndWholeWithMore(InferenceSettings small) throws IOException {
    List<Integer> rows = new ArrayList<>();
    scan(
        InferenceTables.of(snapshot.resolution().generation()).entities(),
        row -> rows.add(row.length));
    assertThat(Collections.max(rows)).isLessThan((int) small.entityBytes() * 3 / 2);
    assertThat(quarantined()).isEmpty();
    assertThat(snapshot.resolution().contradicted()).isPositive();
    requireExactAndObeyed();
    List<Decision> gaveWay = outOfForce();
    assertThat(gaveWay).allMatch(one -> one.first().matches("m([0-9]{1,2}|1[01][0-9])"));

    Decision again = gaveWay.get(0);
    decide(again.kind(), again.first(), again.second(), 1000);
    build(0, i -> null);
    assertThat(snapshot.resolution().contradicted()).isPositive();
    requireExactAndObeyed();

    use(small);
    decide(again.kind(), again.first(), again.second(), 1001);
    build(0, i -> null);
    assertThat(quarantined()).isEmpty();
    assertThat(snapshot.resolution().contradicted()).isZero();
    requireExactAndObeyed();
  }

  private static Mention withCodes(String id) {
    SplittableRandom random = new SplittableRandom(id.hashCode());
    Map<String, String> attrs = new HashMap<>();
    for (int list = 0; list < 3; list++) {
      attrs.put("list" + list, random.longs(30).mapToObj(Long::toHexString).collect(joining(";")));
    }
    String name = random.ints(14, 'a', 'z').mapToObj(Character::toString).collect(joining());
    return new Mention(
        id, null, Mention.Type.PERSON, name.substring(0, 6) + " " + name.substring(6), attrs, null);
  }

  private List<String> quarantined() throws IOException {
    List<String> ids = new ArrayList<>();
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        view.scan(
            InferenceTables.QUARANTINE,
            (handle, row) -> ids.add(ShardLookup.idOf(view.get(InferenceTables.MENTIONS, handle))));
      }
    }
    return ids;
  }

  private void requireExactAndObeyed() throws IOException {
    requireExactAndObeyed(/* differents= */ 0);
  }

  /** Each "same" in force adds its weight only if it is obeyed. A "different" adds none. */
  private void requireExactAndObeyed(int differents) throws IOException {
    ResolutionState resolution = snapshot.resolution();
    Model model = BlobModelStore.load(local.storage.blobs(), resolution.model().address());
    Map<Long, Summary> entities = new HashMap<>();
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        ShardLookup lookup = new ShardLookup(view, InferenceTables.of(resolution.generation()));
        view.scan(
            InferenceTables.MENTIONS,
            (handle, row) -> {
              entities
                  .computeIfAbsent(lookup.assignment(handle).entity(), id -> model.empty())
                  .add(
                      model
                          .summarize(lookup.effectiveMention(handle))
                          .withConstraints(MentionConstraints.current(view, handle)));
              return true;
            });
      }
    }
    assertThat(resolution.entities()).isEqualTo(entities.size());
    assertThat(resolution.score())
        .isEqualTo(entities.values().stream().mapToLong(Summary::score).sum());
    assertThat(entities.values().stream().mapToLong(Summary::constraintScore).sum())
        .isEqualTo(
            (resolution.decisions() - differents - resolution.contradicted())
                * ConstraintFactor.WEIGHT);
  }

  @Test
  void revisionsDoNotGrowAnEntityWithoutLimit() throws IOException {
    build(300, i -> filing(i, 0, 0));
    assertThat(snapshot.resolution().entities()).isOne();
    limitTasksTo(160_000);
    for (int from = 0; from < 300; from += 30) {
      int first = from;
      build(30, i -> filing(first + i, 1, 40));
    }
    scan(
        InferenceTables.of(snapshot.resolution().generation()).entities(),
        row -> assertThat(row.length).isLessThan(160_000 / 4));
  }

  private static Mention filing(int number, long revision, int values) {
    Map<String, String> attrs = new HashMap<>(Map.of("identifier", "40417735"));
    IntStream.range(0, values).forEach(key -> attrs.put("k" + key, "v" + key + "x" + number));
    return new Mention(
        "m" + number, null, Mention.Type.COMPANY, "Northgate Ltd", attrs, null, revision, Map.of());
  }

  private void decide(Decision.Kind kind, String one, String other, long ticket)
      throws IOException {
    var signed = new DecisionEvent.Attribution(ticket, 0, "", "");
    DecisionEvent event = new DecisionEvent(new Decision(kind, one, other), false, signed);
    local.storage.log().appender().append(LogEntry.of(event)).join();
  }

  private static Mention mention(String id, String name, String context, long revision) {
    return new Mention(id, null, Mention.Type.PERSON, name, Map.of(), context, revision, Map.of());
  }

  private void build(int count, IntFunction<Mention> mentions) throws IOException {
    for (LogEntry batch : LogEntry.of(IntStream.range(0, count).mapToObj(mentions).toList())) {
      local.storage.log().appender().append(batch).join();
    }
    snapshot = builder.build(snapshot, local.storage.log().cut(snapshot.cut()), 0);
    passes = snapshot.report().totals().get("passes");
  }

  private List<EntityChange> created() {
    ChangeFeed feed = ChangeFeed.of(0, 0, 1, List.of(EntityChange.Kind.CREATED));
    return local.reader(snapshot).changes(feed, SnapshotReader.MAX_LIMIT).join().items();
  }

  private List<Mention> resolved() throws IOException {
    List<Mention> mentions = new ArrayList<>();
    scan(InferenceTables.MENTIONS, row -> mentions.add(ShardLookup.mentionOf(row)));
    return mentions;
  }

  private void scan(Table table, Consumer<byte[]> rows) throws IOException {
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView view = local.environment.segments().open(stack)) {
        view.scan(
            table,
            (key, row) -> {
              rows.accept(row);
              return true;
            });
      }
    }
  }
}
