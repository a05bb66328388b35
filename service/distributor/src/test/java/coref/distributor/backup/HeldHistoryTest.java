package coref.distributor.backup;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.ResolutionState;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupState;
import coref.store.backup.TargetState;
import coref.store.local.LocalStorage;
import coref.store.log.Cut;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldHistoryTest {
  private static final String TARGET = "/backup";

  @TempDir Path folder;

  private static Manifest snapshot(long epoch, long mentions) {
    Cut cut = new Cut(new TreeMap<>(Map.of(0L, new Cut.StreamPosition(epoch, mentions))));
    return new Manifest(epoch, 0, cut, ResolutionState.EMPTY, List.of(List.of()), EpochReport.NONE);
  }

  @ParameterizedTest
  @CsvSource({"16, 1024, false", "16, 1025, true", "8000, 4000, false", "8000, 8001, true"})
  void aDayThroughEveryGatewayOfALargeClusterIsHeld(int shards, int streams, boolean isTooMuch) {
    TreeMap<Long, Cut.StreamPosition> positions = new TreeMap<>();
    for (long stream = 1; stream <= streams; stream++) {
      positions.put(stream, new Cut.StreamPosition(1, 1));
    }
    Manifest published =
        new Manifest(
            2,
            0,
            new Cut(positions),
            ResolutionState.EMPTY,
            Collections.nCopies(shards, List.of()),
            EpochReport.NONE);
    assertThat(HeldHistory.isTooMuch(new Cut(new TreeMap<>()), published)).isEqualTo(isTooMuch);
  }

  @Test
  void theCutsOfRetiredEpochsOutlastRestarts() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      EpochPointer pointer = storage.pointer();
      var unused =
          BackupState.update(pointer.requests(), it -> it.with(TargetState.unused(TARGET)));
      pointer.publish(snapshot(1, 10));
      assertThat(new HeldHistory(pointer).pinNewest(TARGET).logSince()).isEqualTo(1);
    }
    Files.createFile(folder.resolve("log/0.log")); // The stream that the cuts name.
    List<PublishedCut> published = new ArrayList<>();
    for (long first = 2; first < 11; first += 3) {
      try (LocalStorage storage = LocalStorage.open(folder, 1)) {
        EpochPointer pointer = storage.pointer();
        HeldHistory history = new HeldHistory(pointer);
        for (long epoch = first; epoch < first + 3; epoch++) {
          pointer.publish(snapshot(epoch, 10 * epoch));
          published.add(PublishedCut.of(pointer.latest()));
          history.saveCutsBefore(epoch);
          pointer.retireBefore(epoch);
        }
        assertThat(history.cutsBetween(1, pointer.latest())).isEqualTo(published);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 30", "false, 2000000"})
  void theLogWaitsForTheNextBackupUntilAPurgeOrItsLimitAndASuccessorKnowsThat(
      boolean purge, long mentions) throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      EpochPointer pointer = storage.pointer();
      var unused =
          BackupState.update(pointer.requests(), it -> it.with(TargetState.unused(TARGET)));
      pointer.publish(snapshot(1, 10));
      assertThat(new HeldHistory(pointer).pinNewest(TARGET).logSince()).isEqualTo(1);

      pointer.publish(snapshot(2, 20));
      assertThat(new HeldHistory(pointer).releaseLog(pointer.latest(), false))
          .isEqualTo(snapshot(1, 10).cut());
      assertThat(new HeldHistory(pointer).pinNewest(TARGET).logSince()).isEqualTo(1);

      pointer.publish(snapshot(3, mentions));
      assertThat(new HeldHistory(pointer).releaseLog(pointer.latest(), purge))
          .isEqualTo(pointer.latest().cut());
      assertThat(new HeldHistory(pointer).pinNewest(TARGET).logSince()).isEqualTo(3);
    }
  }
}
