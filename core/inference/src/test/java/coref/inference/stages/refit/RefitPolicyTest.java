package coref.inference.stages.refit;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.refit.RefitPolicy.Demand;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefitPolicyTest {
  @ParameterizedTest
  @CsvSource({
    ",          none DUE TRYING FITTING",
    "DUE,       DUE DUE TRYING FITTING",
    "TRYING,    TRYING TRYING TRYING FITTING",
    "FITTING,   FITTING FITTING FITTING FITTING",
    "RESCORING, RESCORING RESCORING RESCORING RESCORING",
    "REVIEWING, REVIEWING REVIEWING TRYING FITTING",
    "OWED,      FITTING FITTING FITTING FITTING"
  })
  void eachDemandInABusyEpochLeadsToItsPhase(RefitPhase phase, String expected) {
    Stream<String> phases =
        Arrays.stream(Demand.values())
            .map(demand -> RefitPolicy.afterDemand(in(phase), demand, false))
            .map(refit -> refit == null ? "none" : refit.phase().name());

    assertThat(phases).containsExactly(expected.split(" "));
  }

  @ParameterizedTest
  @CsvSource({
    ",          WAIT WAIT WAIT",
    "DUE,       WAIT WAIT WAIT",
    "TRYING,    TRY_MODEL TRY_MODEL TRY_MODEL",
    "FITTING,   FIT_MODEL WAIT GIVE_UP",
    "RESCORING, RESCORE_SLICE UPDATE_SLICES GIVE_UP",
    "REVIEWING, WAIT WAIT GIVE_UP"
  })
  void eachAmountOfFreeDiskLeadsToItsAction(RefitPhase phase, String expected) {
    Stream<String> actions =
        Arrays.stream(RefitDiskSpace.values())
            .map(room -> RefitPolicy.nextAction(in(phase), room).name());

    assertThat(actions).containsExactly(expected.split(" "));
  }

  @Test
  void anOutgrownModelIsTriedOnlyAfterTwoQuietEpochsInARow() {
    RefitProgress refit = null;
    for (boolean quiet : new boolean[] {true, false, true}) {
      refit = RefitPolicy.afterDemand(refit, Demand.OUTGROWN, quiet);
      assertThat(refit.phase()).isEqualTo(RefitPhase.DUE);
    }

    assertThat(RefitPolicy.afterDemand(refit, Demand.OUTGROWN, true).phase())
        .isEqualTo(RefitPhase.TRYING);
  }

  @Test
  void aRequestTurnsThePurgesRescoringIntoOneThatIsReviewed() {
    RefitProgress purging = new RefitProgress(RefitPhase.RESCORING, null, new Slice(1, 4), 7, true);

    assertThat(RefitPolicy.afterDemand(purging, Demand.REQUESTED, false))
        .isEqualTo(new RefitProgress(RefitPhase.RESCORING, null, new Slice(1, 4), 7, false));
  }

  private static RefitProgress in(RefitPhase phase) {
    return phase == null ? null : new RefitProgress(phase, null, new Slice(0, 2), 0);
  }
}
