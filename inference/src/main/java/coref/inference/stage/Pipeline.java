package coref.inference.stage;

/**
 * Workers that save an exchange where they can. On a cluster a stage that does nothing costs as
 * much as a small one, so a stage that nobody waits for is run in the task of the next.
 */
public final class Pipeline implements Workers {
  private final Workers workers;
  private Stage deferred;

  public Pipeline(Workers workers) {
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
  public Tally run(Stage stage) {
    defer(stage);
    return flush();
  }

  /** Runs what was deferred, if anything. */
  public Tally flush() {
    Stage stage = deferred;
    deferred = null;
    return stage == null ? new Tally() : workers.run(stage);
  }
}
