package coref.dataflow;

/** Workers that keep all rows themselves, from one epoch to the next, with no store behind them. */
public interface BatchWorkers extends Workers {
  /** Drops the scratch tables, so that the next stage is the first of another epoch. */
  void endEpoch();
}
