package coref.workers.stragglers;

import coref.store.snapshot.EpochReport.StageReport;
import java.util.List;

/**
 * Estimates how much of a pass's work is done, from where the same stage stood in an earlier pass.
 * That one's report is in the base snapshot, so a new distributor has it too.
 */
public final class PassProfile {
  /** Also what a pass gets whose stages the earlier one did not have. */
  public static final double MIN_SHARE = 0.05;

  private final List<StageReport> earlier;
  private int passed;

  public PassProfile(List<StageReport> earlier) {
    this.earlier = earlier;
  }

  /** A stage that does not come again in the earlier pass changes nothing. */
  public void advanceTo(String stage) {
    List<StageReport> rest = earlier.subList(passed, earlier.size());
    passed += rest.stream().map(StageReport::name).toList().indexOf(stage) + 1;
  }

  /** With all of the present stage. */
  public double shareDone() {
    return Math.max(MIN_SHARE, workOf(passed) / Math.max(1.0, workOf(earlier.size())));
  }

  private long workOf(int stages) {
    return earlier.stream().limit(stages).mapToLong(StageReport::taskMillis).sum();
  }
}
