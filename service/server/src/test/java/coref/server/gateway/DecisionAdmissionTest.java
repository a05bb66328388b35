package coref.server.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import coref.inference.schema.EntityIds;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.Decision.Kind;
import coref.query.SnapshotReader;
import coref.query.shard.EntitySizeQueries;
import coref.query.suggestions.SuggestionId;
import coref.server.gateway.decisions.DecisionAdmission;
import coref.server.gateway.http.GatewayLimits;
import coref.store.changelog.ChangeLogState;
import coref.store.local.LocalAdmissionLog;
import coref.store.local.LocalStorage;
import coref.store.log.AdmissionLog;
import coref.store.log.AdmissionLog.Entry;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two gateways admit decisions by one service's snapshots. Only the tests store any. */
@Timeout(300)
final class DecisionAdmissionTest implements DecisionAdmission.Snapshots {
  private static final int HALF = ChainSize.MAX_DECISIONS / 2 + 1;

  @TempDir Path folder;
  private volatile long chainBytes = Long.MAX_VALUE;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final SharedLog log = new SharedLog();
  private final AtomicLong nanos = new AtomicLong();
  private final DecisionAdmission one =
      new DecisionAdmission(log, this, () -> chainBytes, nanos::get);
  private final DecisionAdmission other =
      new DecisionAdmission(log, this, () -> chainBytes, nanos::get);
  private GatewayFixture fixture;
  private volatile boolean logIsPublished;
  private volatile boolean suggested = true;
  private volatile boolean hasChangeLog = true;
  private long ticket = 1;

  private static final class SharedLog implements AdmissionLog {
    final NavigableMap<Long, List<Entry>> batches = new TreeMap<>();
    long end;

    @Override
    public synchronized Tail read(long from) {
      return new Tail(new TreeMap<>(batches.tailMap(from)), end);
    }

    @Override
    public synchronized boolean append(long expected, List<Entry> batch, long trimBefore) {
      if (expected != end) {
        return false;
      }
      batches.headMap(trimBefore).clear();
      batches.put(end++, batch);
      return true;
    }
  }

