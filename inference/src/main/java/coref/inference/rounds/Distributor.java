package coref.inference.rounds;

import coref.inference.rows.Resolution;
import coref.inference.rows.Tables;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import java.util.List;

/** Drives the stages of an epoch. It sees tallies and a bounded sample, never the corpus. */
public final class Distributor {
  /** The new resolution, the whole epoch's counts, and those of each round. */
  public record Outcome(Resolution resolution, Tally totals, List<Tally> rounds) {}

  private final Models models;

  public Distributor(Models models) {
    this.models = models;
  }

  /**
   * Takes up the source's mentions and any work left over. Afterwards every mention is assigned, no
   * messages are under way, and {@link Tables#CHANGES} says what became different.
   *
   * @param refit whether to begin a refit although the corpus has not outgrown its model
   */
  public Outcome advance(Workers workers, Resolution previous, Source source, boolean refit) {
    throw new UnsupportedOperationException(models.toString());
  }
}
