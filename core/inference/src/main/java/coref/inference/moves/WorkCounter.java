package coref.inference.moves;

/**
 * The work that searches have done. Budgets count work and never time, so a task that is run again
 * gives the same result.
 */
public final class WorkCounter {
  private long proposals;
  private long accepted;
  private long work;

  /** Counts one proposal whose delta was computed, at a cost in units or mentions. */
  public void countProposal(long cost) {
    proposals++;
    work += cost;
  }

  /** Counts a merge that was scored and made without a sampler. */
  public void countMerge(long cost) {
    countProposal(cost);
    countAccepted();
  }

  public void addWork(long cost) {
    work += cost;
  }

  public void countAccepted() {
    accepted++;
  }

  public long proposals() {
    return proposals;
  }

  public long accepted() {
    return accepted;
  }

  /** About how many times one mention was scored against an entity. */
  public long work() {
    return work;
  }
}
