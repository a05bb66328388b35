package coref.dataflow.plan;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs the stages of one pass in as few tasks as their {@link Channels} allow. On a cluster even an
 * empty task has a fixed cost, since all workers wait for each other after it.
 *
 * <p>Consecutive stages share a task, in which each sees the rows that the one before has written.
 * There are only two reasons for a barrier: a stage takes mail that the task would send, or the
 * distributor {@linkplain #await awaits} the results.
 */
public final class Pipeline implements Workers {
  private final Workers workers;

  /** For each task that has run, the round that it belongs to, or null. */
  private final List<Counters> accounts = new ArrayList<>();

  private Stage pending;
  private Counters results = new Counters();
  private int awaitedTasks;

  public Pipeline(Workers workers) {
    this.workers = workers;
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  /** Appends a stage. It runs when a later stage needs its mail, or at the next {@link #await}. */
  public void add(Stage stage) {
    if (pending != null
        && !Collections.disjoint(pending.channels().outgoing(), stage.channels().incoming())) {
      runPending();
    }
    pending = pending == null ? stage : pending.then(stage);
  }

  /** Lets the next task leave its mail on these channels unread. */
  public void discard(Channel<?>... channels) {
    add(new DiscardStage(new Channels().discards(channels)));
  }

  private record DiscardStage(Channels channels) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {}
  }

  /** Appends a stage, and {@linkplain #await awaits} it. */
  @Override
  public Counters run(Stage stage) {
    add(stage);
    return await();
  }

  /** Runs all stages that were added, and returns their results since the last call. */
  public Counters await() {
    runPending();
    Counters awaited = results;
    results = new Counters();
    awaitedTasks = accounts.size();
    return awaited;
  }

  /** The same for stages of a round, to whose counters the results are added too. */
  public Counters await(Counters round) {
    int first = awaitedTasks;
    Counters awaited = await();
    round.add(awaited);
    Collections.fill(accounts.subList(first, accounts.size()), round);
    return awaited;
  }

  /** The tasks that ran for a round, as indexes into all that the workers ran. */
  public IntStream stagesOf(Counters round) {
    return IntStream.range(0, accounts.size()).filter(task -> accounts.get(task) == round);
  }

  private void runPending() {
    Stage task = pending;
    pending = null;
    if (task != null) {
      accounts.add(null);
      results.add(workers.run(task));
    }
  }
}
