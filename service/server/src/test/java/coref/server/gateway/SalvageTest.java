package coref.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.backup.BackupOrdersClient;
import coref.client.backup.RestoreClient;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.Orders;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.LayerStack;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.segment.RowCursor;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.RecentOrders;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service that starts with some of its blobs gone. */
@Timeout(240)
@Tag("slow")
class SalvageTest {
  private static final String NOTE = "They share a flat";
  private static final int PEOPLE = 100;

  /** Enough for its members to be listed on pages. */
  private static final int LARGE = 600;

  @TempDir Path folder;
  private GatewayFixture fixture;
  private Manifest first;
  private Manifest newest;
  private Map<String, String> atFirst;
  private Map<String, String> undecided;
  private Map<String, String> before;

  private static String mention(String id, int person, String more) {
    String word = Integer.toString(person * 7919 + 500_000, 26);
    StringBuilder name = new StringBuilder("Ana" + (char) ('a' + person % 26) + " ");
    word.chars().forEach(c -> name.append((char) (c <= '9' ? c - '0' + 'q' : c)));
    return "{\"id\":\"%s\",\"name\":\"%s\",\"attrs\":{\"email\":\"%s@example.org\",\"birth_date\":\"%d-04-09\"},%s}\n"
        .formatted(id, name, word, 1900 + person % 97, more);
  }

  private static String people(String prefix, int count, int each) {
    return IntStream.range(0, count)
        .mapToObj(i -> mention(prefix + i, each == 0 ? 1000 : i / each, "\"type\":\"person\""))
        .collect(joining());
  }

  /** The first people's mentions turn out to be of companies, in pairs. */
  private static String revisions() {
    return IntStream.range(0, 30)
        .mapToObj(i -> mention("m" + i, 500 + i / 2, "\"type\":\"company\",\"revision\":1"))
        .collect(joining());
  }

  private static String everything() {
    return people("m", 3 * PEOPLE, 3)
        + people("large", LARGE, 0)
        + people("n", PEOPLE, 1)
        + revisions();
  }

