package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.KeyRange;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.snapshot.EpochAttempts.BlamedScope;
import coref.store.snapshot.PassScope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AttemptLogTest {
  @Test
  void anOrderlyStopIsNoBugOfTheShareOnTrial(@TempDir Path folder) throws IOException {
    try (Storage storage = LocalStorage.open(folder, 1)) {
      AttemptLog log = new AttemptLog(storage.pointer());
      log.startEpoch(1);
      for (Throwable failure :
          List.of(
              new CancellationException("interrupted"),
              new IllegalStateException("during a stage", new InterruptedException()),
              new IllegalStateException("a bug"))) {
        log.running(PassScope.of(PassScope.Kind.ISOLATED, KeyRange.ALL));
        log.failed(failure);
      }

      assertThat(log.current().blamed())
          .map(BlamedScope::ofCode)
          .containsExactly(false, false, true);
    }
  }
}
