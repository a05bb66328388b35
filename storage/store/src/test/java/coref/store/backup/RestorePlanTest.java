package coref.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.schema.ResolutionState;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.timeline.RestorePlan;
import coref.store.export.SnapshotClaim;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Epoch E is published at the time 100 E, and has E entries of one stream. */
class RestorePlanTest {
  @TempDir Path folder;
  private Backup backup;
  private BackupCatalog catalog;
  private long previous;

  /** The only epoch whose cut has a second stream. */
  private long withVanishedStream = -1;

  @BeforeEach
  void claim() throws IOException {
    backup = new Backup(folder.toString(), "owner", new FolderTarget(folder));
    catalog = ListedCatalog.of(backup);
  }

  private void commit(BackupCatalog changed) throws IOException {
    catalog = changed.committedBy(1);
    new CatalogFiles(backup).write(catalog);
  }

  private Cut cut(long entries) {
    var streams = new TreeMap<>(Map.of(7L, new Cut.StreamPosition(entries, entries)));
    if (entries == withVanishedStream) {
      streams.put(8L, new Cut.StreamPosition(1, 1));
    }
    return new Cut(streams);
  }

  /** It is taken just after the last of these epochs, when one more entry waits. */
  private void addPoint(boolean withLog, long... epochs) throws IOException {
    addPointAfter(10, withLog, epochs);
  }

  private void addPointAfter(long millis, boolean withLog, long... epochs) throws IOException {
    long epoch = epochs[epochs.length - 1];
    BackupPoint point =
        new BackupPoint(
            new PointName(epoch, 100 * epoch + millis, epoch, 0),
            new SnapshotClaim(epoch, 0, 0, 0, null),
            Arrays.stream(epochs)
                .mapToObj(it -> new PublishedCut(it, 100 * it, cut(it), null, 0, 0))
                .toList(),
            withLog ? LogPiece.between(epoch, cut(previous), cut(epoch)) : null,
            LogPiece.between(epoch, cut(epoch), cut(epoch + 1)),
            0,
            null,
            false,
            0);
    var unused =
        backup.addPoint(
            point,
            new Manifest(
                epoch, 0, cut(epoch), ResolutionState.EMPTY, List.of(List.of()), EpochReport.NONE));
    commit(catalog.plus(point.name()));
    previous = epoch;
  }

  /** The epoch to start from, and the entries to replay. */
  private String plan(long time) throws IOException {
    RestorePlan plan = RestorePlan.of(backup, time);
    return plan.base().epoch()
        + " "
        + plan.log().stream()
            .flatMap(it -> LongStream.range(it.first(), it.end()).boxed())
            .distinct()
            .sorted()
            .toList();
  }

  @Test
  void eachTimeGetsTheLastSnapshotByThenAndOnlyTheNewestGetsWhatWaited() throws IOException {
    addPoint(false, 1);
    addPoint(true, 2, 3, 4);

    assertThatThrownBy(() -> plan(99)).hasMessageContaining("goes back only to");
    assertThat(plan(100)).isEqualTo("1 []");
    assertThat(plan(110)).isEqualTo("1 []");
    assertThat(plan(399)).isEqualTo("1 [1, 2]");
    assertThat(plan(400)).isEqualTo("4 []");
    assertThat(plan(RestorePlan.NEWEST)).isEqualTo("4 [4]");
  }

  @Test
  void aTimeAfterTheNewestBackupIsRefused() throws IOException {
    addPoint(false, 1);

    assertThat(plan(110)).isEqualTo("1 []");
    assertThatThrownBy(() -> plan(111)).hasMessageMatching(".*only up to .*00.110Z.*");
  }

  @Test
  void anEpochThatWasBeingPublishedAsABackupBeganIsNotLeftOut() throws IOException {
    addPointAfter(120, false, 1);
    assertThatThrownBy(() -> plan(200)).hasMessageMatching(".*00.100Z and .*00.220Z.*");

    addPoint(true, 2, 3);
    assertThat(List.of(plan(199), plan(200), plan(220))).containsExactly("1 []", "1 [1]", "1 [1]");
  }

  @Test
  void aLogThatLeadsFromAnotherPointIsNotReplayed() throws IOException {
    addPoint(false, 1);
    addPoint(true, 2);
    addPoint(true, 3, 4);
    commit(catalog.minus(catalog.points().get(1)));

    assertThatThrownBy(() -> plan(300)).hasMessageMatching(".*00.100Z and .*00.400Z.*");
  }

  @Test
  void aPointThatIsNoLongerWholeIsReachedThroughTheLog() throws IOException {
    addPoint(false, 1);
    addPoint(true, 2, 3);
    addPoint(true, 4, 5, 6);
    commit(catalog.minusSnapshot(3));

    assertThat(plan(550)).isEqualTo("1 [1, 2, 3, 4]");
  }

  @Test
  void aTimeWithoutItsLogOrItsEpochIsRefusedAndTheTimesThatAreNamedWork() throws IOException {
    addPoint(false, 1);
    addPoint(false, 4);
    addPoint(true, 5, 8, 9);

    assertThatThrownBy(() -> plan(250)).hasMessageMatching(".*00.100Z and .*00.400Z.*");
    assertThatThrownBy(() -> plan(650)).hasMessageMatching(".*00.500Z and .*00.900Z.*");
    assertThatThrownBy(() -> plan(800)).hasMessageMatching(".*00.500Z and .*00.900Z.*");
    assertThat(List.of(plan(100), plan(110), plan(400), plan(500), plan(900)))
        .containsExactly("1 []", "1 []", "4 []", "4 [4]", "9 []");
  }

  @Test
  void noReplayPassesAPointThatLacksTheCutsOfSomeEpochs() throws IOException {
    addPoint(false, 1);
    addPoint(true, 2, 4);
    addPoint(true, 5, 6);
    commit(catalog.minusSnapshot(4));

    assertThatThrownBy(() -> plan(500)).hasMessageMatching(".*00.200Z and .*00.600Z.*");
    assertThat(List.of(plan(200), plan(600))).containsExactly("1 [1]", "6 []");
  }

  @Test
  void noReplayPassesOverAStreamThatHasVanished() throws IOException {
    addPoint(false, 1);
    withVanishedStream = 3;
    addPoint(true, 2, 3, 4, 5);

    assertThat(plan(200)).isEqualTo("1 [1]");
    assertThatThrownBy(() -> plan(300)).hasMessageContaining("cannot tell");
    assertThatThrownBy(() -> plan(400)).hasMessageContaining("cannot tell");
    assertThat(plan(500)).isEqualTo("5 []");
  }
}
