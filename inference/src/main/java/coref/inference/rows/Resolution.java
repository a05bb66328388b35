package coref.inference.rows;

import java.io.Serializable;
import java.util.List;

/**
 * What the distributor knows of a resolved corpus, beside the shards' rows. A snapshot records it.
 *
 * @param model the model that {@code score} is under, or null while there are no mentions
 * @param generation which of the two sets of tables is in use: a refit builds the other
 * @param restless how many entities the search has still to look at
 * @param refit the refit under way, or null
 */
public record Resolution(
    long mentions,
    long entities,
    long score,
    long conflicts,
    Fitted model,
    int generation,
    long restless,
    Refit refit)
    implements Serializable {

  public static final Resolution EMPTY = new Resolution(0, 0, 0, 0, null, 0, 0, null);

  /**
   * A saved model: its version, where it is kept, and the mentions there were when it was fitted.
   */
  public record Fitted(String version, String address, long corpusSize) implements Serializable {}

  /** A new model, how far the corpus has been rescored under it, and that part's score. */
  public record Refit(Fitted model, long nextKey, long score) implements Serializable {}

  /** Whether the search had no work left. If it had, another epoch follows, mentions or not. */
  public boolean settled() {
    return restless == 0 && refit == null;
  }

  /** The addresses of the models that have to be kept with this snapshot. */
  public List<String> modelAddresses() {
    if (model == null) {
      return List.of();
    }
    return refit == null ? List.of(model.address) : List.of(model.address, refit.model.address);
  }
}
