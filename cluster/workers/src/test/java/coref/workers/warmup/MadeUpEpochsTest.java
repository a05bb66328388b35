package coref.workers.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MadeUpEpochsTest {
  @TempDir Path folder;

  @Test
  void madeUpDaysTakeTheStagesOfARealDay() throws Exception {
    Manifest last = MadeUpEpochs.resolve(folder, List.of(1500, 300), () -> false);
    assertThat(last.resolution().mentions()).isBetween(1800L, 1810L);
    assertThat(last.resolution().entities()).isBetween(300L, 1500L);
    assertThat(last.report().stages().stream().map(StageReport::name).toList().toString())
        .contains("ScoreCandidates", "InitialClustering", "UpdateQueryIndex", "WriteSegments");
  }

  @Test
  void theyEndWhenRealWorkComes() throws Exception {
    int[] looks = {0};
    Manifest last = MadeUpEpochs.resolve(folder, List.of(1500, 300), () -> ++looks[0] > 1);
    assertThat(last.resolution().mentions()).isLessThan(1800);
  }
}
