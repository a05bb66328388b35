package coref.inference.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Workers that save an exchange where they can. On a cluster a stage that does nothing costs as
 * much as a small one, so a stage that nobody waits for is run in the task of the next.
 */
public final class FusingWorkers implements Workers {
  private final Workers workers;
  private final List<Counters> accounts = new ArrayList<>();
  private Stage deferred;

  public FusingWorkers(Workers workers) {
    this.workers = workers;
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  /** Leaves the stage to run just before the next, which must need none of its messages. */
  public void defer(Stage stage) {
    deferred = deferred == null ? stage : deferred.then(stage);
  }

  /** The tally includes those of the stages that were deferred. */
  @Override
  public Counters run(Stage stage) {
    defer(stage);
    return flush();
  }

  /** The same, for a round: the stage's tally is also added to the round's. */
  public Counters run(Stage stage, Counters round) {
    Counters counters = run(stage);
    round.add(counters);
    accounts.set(accounts.size() - 1, round);
    return counters;
  }

  /** The stages that ran for a round, by their places among all that the workers ran. */
  public IntStream stagesOf(Counters round) {
    return IntStream.range(0, accounts.size()).filter(stage -> accounts.get(stage) == round);
  }

  /** Runs what was deferred, if anything. */
  public Counters flush() {
    Stage stage = deferred;
    deferred = null;
    if (stage == null) {
      return new Counters();
    }
    accounts.add(null);
    return workers.run(stage);
  }
}
