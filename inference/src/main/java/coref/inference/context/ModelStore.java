package coref.inference.context;

import coref.model.Model;
import java.io.Serializable;

/** Where models are kept, so that a stage can name one and need not carry it. */
public interface ModelStore extends Serializable {
  /** Keeps the model as durably as a snapshot, and returns the address that loads it anywhere. */
  String save(Model model);

  /** Cheap when repeated. */
  Model load(String address);

  /**
   * Zero if the tables know every entity id that was ever served. Otherwise a number that sets the
   * ids of this history apart from those of the one that was lost.
   */
  default long idSalt() {
    return 0;
  }

  /** Whether this epoch has room for the tables of a second model, beside those in use. */
  default RefitDiskSpace diskSpaceForRefit() {
    return RefitDiskSpace.ENOUGH;
  }

  /**
   * Whether a refit may replace the tables before this search. It may not after an earlier pass of
   * the epoch, since new tables would not record which entities the mentions had in the last
   * snapshot.
   */
  default boolean mayRefitImmediately() {
    return true;
  }
}
