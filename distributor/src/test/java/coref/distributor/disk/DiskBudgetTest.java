package coref.distributor.disk;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.store.snapshot.Manifest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskBudgetTest {
  private static final long ROOM = 1L << 40;

  @ParameterizedTest
  @CsvSource({"true, 5", "false, 10"})
  void aRefitWhoseFitFailsAgainAndAgainIsGivenUp(boolean ofCode, int epochs) {
    Manifest empty = Manifest.empty(1, 0);
    ResolutionState fitting =
        empty.resolution().with(null, new RefitProgress(RefitPhase.FITTING, null, null, 0));
    Manifest base = new Manifest(1, 0, empty.cut(), fitting, empty.segments(), empty.report());
    DiskBudget budget = new DiskBudget(1, ROOM, () -> 0);

    DiskBudget.Allowance ofRetry = null;
    for (int epoch = 0; epoch < epochs; epoch++) {
      assertThat(budget.allocate(ROOM, base, 0).refit()).isEqualTo(RefitDiskSpace.ENOUGH);
      budget.failed(base, ofCode, false);
      ofRetry = budget.allocate(ROOM, base, 0);
      budget.built(ofRetry, false);
    }

    assertThat(ofRetry.refit()).isEqualTo(RefitDiskSpace.NONE);
  }
}