  @BeforeEach
  void start() throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    fixture.resolve(
        GatewayFixture.mention("0", "Maria Okafor")
            + GatewayFixture.mention("1", "Wei Dorsen")
            + GatewayFixture.mentions(0, 20));
  }

  @AfterEach
  void stop() {
    one.close();
    other.close();
    fixture.close();
  }

  @Test
  void decisionsThatWaitAtAnyGatewayCountUntilTheyCannotHaveBeenStored() throws Exception {
    admitAll(one, IntStream.range(0, HALF));
    admitAll(other, IntStream.rangeClosed(HALF + 1, 2 * HALF));

    assertThat(admits(one, link(HALF), null).join()).isFalse();
    nextEpoch();
    assertThat(admits(other, link(HALF), null).join()).isFalse();
    assertThat(admits(other, link(7), null).join()).as("a repeat").isTrue();
    endRequests();
    assertThat(admits(other, link(3 * HALF), null).join()).as("another chain").isTrue();
    nextEpoch();
    nextEpoch();
    assertThat(admits(other, link(HALF), null).join()).isTrue();
    assertThat(log.batches).hasSizeLessThan(3);
  }

  @Test
  void noRequestWithoutATicketUndoesWhatWaitsAtAnotherGateway() {
    assertThat(admitsEvent(one, /* revokes= */ false, /* hasTicket= */ false)).isTrue();
    assertThat(admitsEvent(other, /* revokes= */ false, /* hasTicket= */ false)).isTrue();
    assertThat(admitsEvent(other, /* revokes= */ true, /* hasTicket= */ false)).isTrue();
    assertThat(admitsEvent(one, /* revokes= */ true, /* hasTicket= */ false)).isTrue();

    assertThat(admitsEvent(one, /* revokes= */ false, /* hasTicket= */ false)).isFalse();
    assertThat(admitsEvent(one, /* revokes= */ false, /* hasTicket= */ true)).isTrue();
    assertThat(admitsEvent(other, /* revokes= */ false, /* hasTicket= */ false)).isTrue();
    assertThat(admitsEvent(other, /* revokes= */ true, /* hasTicket= */ false)).isFalse();
    assertThat(admitsEvent(other, /* revokes= */ true, /* hasTicket= */ true)).isTrue();
  }

  private boolean admitsEvent(DecisionAdmission gateway, boolean revokes, boolean hasTicket) {
    Entry entry = new Entry(link(0), revokes, ++ticket);
    OptionalLong drawn = hasTicket ? OptionalLong.empty() : OptionalLong.of(ticket);
    return gateway.admit(entry, null, drawn, ended).join().isEmpty();
  }

  @Test
  void ofJoinsThatComeAtOnceOnlyThoseAreAdmittedThatFit() {
    admitAll(one, IntStream.range(0, 12_000).filter(link -> link % 4000 != 0));

    var joins = List.of(admits(one, link(4000), null), admits(other, link(8000), null));

    assertThat(joins).map(CompletableFuture::join).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void aDecisionThatASnapshotShowsAsRevokedCountsOnlyIfItIsMadeAgain() throws Exception {
    int last = ChainSize.MAX_DECISIONS;
    admitAll(one, IntStream.rangeClosed(0, last));

    storeAndRevoke(link(0));
    assertThat(admits(one, link(0), null).join()).isTrue();
    nextEpoch();
    assertThat(admits(other, link(last + 1), null).join()).as("while it waits again").isFalse();

    storeAndRevoke(link(0));
    assertThat(admits(other, link(last + 1), null).join()).isTrue();
  }

  @Test
  void aDecisionThatIsMadeAgainCountsOnceASnapshotHasOnlyItsRevocation() throws Exception {
    Decision different = new Decision(Kind.DIFFERENT, "0", "1");
    for (boolean revokes : List.of(false, true)) {
      assertThat(admits(one, different, null).join()).isTrue();
      assertThat(admits(one, link(7), null).join()).isTrue();
      try (IngestLog.Appender appender = fixture.storage().log().appender()) {
        appender.append(event(different, revokes)).join();
      }
      nextEpoch();
    }

    Decision merge = new Decision(Kind.SAME, entityOf("0"), entityOf("1"), 1);
    assertThat(admits(one, merge, new SuggestionId(entityOf("0"), entityOf("1"))).join()).isFalse();
  }

  @Test
  void aChainStopsAtTheHeapAndIsRefusedOnlyOnceASnapshotShowsThat() throws Exception {
    fixture.resolve(
        IntStream.range(100, 160).mapToObj(DecisionAdmissionTest::withCodes).collect(joining()));
    chainBytes = 10_000;
    List<Integer> statuses = new ArrayList<>();
    for (int next = 100; next < 159 && !statuses.contains(409); ) {
      int status =
          one.admit(
                  new Entry(link(next), false, ticket),
                  null,
                  OptionalLong.empty(),
                  completedFuture(null))
              .join()
              .map(it -> it.toReply().status())
              .orElse(200);
      statuses.add(status);
      if (status == 200) {
        try (IngestLog.Appender appender = fixture.storage().log().appender()) {
          appender.append(event(link(next++), false)).join();
        }
      } else {
        nextEpoch();
      }
    }

    assertThat(statuses).startsWith(200).endsWith(409);
    // A row's size depends on how the epochs grouped its mentions, so the estimate can fall short.
    long step = 2 * bytesOfEntity(159);
    assertThat(bytesOfEntity(100)).isBetween(chainBytes - 2 * step, chainBytes + step);
    assertThat(admits(other, new Decision(Kind.DIFFERENT, "100", "159"), null).join()).isTrue();
  }

  @Test
  void aMergeOfEntitiesStopsAtTheHeapAlsoWithThoseThatWait() throws Exception {
    fixture.resolve(
        IntStream.range(100, 104).mapToObj(DecisionAdmissionTest::withCodes).collect(joining()));
    chainBytes = 2 * bytesOfEntity(100) + bytesOfEntity(100) / 2;
    Decision first = merge("100", "101");

    assertThat(statusOf(first, /* revokes= */ false, ticket)).isEqualTo(200);
    assertThat(statusOf(merge("101", "102"), /* revokes= */ false, ticket)).isEqualTo(429);
    try (IngestLog.Appender appender = fixture.storage().log().appender()) {
      appender.append(event(first, false)).join();
    }
    nextEpoch();
    chainBytes = bytesOfEntity(100) + bytesOfEntity(102) - 1;
    assertThat(entityOf("100")).isEqualTo(entityOf("101"));
    assertThat(statusOf(merge("101", "102"), /* revokes= */ false, ticket)).isEqualTo(409);
    assertThat(statusOf(merge("102", "103"), /* revokes= */ false, ticket)).isEqualTo(200);
  }

  @Test
  void aMentionThatAMergeBindsBringsItsEntity() throws Exception {
    fixture.resolve(
        IntStream.range(100, 104).mapToObj(DecisionAdmissionTest::withCodes).collect(joining()));
    try (IngestLog.Appender appender = fixture.storage().log().appender()) {
      appender.append(event(merge("100", "101"), false)).join();
      appender.append(event(merge("102", "103"), false)).join();
    }
    nextEpoch();
    chainBytes = bytesOfEntity(100) + bytesOfEntity(102) - 1;

    assertThat(statusOf(link(101), /* revokes= */ false, ticket)).isEqualTo(409);
    assertThat(statusOf(new Decision(Kind.SAME, "0", "101"), /* revokes= */ false, ticket))
        .isEqualTo(200);
  }

  @Test
  void soDoesAMentionThatIsChainedToABoundOne() throws Exception {
    fixture.resolve(
        IntStream.range(100, 104).mapToObj(DecisionAdmissionTest::withCodes).collect(joining()));
    try (IngestLog.Appender appender = fixture.storage().log().appender()) {
      appender.append(event(merge("100", "101"), false)).join();
      appender.append(event(merge("102", "103"), false)).join();
      appender.append(event(new Decision(Kind.SAME, "0", "101"), false)).join();
    }
    nextEpoch();
    chainBytes = bytesOfEntity(100) + bytesOfEntity(102) - 1;

    assertThat(statusOf(new Decision(Kind.SAME, "0", "102"), /* revokes= */ false, ticket))
        .isEqualTo(409);
  }

  @Test
  void aDecisionOfAnUnloggedEpochIsNeverReadAfterItsRevocation() throws Exception {
    Decision merge = merge("0", "1");
    try (IngestLog.Appender appender = fixture.storage().log().appender()) {
      appender.append(event(merge, false)).join();
    }
    nextEpoch();
    hasChangeLog = false;

    assertThat(statusOf(merge, /* revokes= */ false, 11)).as("a repeat").isEqualTo(200);
    assertThat(statusOf(merge, /* revokes= */ true, 10)).isEqualTo(429);
    assertThat(statusOf(merge, /* revokes= */ true, 12)).isEqualTo(200);
    assertThat(statusOf(merge, /* revokes= */ false, 13)).isEqualTo(409);
    hasChangeLog = true;
    assertThat(statusOf(merge, /* revokes= */ false, 13)).isEqualTo(200);
  }

  private Decision merge(String mention, String otherMention) throws Exception {
    return new Decision(
        Kind.SAME, entityOf(mention), entityOf(otherMention), fixture.files.newest().epoch());
  }

  private int statusOf(Decision decision, boolean revokes, long place) {
    return one.admit(new Entry(decision, revokes, place), null, OptionalLong.empty(), ended)
        .join()
        .map(it -> it.toReply().status())
        .orElse(200);
  }

  private long bytesOfEntity(int mention) throws Exception {
    var size = new EntitySizeQueries.SizeOf(EntityIds.parse(entityOf(Integer.toString(mention))));
    return reader(fixture.files.newest()).shards().query(size).join().bytes();
  }

  private static String withCodes(int id) {
    String codes =
        new SplittableRandom(id).longs(30).mapToObj(Long::toHexString).collect(joining(";"));
    return "{\"id\":\"%d\",\"type\":\"person\",\"name\":\"%s\",\"attrs\":{\"codes\":\"%s\"}}\n"
        .formatted(
            id,
            new SplittableRandom(id)
                .ints(9, 'a', 'z')
                .mapToObj(Character::toString)
                .collect(joining()),
            codes);
  }

  @Test
  void aSuggestionTakesOneAnswerUnlessThatIsNeverStored() throws Exception {
    SuggestionId suggestion = new SuggestionId(entityOf("0"), entityOf("1"));
    Decision merge = new Decision(Kind.SAME, entityOf("0"), entityOf("1"), 1);
    Decision different = new Decision(Kind.DIFFERENT, "0", "1");

    assertThat(admits(one, different, null).join()).isTrue();
    assertThat(admits(other, merge, suggestion).join()).isFalse();
    assertThat(admits(other, different, suggestion).join()).as("a repeat").isTrue();
    logIsPublished = true;
    assertThat(admits(other, merge, suggestion).join()).as("while it may be stored").isFalse();
    endRequests();
    suggested = false;
    assertThat(admits(other, merge, suggestion).join()).isFalse();
    suggested = true;
    assertThat(admits(other, merge, suggestion).join()).isTrue();
  }

  @Test
  void afterARestartTheOnlyGatewayKnowsWhatWaitsInTheLog() throws Exception {
    try (LocalStorage before = LocalStorage.open(folder.resolve("other"), 1);
        IngestLog.Appender appender = before.log().appender()) {
      appender.append(event(link(0), false)).join();
    }
    try (LocalStorage after = LocalStorage.open(folder.resolve("other"), 1)) {
      assertThat(new LocalAdmissionLog(after).read(0).batches())
          .isEqualTo(Map.of(0L, List.of(new Entry(link(0), false, 1))));
    }
  }

  private void endRequests() {
    ended.complete(null);
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
  }

  private static Decision link(int number) {
    return new Decision(Kind.SAME, "" + number, "" + (number + 1));
  }

  private void admitAll(DecisionAdmission gateway, IntStream links) {
    for (List<Integer> some : Lists.partition(links.boxed().toList(), 500)) {
      assertThat(some.stream().map(it -> admits(gateway, link(it), null)).toList())
          .allMatch(CompletableFuture::join);
    }
  }

  private CompletableFuture<Boolean> admits(
      DecisionAdmission gateway, Decision decision, SuggestionId answers) {
    return gateway
        .admit(new Entry(decision, false, ticket), answers, OptionalLong.empty(), ended)
        .thenApply(Optional::isEmpty);
  }

  private LogEntry event(Decision decision, boolean revokes) {
    return LogEntry.of(
        new DecisionEvent(decision, revokes, new DecisionEvent.Attribution(ticket++, 0, "", "")));
  }

  private void storeAndRevoke(Decision decision) throws Exception {
    try (IngestLog.Appender appender = fixture.storage().log().appender()) {
      appender.append(event(decision, false)).join();
      appender.append(event(decision, true)).join();
    }
    nextEpoch();
  }

  private void nextEpoch() throws Exception {
    fixture.resolve(
        GatewayFixture.mention("after" + fixture.files.newest().epoch(), "Ines Tarrant"));
  }

  private String entityOf(String mention) throws Exception {
    return fixture.client().get("/v1/mentions/" + mention).path("entity").asText();
  }

  @Override
  public CompletableFuture<Manifest> latest() {
    Manifest newest = fixture.files.newest();
    ChangeLogState none = ChangeLogState.beginningAfter(newest.epoch());
    return completedFuture(hasChangeLog ? newest : newest.with(newest.provenance().with(none)));
  }

  @Override
  public SnapshotReader reader(Manifest snapshot) {
    return new SnapshotReader(snapshot, fixture.shards(snapshot, /* bulk= */ false));
  }

  @Override
  public CompletableFuture<Boolean> suggests(Manifest snapshot, SuggestionId suggestion) {
    return completedFuture(suggested);
  }

  @Override
  public boolean isLogPublished(Manifest snapshot) {
    return logIsPublished;
  }
}
