package coref.inference.context;

import coref.model.Model;
import java.io.Serializable;

/** Where models are kept, so that a stage can name one and need not carry it. */
public interface ModelStore extends Serializable {
  /** Keeps the model as durably as a snapshot, and returns the address that loads it anywhere. */
  String save(Model model);

  /** Cheap when repeated. */
  Model load(String address);

  /** Whether this epoch has room for the tables of a second model, beside those in use. */
  default RefitDiskSpace diskSpaceForRefit() {
    return RefitDiskSpace.ENOUGH;
  }

  /**
   * Whether the tables may be switched before this search. Not after an earlier pass of the epoch:
   * new tables would forget which entities its mentions had in the last snapshot.
   */
  default boolean mayRefitImmediately() {
    return true;
  }
}
