package coref.inference.moves;

/** What searches have spent. Budgets are counted in this, never in time, so a rerun is the same. */
public final class WorkCounter {
  private long proposals;
  private long accepted;
  private long work;

  /** Counts one proposal whose delta was computed, from this many parts or mentions. */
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
