package coref.query.links;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.query.ScriptedCorpus.entity;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.model.mentions.Mention;
import coref.model.text.DateRange;
import coref.query.ScriptedCorpus;
import coref.query.SnapshotReader;
import coref.query.links.NetworkReader.Network;
import coref.query.links.NetworkReader.NetworkRequest;
import coref.query.links.PathFinder.PathRequest;
import coref.query.links.PathFinder.Paths;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The bounds of paths and networks. The case random-histories judges the answers within them. */
final class WalkTest {
  private static final int SHARDS = 8;
  private static final int HUB = 100;

  private final ScriptedCorpus corpus = new ScriptedCorpus(SHARDS);

  @AfterEach
  void close() {
    corpus.close();
  }

  @Test
  void aHubIsFoundInTheMiddleOfAPathAndIsNamedIfItHadToBeFollowed() {
    hub(HUB, 10_000);
    hub(HUB + 1, 30_000);
    file("a", 1, HUB);
    file("b", HUB, 2);
    file("c", HUB, HUB + 1);
    file("d", HUB + 1, 3);

    Paths through = paths(1, 2, 2);
    assertThat(entitiesOf(through)).containsExactly(List.of(id(1), id(HUB), id(2)));
    assertThat(through.skipped()).isEmpty();

    Paths betweenHubs = paths(1, 3, 3);
    assertThat(betweenHubs.paths()).isEmpty();
    assertThat(betweenHubs.skipped()).containsAnyOf(id(HUB), id(HUB + 1));

    Network network = network(1, 2, 100);
    assertThat(network.members()).hasSize(2);
    assertThat(network.skipped()).containsExactly(id(HUB));
  }

  @Test
  void theEntitiesOfAFilingThatIsTooLongAreNamedAsSkipped() {
    file(
        "huge",
        IntStream.rangeClosed(0, Walk.MAX_OTHER_MENTIONS_PER_HOP).map(i -> 1 + i % 7).toArray());
    file("short", 1, 8);

    Network network = network(1, 1, 100);

    assertThat(network.members()).extracting(it -> it.entity().id()).containsExactly(id(1), id(8));
    assertThat(network.skipped()).containsExactly(id(1));
  }

  @Test
  void aNetworkAtItsLimitKeepsTheStrongestLinksAndIsNotComplete() {
    file("a", 1, 2, 3, 4, 5);
    file("b", 1, 4);

    Network network = network(1, 1, 2);

    assertThat(network.members()).extracting(it -> it.entity().id()).containsExactly(id(1), id(4));
    assertThat(network.skipped()).containsExactly(id(1));
    assertThat(network(1, 1, 5).skipped()).isEmpty();
  }

  @Test
  void theCallsOfAHopDoNotGrowWithItsEntities() {
    for (int i = 0; i < 1000; i++) {
      file("a" + i, 1, 1000 + i);
      file("b" + i, 1000 + i, 3000 + i);
      file("c" + i, 3000 + i, 5000 + i);
      file("d" + i, 5000 + i, 2);
    }
    SnapshotReader reader = corpus.publish();
    corpus.requests = 0;

    Paths found =
        PathFinder.find(
                reader, Runnable::run, new PathRequest(id(1), id(2), 4, 999, LinkFilter.NONE))
            .join()
            .orElseThrow();

    assertThat(found.paths()).hasSize(999).allMatch(path -> path.steps().size() == 4);
    assertThat(found.more()).isTrue();
    assertThat(found.skipped()).isEmpty();
    assertThat(corpus.requests).isLessThanOrEqualTo((4 * 5 + 2) * SHARDS);
  }

  @Test
  void aCycleOfOwnersEndsAndAChainThatIsTooLongIsNotComplete() {
    IntStream.range(0, 3).forEach(i -> owner(1 + i, 1 + (i + 1) % 3));
    IntStream.range(10, 50).forEach(i -> owner(i + 1, i));
    owner(10, 9);

    Network cycle = owners(1);
    assertThat(cycle.links()).hasSize(3);
    assertThat(cycle.members()).hasSize(3).noneMatch(NetworkReader.Member::isEnd);
    assertThat(cycle.skipped()).isEmpty();

    assertThat(owners(10).skipped()).containsExactly(id(42));
    assertThat(owners(40).members()).last().matches(it -> it.isEnd() && it.hops() == 10);
  }

  @Test
  void aRelationLeavesNoRowOnceItIsRevisedAway() {
    owner(1, 2);
    owner(2, 3);
    assertThat(owners(2).links()).hasSize(1);
    assertThat(corpus.rowLengths(IndexTables.DOCUMENT_HEADS)).hasSize(2);

    for (int i = 1; i <= 2; i++) {
      corpus.put(new Mention("o" + i, null, COMPANY, "N", Map.of(), null), entity(i));
    }

    assertThat(owners(2).links()).isEmpty();
    assertThat(corpus.rowLengths(IndexTables.DOCUMENT_HEADS)).isEmpty();
  }

  @Test
  void aQuarantinedMentionHasNoRelationInEitherDirection() {
    IntStream.range(1, 4).forEach(i -> owner(i, i + 1));
    corpus.quarantine("o2");

    assertThat(owners(3).links()).isEmpty();
    assertThat(owners(2).links()).isEmpty();
    assertThat(network(1, 1, 10).links()).isEmpty();
  }

  private void hub(int hub, int firstOther) {
    IntStream.range(0, Walk.MAX_MENTIONS_PER_HOP).forEach(i -> file("h" + (firstOther + i), hub));
  }

  private void file(String doc, int... entities) {
    for (int entity : entities) {
      String id = "m" + corpus.mentions.size();
      corpus.put(new Mention(id, doc, COMPANY, "N" + entity, Map.of(), null), entity(entity));
    }
  }

  private void owner(int owner, int owned) {
    Map<String, String> extra =
        Map.of("relations", "[{\"to\":\"o" + owned + "\",\"kind\":\"owns\"}]");
    corpus.put(
        new Mention("o" + owner, null, COMPANY, "N", Map.of(), null, 0, extra), entity(owner));
  }

  private Paths paths(int from, int to, int hops) {
    PathRequest request = new PathRequest(id(from), id(to), hops, 10, LinkFilter.NONE);
    return PathFinder.find(corpus.publish(), Runnable::run, request).join().orElseThrow();
  }

  private Network network(int entity, int hops, int limit) {
    NetworkRequest request = new NetworkRequest(id(entity), hops, null, LinkFilter.NONE, limit);
    return NetworkReader.read(corpus.publish(), Runnable::run, request).join().orElseThrow();
  }

  private Network owners(int entity) {
    return NetworkReader.readOwners(
            corpus.publish(), Runnable::run, id(entity), DateRange.ALWAYS, 100)
        .join()
        .orElseThrow();
  }

  private static List<List<String>> entitiesOf(Paths found) {
    return found.paths().stream().map(PathFinder.Path::entities).toList();
  }

  private static String id(int entity) {
    return EntityIds.format(entity(entity));
  }
}
