package coref.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Workers that fuse stages to save shuffles. On a cluster even an empty stage has a fixed cost, so
 * a stage whose messages the next one does not need is run in the same task as that one.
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

  /** Lets whichever stage runs next leave its mail on these channels unread. */
  public void discard(Channel<?>... channels) {
    defer(new DiscardStage(new Channels().discards(channels)));
  }

  private record DiscardStage(Channels channels) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {}
  }

  /** The counters include those of the stages that were deferred. */
  @Override
  public Counters run(Stage stage) {
    defer(stage);
    return flush();
  }

  /** The same, for a round: the stage's counters are also added to the round's. */
  public Counters run(Stage stage, Counters round) {
    Counters counters = run(stage);
    round.add(counters);
    accounts.set(accounts.size() - 1, round);
    return counters;
  }

  /** The stages that ran for a round, as indexes into all that the workers ran. */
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