  @BeforeEach
  void resolve() throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    fixture.resolve(people("m", 3 * PEOPLE, 3) + people("large", LARGE, 0));
    first = fixture.files.pointer().latest();
    atFirst = assignment();
    fixture.resolve(people("n", PEOPLE, 1) + revisions());
    undecided = assignment();
    for (int i = 20; i < 32; i += 2) {
      decide("same", "n" + i, "n" + (i + 1));
    }
    fixture.resolve(people("m", 1, 3));
    newest = fixture.files.pointer().latest();
    before = assignment();
    fixture.close();
  }

  /** Each of these mentions stands alone, so an id retires whatever the model is. */
  private void startAndRetireSomeIds() throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    for (int i = 0; i < 10; i += 2) {
      decide("same", "n" + i, "n" + (i + 1));
    }
    fixture.resolve(people("m", 1, 3));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void derivedDataIsMadeAgainUnattendedWithTheSameIds() throws Exception {
    lose(1, segment -> segment.family() != TableFamily.RECORD);
    GatewayFixture.await(() -> fixture.files.pointer().latest().epoch() > newest.epoch());

    assertThat(assignment()).isEqualTo(before);
    assertThat(fixture.get("/v1/entities/" + before.get("large0")).json().path("size").asInt())
        .isEqualTo(Collections.frequency(before.values(), before.get("large0")));
    assertThat(lost().path("ledgers")).isEmpty();
    assertThat(lost().path("last_salvage").isNull()).isTrue();
    assertThatThrownBy(() -> fixture.client().post("/v1/salvage", "")).hasMessageContaining("409");
  }

  @Test
  void anEmptyListOfNodesThatAreGoneGivesUpNone() throws Exception {
    lose(0, segment -> false);
    var awaited = new DataLoss.LostLedger(1, DataLoss.Kind.RECORD, 0, null, List.of("n3"));
    fixture.files.pointer().progress().record(new DataLoss(newest.epoch(), List.of(awaited)));

    assertThatThrownBy(() -> fixture.client().post("/v1/salvage?nodes_are_gone=true&gone=", ""))
        .hasMessageContaining("409");
  }

  @Test
  void aConsentNamesTwoThousandNodesInItsBodyAndCoversNoOther() throws Exception {
    lose(0, segment -> false);
    List<String> down =
        IntStream.range(0, 2000).mapToObj("node-%d.east.example.com:7700"::formatted).toList();
    var awaited = new DataLoss.LostLedger(1, DataLoss.Kind.RECORD, 0, null, down);
    fixture.files.pointer().progress().record(new DataLoss(newest.epoch(), List.of(awaited)));
    String path = "/v1/salvage?nodes_are_gone=true&accept_lost_orders=true&gone=";

    assertThatThrownBy(() -> fixture.client().post(path, naming(down.subList(1, 2000))))
        .hasMessageContaining("409");
    assertThatThrownBy(() -> fixture.client().post(path, "{\"gone\": \"all\"}"))
        .hasMessageContaining("not a list");
    assertThat(fixture.client().post(path, naming(down)).path("status").asText())
        .isEqualTo("requested");
  }

  private static String naming(List<String> nodes) {
    return "{\"gone\": [\"" + String.join("\", \"", nodes) + "\"]}";
  }

  @Test
  void aConsentThatHasNotSeenTheLastSalvageIsRefused() throws Exception {
    lose(0, segment -> false);
    var gone = new DataLoss.LostLedger(1, DataLoss.Kind.RECORD, 0, null, List.of());
    fixture.files.pointer().progress().record(new DataLoss(newest.epoch(), List.of(gone)));

    assertThatThrownBy(() -> fixture.client().post("/v1/salvage?after=1", ""))
        .hasMessageContaining("409")
        .hasMessageContaining("Read its list");
  }

  @Test
  void aLostRecordIsReportedAndEpochsWaitUntilItIsGivenUp() throws Exception {
    lose(1, segment -> segment.family() == TableFamily.RECORD);
    GatewayFixture.await(
        () -> fixture.get("/v1/status").json().at("/epochs/cause").asText().equals("LostLedgers"));
    assertThat(lost().path("ledgers").findValuesAsText("kind")).containsOnly("record");
    assertThat(lost().path("ledgers").findValuesAsText("shard")).containsOnly("1");
    assertThat(fixture.get("/metrics").response().body())
        .containsPattern("coref_lost_ledgers\\{kind=\"record\"} [1-9]");
    assertThat(fixture.files.pointer().latest().epoch()).isEqualTo(newest.epoch());

    List<List<String>> list = salvage();

    Map<String, String> after = assignment();
    int gone = before.size() - after.size();
    assertThat(gone).isBetween(before.size() / 4, before.size() / 2);
    assertThat(lost().at("/last_salvage/mentions").asLong()).isEqualTo(gone);
    Set<String> freed =
        lines(list, "decision").map(line -> before.get(line.get(2))).collect(toSet());
    assertThat(before)
        .containsAllEntriesOf(Maps.filterKeys(after, id -> !freed.contains(before.get(id))));
    assertThat(
            fixture
                .get("/v1/changes?kind=split,merged&from=" + newest.epoch())
                .json()
                .findValuesAsText("entity"))
        .as("the people whom only a revoked decision had joined")
        .isNotEmpty()
        .containsAll(
            Maps.filterKeys(
                    before, id -> after.containsKey(id) && !after.get(id).equals(before.get(id)))
                .values());
    assertThat(Maps.filterKeys(after, id -> freed.contains(before.get(id))))
        .as("they keep their id, or get their own back")
        .allSatisfy((id, entity) -> assertThat(entity).isIn(before.get(id), undecided.get(id)));
    assertThat(entitiesOf(after, id -> List.of(before.get(id), atFirst.getOrDefault(id, id))))
        .as("those who were together without a decision stay so")
        .allMatch(entities -> entities.size() == 1);
    assertThat(entitiesOf(Maps.filterKeys(before, after::containsKey), after::get))
        .as("nobody is joined to another")
        .allMatch(entities -> entities.size() == 1);
    assertThat(lines(list, "maybe-moved")).isEmpty();
    assertThat(lines(list, "moved").map(line -> Map.entry(line.get(1), line.get(2))))
        .containsExactlyInAnyOrderElementsOf(
            Maps.filterKeys(after, id -> !after.get(id).equals(before.get(id))).entrySet());
    assertThat(lines(list, "entity").mapToLong(line -> Long.parseLong(line.get(2))).sum())
        .isEqualTo(gone);
    assertThat(lines(list, "decision"))
        .isNotEmpty()
        .hasSize(lost().at("/last_salvage/decisions").asInt())
        .noneMatch(line -> after.keySet().containsAll(line.subList(2, 4)));
    assertItCanBeRestored();
    assertThatSendingAgainMendsIt();
  }

  @Test
  void aSearchThatWasLeftToALostShardIsMadeUpForByARefit() throws Exception {
    ResolutionState was = newest.resolution();
    ResolutionState unsettled =
        new ResolutionState(
            was.epoch() + 1,
            was.mentions(),
            was.entities(),
            was.score(),
            was.conflicts(),
            was.model(),
            was.generation(),
            /* restless= */ 1,
            /* refit= */ null,
            was.mentionsWhenSettled(),
            was.companies(),
            was.decisions(),
            was.contradicted(),
            was.quarantine(),
            was.expansions(),
            was.longMentions(),
            was.queuedExpansions());
    newest =
        new Manifest(
            newest.epoch() + 1, 0, newest.cut(), unsettled, newest.segments(), newest.report());
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      files.pointer().publish(newest);
    }
    lose(1, segment -> segment.family() == TableFamily.RECORD);

    salvage();

    Manifest salvaged = fixture.files.pointer().at(newest.epoch() + 1).orElseThrow();
    assertThat(salvaged.resolution().refit()).isNotNull();
    assertThat(salvaged.resolution().refit().phase()).isEqualTo(ResolutionState.RefitPhase.FITTING);
    assertThatSendingAgainMendsIt();
  }

  @Test
  void aDecisionThatOnlyALostMentionContradictedComesIntoForce() throws Exception {
    String lost = idsOnShard(1).get(0);
    List<String> kept = idsOnShard(0);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    decide("same", kept.get(0), lost);
    decide("different", lost, kept.get(1));
    decide("same", kept.get(0), kept.get(1));
    fixture.resolve(people("m", 1, 3));
    before = assignment();
    assertThat(before.get(kept.get(0))).isNotEqualTo(before.get(kept.get(1)));
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }

    lose(1, segment -> segment.family() == TableFamily.RECORD);
    salvage();

    Map<String, String> after = assignment();
    assertThat(after.get(kept.get(0))).isEqualTo(after.get(kept.get(1)));
    assertThat(fixture.get("/v1/decisions?status=contradicted").json().path("decisions")).isEmpty();
    assertThatSendingAgainMendsIt();
  }

  /** Shard 0 has the decisions themselves. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDecisionOnEntitiesGoesOnWithItsSurvivorsAndIsListed(int shard) throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    long epoch = fixture.resolve(people("m", 1, 3));
    String id =
        EntityDecisionEndpointsTest.decide(
            fixture.client(),
            EntityDecisionEndpointsTest.same(fixture.client(), epoch, "large0", "m90"));
    fixture.resolve(people("m", 1, 3));
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }
    lose(shard, segment -> segment.family() == TableFamily.RECORD);

    List<List<String>> list = salvage();
    int left = ExportContents.from(fixture.client(), folder).lines(ExportFile.BINDINGS).size();
    assertThat(left).isBetween(LARGE / 2, LARGE - 1);
    assertThat(lines(list, "entity-decision"))
        .containsExactly(List.of("entity-decision", id, "" + left));
    assertThat(fixture.get("/v1/decisions/" + id).json().path("bound").asInt()).isEqualTo(left);
    assertThat(statusOf(id)).isEqualTo("held");
  }

  @Test
  void aPurgeKeepsTheListOfLossesAndSaysSoIfThatIsLostToo() throws Exception {
    lose(1, segment -> segment.family() == TableFamily.RECORD);
    salvage();
    fixture.client().erase(idsOnShard(0).get(0));
    fixture.client().post("/v1/purge", "");
    GatewayFixture.await(
        () -> fixture.get("/v1/status").json().path("erasures_pending").asLong() == 0);
    fixture.client().download("/v1/salvage/list", folder.resolve("copy.gz"));
    assertThat(folder.resolve("copy.gz")).hasSameBinaryContentAs(folder.resolve("list.gz"));

    long list = fixture.files.pointer().latest().provenance().salvage().listBlob();
    fixture.files.blobs().delete(list);
    fixture.client().erase(idsOnShard(0).get(1));
    fixture.client().post("/v1/purge", "");

    GatewayFixture.await(
        () ->
            fixture.get("/v1/status").json().path("epochs").toString().contains("list of losses"));
  }

  private List<String> idsOnShard(int shard) {
    return IntStream.range(30, 3 * PEOPLE)
        .mapToObj(i -> "m" + i)
        .filter(id -> newest.sharding().shardOf(ShardLookup.keyOf(id)) == shard)
        .toList();
  }

  private String textOf(String decision) throws Exception {
    return fixture.client().get("/v1/decisions/" + decision).toString();
  }

  private String decide(String kind, String one, String other) throws Exception {
    String body =
        "{\"kind\":\"%s\",\"mentions\":[\"%s\",\"%s\"],\"note\":\"%s\"}"
            .formatted(kind, one, other, NOTE);
    return fixture.client().post("/v1/decisions", body).path("id").asText();
  }

  /** The entities' rows still say where each mention is, and the first bodies are of people. */
  @Test
  void olderRowsThatALostSegmentHadReplacedMixNoTypes() throws Exception {
    loseAllSinceTheFirstEpoch(1);
    lose(1, segment -> false);
    List<List<String>> list = salvage();

    assertThat(lines(list, "new-entity"))
        .isNotEmpty()
        .allMatch(line -> line.get(1).matches("m\\d\\d?"));
    Map<String, String> after = assignment();
    assertThat(after).containsEntry("m299", before.get("m299"));
    assertThat(lines(list, "new-entity").map(line -> after.get(line.get(1))))
        .as("the search has put them with the people that they were before their revision")
        .anyMatch(entity -> Collections.frequency(after.values(), entity) > 1);
    assertThatSendingAgainMendsIt();
  }

  @Test
  void withTheEntitiesLostTooMentionsKeepTheirLastAssignment() throws Exception {
    loseAllSinceTheFirstEpoch(1);
    lose(1, segment -> segment.family() != TableFamily.RECORD);
    salvage();

    Map<String, String> after = assignment();
    IntStream.range(0, LARGE)
        .forEach(i -> assertThat(after).containsEntry("large" + i, before.get("large0")));
    assertItCanBeRestored();
    // A known bug: a mention that falls back to an earlier assignment revives its retired id.
    assertThatSendingAgainMendsIt(Maps.difference(atFirst, after).entriesInCommon().values());
  }

  /**
   * Both their newer assignments and the rows of some of the entities that they joined are lost.
   */
  @Test
  void mentionsThatFallBackIntoAnEntityThatTheyHadLeftAreListed() throws Exception {
    List<String> revised = idsOnShard(1).subList(0, 30);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    first = newest;
    fixture.resolve(
        IntStream.range(0, revised.size())
            .mapToObj(i -> mention(revised.get(i), 99 - i, "\"type\":\"person\",\"revision\":1"))
            .collect(joining()));
    before = assignment();
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }

    loseAllSinceTheFirstEpoch(1);
    lose(1, segment -> segment.family() != TableFamily.RECORD);
    List<List<String>> list = salvage();

    assertThat(fixture.get("/v1/changes/mentions?from=" + newest.epoch()).status()).isEqualTo(410);
    Map<String, String> after = assignment();
    JsonNode feed =
        fixture.get("/v1/changes?kind=merged,split&limit=1000&from=" + newest.epoch()).json();
    List<String> told = new ArrayList<>();
    feed.path("changes").forEach(change -> told.add(change.path("entity").asText()));
    assertThat(revised)
        .filteredOn(id -> !after.get(id).equals(before.get(id)) && !told.contains(before.get(id)))
        .as("in another entity now, of which the feed says nothing")
        .isNotEmpty()
        .isSubsetOf(
            Stream.concat(lines(list, "new-entity"), lines(list, "maybe-moved"))
                .map(line -> line.get(1))
                .toList());
  }

  /** Their new bodies survive, so sending them again would change nothing. */
  @Test
  void mentionsThatFallBackIntoSomebodyElsesEntityLeaveItAgain() throws Exception {
    List<String> revised = idsOnShard(1).subList(0, 30);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    first = newest;
    fixture.resolve(
        IntStream.range(0, revised.size())
            .mapToObj(i -> mention(revised.get(i), 99 - i, "\"type\":\"person\",\"revision\":1"))
            .collect(joining()));
    before = assignment();
    fixture.close();
    Segment bodies;
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS);
        SegmentCache cache = new SegmentCache(folder.resolve("cache"), files.blobs())) {
      newest = files.pointer().latest();
      long[] keys = {newest.sharding().firstKey(1), newest.sharding().lastKey(1)};
      try (ShardView view = cache.open(newest, 1)) {
        Table table = InferenceTables.MENTIONS;
        RowCursor rows = new LayerStack(view.layers()).cursor(table, keys[0], keys[1], false);
        bodies =
            cache
                .write(0, 1, TableFamily.RECORD, keys[0], keys[1], out -> out.write(table, rows))
                .orElseThrow();
      }
    }

    loseAllSinceTheFirstEpoch(1, bodies);
    lose(1, segment -> segment.family() != TableFamily.RECORD);
    salvage();
    fixture.resolve(people("m", 1, 3));

    Map<String, String> after = assignment();
    assertThat(before.keySet().stream().collect(groupingBy(after::get, toSet())).values())
        .containsExactlyInAnyOrderElementsOf(
            before.keySet().stream().collect(groupingBy(before::get, toSet())).values());
  }

  /** A known limit: if the mention's shard is the lost one, nothing that is left knows the id. */
  @Test
  void aRetiredIdWhoseRedirectAndFeedAreLostIsFoundByItsMention() throws Exception {
    startAndRetireSomeIds();
    String redirect =
        ExportContents.from(fixture.client(), folder).lines(ExportFile.REDIRECTS).stream()
            .filter(line -> before.containsValue(ExportFolder.columns(line)[0]))
            .findFirst()
            .orElseThrow();
    Collection<String> merged = assignment().values();
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }
    String retired = redirect.substring(0, redirect.indexOf('\t'));
    int home = newest.sharding().shardOf(EntityIds.parse(retired));

    lose(home, segment -> segment.family() == TableFamily.RECORD);
    assertThat(salvage()).contains(List.of("redirects", Integer.toString(home)));
    assertThatSendingAgainMendsIt(merged);

    String mention = Maps.filterValues(before, retired::equals).keySet().iterator().next();
    boolean lostToo = newest.sharding().shardOf(ShardLookup.keyOf(mention)) == home;
    assertThat(fixture.get("/v1/entities/" + retired).json().path("id").asText())
        .isEqualTo(lostToo ? "" : assignment().get(mention));
  }

  @Test
  void erasuresAndDecisionsOutlastTheirSegmentAndRevisionsAreListed() throws Exception {
    List<String> ids = idsOnShard(0);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    String unsent =
        IntStream.range(0, 100)
            .mapToObj(i -> "unsent" + i)
            .filter(id -> newest.sharding().shardOf(ShardLookup.keyOf(id)) == 0)
            .findFirst()
            .orElseThrow();
    String revoked = decide("same", ids.get(0), ids.get(10));
    fixture.resolve(people("m", 1, 3));
    first = fixture.files.pointer().latest();
    fixture.client().delete("/v1/decisions/" + revoked);
    String made = decide("different", ids.get(20), ids.get(21));
    fixture.client().erase(ids.get(30));
    fixture.resolve(mention(ids.get(40), 7, "\"type\":\"person\",\"revision\":1"));
    String refused =
        "{\"action\":\"erase\",\"details\":{\"mention\":\"%s\"}}\n".formatted(ids.get(50));
    fixture.files.access().appendAudit(refused.getBytes(UTF_8));
    fixture.files.access().appendAudit(refused.replace(ids.get(50), unsent).getBytes(UTF_8));
    Decision unconfirmed = new Decision(Decision.Kind.SAME, ids.get(60), ids.get(61));
    String entry = "{\"action\":\"decide\",\"details\":{\"decision\":\"%s\"}}\n";
    fixture.files.access().appendAudit(entry.formatted(unconfirmed.id()).getBytes(UTF_8));
    newest = fixture.files.pointer().latest();
    fixture.close();

    loseAllSinceTheFirstEpoch(0);
    lose(0, segment -> false);
    List<List<String>> list = salvage();

    assertThat(fixture.get("/v1/mentions/" + ids.get(30)).status()).isEqualTo(410);
    assertThat(fixture.get("/v1/mentions/" + ids.get(50)).status()).isEqualTo(200);
    assertThat(fixture.get("/v1/mentions/" + unsent).status()).isEqualTo(404);
    assertThat(statusOf(revoked)).isEqualTo("revoked");
    assertThat(statusOf(made)).isEqualTo("held");
    assertThat(fixture.get("/v1/decisions/" + unconfirmed.id()).status()).isEqualTo(404);
    assertThat(lines(list, "maybe-undone"))
        .containsExactly(List.of("maybe-undone", "decide", unconfirmed.id()));
    assertThat(list).contains(List.of("maybe-older", ids.get(40), "0"));
    assertThat(lost().at("/last_salvage/mentions").asLong()).isZero();
    assertThat(lost().at("/last_salvage/decisions").asLong()).isZero();
    assertThat(assignment()).hasSize(before.size() - 1);
  }

  /** Their gateway died between the log and its own copy. */
  @Test
  void ordersThatWerePublishedButNeverAnsweredOutlastTheirSegment() throws Exception {
    String erased = idsOnShard(0).get(0);
    List<String> kept = idsOnShard(1);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    Decision made = new Decision(Decision.Kind.DIFFERENT, kept.get(0), kept.get(10));
    String revoked = decide("same", kept.get(20), kept.get(30));
    appendUnanswered(LogEntry.of(List.of(Mention.tombstone(erased))).get(0));
    appendUnanswered(event(made, false, 1000));
    appendUnanswered(event(Decision.withId(revoked).orElseThrow(), true, 1001));
    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(410);
    Orders inTheTrail = Orders.read(fixture.files.access(), Provenance.NEW);
    assertThat(inTheTrail.erasures()).contains(erased);
    assertThat(inTheTrail.decisions())
        .extracting(event -> event.attribution().ticket())
        .contains(1000L, 1001L);

    loseTheRecordOf(0);
    salvage();

    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(410);
    assertThat(statusOf(made.id())).isEqualTo("held");
    assertThat(statusOf(revoked)).isEqualTo("revoked");
  }

  @Test
  void aSecondSalvageKeepsWhatTheFirstLeftOfTheDecisions() throws Exception {
    List<String> lost = idsOnShard(1);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    String ended = decide("same", lost.get(0), lost.get(10));
    String revoked = decide("same", lost.get(20), lost.get(30));
    String erased = decide("same", lost.get(40), lost.get(50));
    fixture.client().delete("/v1/decisions/" + revoked);
    fixture.client().delete("/v1/decisions/" + erased);
    assertThat(List.of(textOf(ended), textOf(revoked))).allMatch(text -> text.contains(NOTE));
    loseTheRecordOf(1);
    assertThat(lines(salvage(), "decision")).anyMatch(line -> line.contains(lost.get(0)));
    assertThat(List.of(textOf(ended), textOf(revoked))).noneMatch(text -> text.contains(NOTE));
    assertThat(statusOf(revoked)).isEqualTo("revoked");
    assertItCanBeRestored();
    appendUnanswered(LogEntry.of(List.of(Mention.tombstone(lost.get(40)))).get(0));
    assertThat(fixture.get("/v1/decisions/" + erased).status()).isEqualTo(404);
    fixture.resolve(everything());
    String since = decide("different", lost.get(0), lost.get(10));
    String withItsMention = decide("same", lost.get(60), lost.get(70));
    fixture.client().erase(lost.get(60));

    loseTheRecordOf(0);
    List<List<String>> list = salvage();

    assertThat(statusOf(ended)).isEqualTo("revoked");
    assertThat(textOf(ended)).doesNotContain(NOTE);
    assertThat(fixture.get("/v1/decisions/" + withItsMention).status()).isEqualTo(404);
    assertThat(statusOf(revoked)).isEqualTo("revoked");
    assertThat(statusOf(since)).isEqualTo("held");
    assertThat(lines(list, "maybe-undone")).isEmpty();
    assertThat(lines(list, "decision")).noneMatch(line -> line.contains(lost.get(60)));
  }

  /** The trail has the decision, and neither the first salvage's mark nor its copies. */
  @Test
  void aDecisionThatASalvageEndedStaysSoIfThatPartOfTheTrailIsLost() throws Exception {
    List<String> lost = idsOnShard(1);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    String ended = decide("same", lost.get(0), lost.get(10));
    loseTheRecordOf(1);
    List<AccessStore.AuditRecord> earlier = new ArrayList<>();
    for (long from = 0; from < fixture.files.access().auditEnd(); ) {
      earlier.addAll(fixture.files.access().readAudit(from));
      from = earlier.get(earlier.size() - 1).number() + 1;
    }
    salvage();
    fixture.resolve(everything());
    stopOncePublished();
    loseTheTrail();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      for (AccessStore.AuditRecord record : earlier) {
        files.access().appendAudit(record.bytes());
      }
    }

    lose(0, segment -> segment.family() == TableFamily.RECORD);
    salvage();

    assertThat(statusOf(ended)).isEqualTo("revoked");
  }

  /** Its gateway checked the mentions before the salvage was published, and logged it after. */
  @Test
  void aDecisionThatRacedASalvageStaysRevokedAfterTheNext() throws Exception {
    List<String> lost = idsOnShard(1);
    Decision late = new Decision(Decision.Kind.SAME, lost.get(0), lost.get(10));
    lose(1, segment -> segment.family() == TableFamily.RECORD);
    salvage();
    appendUnanswered(event(late, false, 1000));
    assertThat(statusOf(late.id())).isEqualTo("revoked");
    assertThat(Orders.read(fixture.files.access(), Provenance.NEW).decisions())
        .anyMatch(event -> event.revokes() && event.decision().equals(late));
    fixture.resolve(everything());

    loseTheRecordOf(0);
    salvage();

    assertThat(statusOf(late.id())).isEqualTo("revoked");
  }

  private static LogEntry event(Decision decision, boolean revokes, long ticket) {
    return LogEntry.of(
        new DecisionEvent(decision, revokes, new DecisionEvent.Attribution(ticket, 0, "", "")));
  }

  private void appendUnanswered(LogEntry order) throws Exception {
    try (IngestLog.Appender log = fixture.files.log().appender()) {
      log.append(order).join();
    }
    fixture.resolve(people("m", 1, 3));
  }

  /** Of a service that is running, once it has published all. */
  private void loseTheRecordOf(int shard) throws Exception {
    stopOncePublished();
    lose(shard, segment -> segment.family() == TableFamily.RECORD);
  }

  private void stopOncePublished() throws Exception {
    fixture.resolve(people("m", 1, 3));
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureOfWhichNoProofIsLeftKeepsItsMentionOutAndIsListed(boolean isSentByNewCommand)
      throws Exception {
    String erased = idsOnShard(1).get(0);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    JsonNode body = fixture.get("/v1/mentions/" + erased).json().path("mention");
    String unserved =
        "/v1/snapshots/latest/unserved?kind=withdrawn&text="
            + CorefClient.encode(body.path("name").asText());
    String quoted = '"' + erased + '"';
    first = newest;
    fixture.client().erase(erased);
    fixture.resolve(people("m", 1, 3));
    newest = fixture.files.pointer().latest();
    fixture.close();
    loseTheTrail();

    loseAllSinceTheFirstEpoch(1);
    lose(1, segment -> false);
    List<List<String>> list = salvage();

    assertThat(lines(list, "orders")).hasSize(1);
    assertThat(lines(list, "withdrawn-or-erased").map(line -> line.get(1))).containsExactly(erased);
    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(404);
    assertThat(assignment()).hasSize(before.size() - 1);

    fixture.resolve(everything());
    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(404);
    assertThat(fixture.client().lines(unserved)).anyMatch(line -> line.contains(quoted));
    if (isSentByNewCommand) {
      long ticket = fixture.client().post("/v1/loads", "").path("load").asLong();
      fixture.client().post("/v1/mentions?ticket=" + ticket, body.toString());
      fixture.resolve(everything());
      assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(200);
    }

    fixture.client().erase(erased);
    fixture.resolve(everything());
    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(410);
    assertThat(fixture.client().lines(unserved)).noneMatch(line -> line.contains(quoted));
    assertThat(fixture.get("/v1/status").json().path("erasures_pending").asLong()).isPositive();
    fixture.client().post("/v1/purge", "");
    GatewayFixture.await(
        () -> fixture.get("/v1/status").json().path("erasures_pending").asLong() == 0);
  }

  private void loseTheTrail() throws Exception {
    try (Stream<Path> trail = Files.list(folder.resolve("data/access"))) {
      trail.filter(it -> it.toString().endsWith(".audit")).forEach(it -> it.toFile().delete());
    }
  }

  @Test
  void theNewestOrdersOutlastTheTrailAndEverySegmentOfTheirShardTwice() throws Exception {
    String erased = idsOnShard(0).get(0);
    List<String> kept = idsOnShard(1);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    fixture.client().erase(erased);
    String made = decide("different", kept.get(0), kept.get(10));
    String revoked = decide("same", kept.get(20), kept.get(30));
    fixture.client().delete("/v1/decisions/" + revoked);

    for (int round = 0; round < 2; round++) {
      loseTheTrailAndTheShard(0);
      assertThat(lines(salvage(), "orders")).hasSize(1);

      fixture.resolve(everything());
      assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(410);
      assertThat(statusOf(made)).isEqualTo("held");
      assertThat(statusOf(revoked)).isEqualTo("revoked");
    }
  }

  @Test
  void forOlderOnesASalvageAsksForABackupAndTakesThemFromIt() throws Exception {
    String erased = idsOnShard(0).get(0);
    List<String> kept = idsOnShard(1);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    fixture.client().erase(erased);
    String revoked = decide("same", kept.get(20), kept.get(30));
    fixture.client().delete("/v1/decisions/" + revoked);
    fixture.resolve(people("m", 1, 3));
    Path backup = ExportContents.from(fixture.client(), folder).folder();
    List<Mention> later =
        IntStream.range(0, RecentOrders.MAX_BYTES / 200)
            .mapToObj(i -> Mention.tombstone("x".repeat(200) + i))
            .toList();
    appendUnanswered(LogEntry.of(later).get(0));
    loseTheTrailAndTheShard(0);
    GatewayFixture.await(() -> lost().path("needs_salvage").asBoolean());

    assertThatThrownBy(() -> fixture.client().post("/v1/salvage", ""))
        .hasMessageContaining("--backup");
    try (var other = new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT)) {
      other.resolve(people("m", 1, 3));
      Path foreign = ExportContents.from(other.client(), folder).folder();
      assertThatThrownBy(() -> new BackupOrdersClient(fixture.client()).upload(List.of(foreign)))
          .hasMessageContaining("neither an export of this service");
    }
    assertThat(new BackupOrdersClient(fixture.client()).upload(List.of(backup))).isEqualTo(2);
    assertThat(lines(salvage("?accept_lost_orders=true"), "orders")).hasSize(1);

    fixture.resolve(everything());
    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(410);
    assertThat(statusOf(revoked)).isEqualTo("revoked");
  }

  private void loseTheTrailAndTheShard(int shard) throws Exception {
    stopOncePublished();
    loseTheTrail();
    lose(shard, segment -> true);
  }

  @Test
  void ordersOutlastTheLogAndAWaitingFeedHearsThatItsMentionsDidNot() throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    fixture.epochsHeld = true;
    IngestClient feed = new IngestClient(fixture.client(), 1);
    feed.send(List.of(Files.writeString(folder.resolve("day.ndjson"), people("gone", 5, 1))));
    fixture.client().erase("m100");
    String made = decide("different", "m200", "m201");
    ListenAddress same =
        new ListenAddress(fixture.url.getHost(), fixture.url.getPort(), null, null);
    fixture.close();
    try (Stream<Path> logs = Files.list(folder.resolve("data/log"))) {
      logs.filter(it -> it.toString().endsWith(".log")).forEach(it -> it.toFile().delete());
    }

    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT, same);
    salvage();

    assertThat(fixture.get("/v1/mentions/m100").status()).isEqualTo(410);
    assertThat(statusOf(made)).isEqualTo("held");
    assertThatThrownBy(feed::awaitSettled).hasMessageContaining("salvage");
  }

  @Test
  void aRestoresErasuresAndDecisionsOutlastTheirSegment() throws Exception {
    String erased = idsOnShard(0).get(0);
    List<String> kept = idsOnShard(1);
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    fixture.client().erase(erased);
    String made = decide("different", kept.get(0), kept.get(10));
    String revoked = decide("same", kept.get(20), kept.get(30));
    fixture.client().delete("/v1/decisions/" + revoked);
    fixture.resolve(people("m", 1, 3));
    Path export = ExportContents.from(fixture.client(), folder).folder();
    fixture.close();
    Files.move(folder.resolve("data"), folder.resolve("exported"));
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    new RestoreClient(fixture.client(), line -> {})
        .restore(List.of(export), ExportContents.verifier(folder), 0);
    fixture.resolve(people("m", 1, 3));
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }

    lose(0, segment -> segment.family() == TableFamily.RECORD);
    List<List<String>> list = salvage();

    assertThat(fixture.get("/v1/mentions/" + erased).status()).isEqualTo(410);
    assertThat(statusOf(made)).isEqualTo("held");
    assertThat(statusOf(revoked)).isEqualTo("revoked");
    assertThat(list)
        .contains(List.of("redirects", "0"), List.of("old-bodies", "0"), List.of("changes", "0"))
        .doesNotContain(List.of("redirects", "1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void redirectsInALostBlockAreMadeAgainFromTheFeed(int splits) throws Exception {
    startAndRetireSomeIds();
    for (int i = 0; i < splits; i++) {
      fixture.split();
    }
    ExportContents export = ExportContents.from(fixture.client(), folder);
    assertThat(export.lines(ExportFile.REDIRECTS)).isNotEmpty();
    fixture.close();
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      newest = files.pointer().latest();
    }
    damageOneBlockOfRedirects();
    lose(0, segment -> false);
    GatewayFixture.await(
        () -> {
          for (String line : export.lines(ExportFile.REDIRECTS)) {
            fixture.get("/v1/entities/" + line.substring(0, line.indexOf('\t')));
          }
          return lost().path("needs_salvage").asBoolean();
        });

    assertThat(lines(salvage(), "redirects")).isNotEmpty();
    assertThat(ExportContents.from(fixture.client(), folder).lines(ExportFile.REDIRECTS))
        .containsAll(export.lines(ExportFile.REDIRECTS));
  }

  private void damageOneBlockOfRedirects() throws Exception {
    String header = "\tredirects\6PACKED";
    for (BlobStore.ListedBlob blob : fixture.files.blobs().list()) {
      Path file = folder.resolve("data/blobs/%d-%d.blob".formatted(blob.id(), blob.epoch()));
      byte[] bytes =
          newest.blobs().anyMatch(id -> id == blob.id()) ? Files.readAllBytes(file) : new byte[0];
      int at = new String(bytes, ISO_8859_1).lastIndexOf(header);
      if (at > 0) {
        ByteReader in =
            new ByteReader(Arrays.copyOfRange(bytes, at + header.length(), bytes.length));
        long[] keysAndStart = {in.varint(), in.varint(), in.varint()};
        bytes[(int) keysAndStart[2]] ^= 1;
        Files.write(file, bytes);
        return;
      }
    }
    throw new AssertionError("no segment has redirects");
  }

  private String statusOf(String decision) throws Exception {
    return fixture.get("/v1/decisions/" + decision).json().path("status").asText();
  }

  /**
   * Publishes a snapshot in which the shard has the first epoch's record, beneath a lost segment.
   */
  private void loseAllSinceTheFirstEpoch(int shard, Segment... above) throws Exception {
    List<Segment> stack = new ArrayList<>(Segment.recordOf(first.segments().get(shard)));
    long[] keys = {newest.sharding().firstKey(shard), newest.sharding().lastKey(shard)};
    stack.add(new Segment(TableFamily.RECORD, 1_000_000, 100, 0, keys[0], keys[1]));
    stack.addAll(List.of(above));
    newest.segments().get(shard).stream()
        .filter(it -> it.family() != TableFamily.RECORD)
        .forEach(stack::add);
    List<List<Segment>> stacks = new ArrayList<>(newest.segments());
    stacks.set(shard, stack);
    newest =
        new Manifest(
            newest.epoch() + 1, 0, newest.cut(), newest.resolution(), stacks, newest.report());
    try (LocalStorage files = LocalStorage.open(folder.resolve("data"), GatewayFixture.SHARDS)) {
      files.pointer().publish(newest);
    }
  }

  /** Deletes those segments of the shard and the older snapshots, and starts the service. */
  private void lose(int shard, Predicate<Segment> which) throws Exception {
    Path data = folder.resolve("data");
    try (LocalStorage files = LocalStorage.open(data, GatewayFixture.SHARDS);
        Stream<Path> copies = Files.list(data.resolve("segments"))) {
      files
          .blobs()
          .deleteAll(
              newest.segments().get(shard).stream().filter(which).map(Segment::blob).toList());
      files.pointer().retireBefore(newest.epoch());
      copies.forEach(copy -> copy.toFile().delete());
    }
    fixture = new GatewayFixture(data, GatewayLimits.DEFAULT);
  }

  private JsonNode lost() throws Exception {
    return fixture.get("/v1/status").json().path("lost");
  }

  private List<List<String>> salvage() throws Exception {
    return salvage("");
  }

  private List<List<String>> salvage(String query) throws Exception {
    GatewayFixture.await(() -> lost().path("needs_salvage").asBoolean());
    fixture.client().post("/v1/salvage" + query, "");
    GatewayFixture.await(() -> lost().at("/last_salvage/epoch").asLong() == newest.epoch() + 1);
    assertThat(lost().path("ledgers")).isEmpty();
    Path file = folder.resolve("list.gz");
    fixture.client().download("/v1/salvage/list", file);
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .map(it -> List.of(it.split("\t", -1)))
          .toList();
    }
  }

  private static Stream<List<String>> lines(List<List<String>> list, String kind) {
    return list.stream().filter(line -> line.get(0).equals(kind));
  }

  /** Of an export that has been verified. */
  private Map<String, String> assignment() throws Exception {
    return ExportContents.from(fixture.client(), folder).lines(ExportFile.ASSIGNMENTS).stream()
        .map(line -> line.split("\t", -1))
        .collect(toMap(fields -> fields[0], fields -> fields[1]));
  }

  private void assertItCanBeRestored() throws Exception {
    Path export = ExportContents.from(fixture.client(), folder).folder();
    try (GatewayFixture other =
        new GatewayFixture(folder.resolve("other"), GatewayLimits.DEFAULT)) {
      new RestoreClient(other.client(), line -> {})
          .restore(List.of(export), ExportContents.verifier(folder), 0);
    }
  }

  private static Collection<Set<String>> entitiesOf(
      Map<String, String> assignment, Function<String, ?> group) {
    return assignment.keySet().stream()
        .collect(groupingBy(group, mapping(assignment::get, toSet())))
        .values();
  }

  private void assertThatSendingAgainMendsIt() throws Exception {
    assertThatSendingAgainMendsIt(List.of());
  }

  private void assertThatSendingAgainMendsIt(Collection<String> revived) throws Exception {
    fixture.resolve(everything());
    Map<String, String> after = assignment();
    assertThat(after.keySet()).isEqualTo(before.keySet());
    assertThat(after.values())
        .as("a new id has too many random bits to be one that was lost")
        .allMatch(
            entity ->
                before.containsValue(entity)
                    || undecided.containsValue(entity)
                    || revived.contains(entity)
                    || entity.length() > 10);
    assertThat(fixture.get("/v1/entities/" + after.get("large0")).json().path("size").asInt())
        .isGreaterThanOrEqualTo(LARGE);
    assertThat(fixture.get("/v1/changes?from=0").status()).isEqualTo(200);
  }
}
