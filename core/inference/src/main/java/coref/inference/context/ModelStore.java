package coref.inference.context;

import coref.model.Model;
import java.io.Serializable;
import java.util.function.Supplier;

/** Where models are kept, so that a stage can name one and need not carry it. */
public interface ModelStore extends Serializable {
  /** Keeps the model as durably as a snapshot, and returns the address that loads it anywhere. */
  String save(Model model);

  /** Cheap when repeated. */
  Model load(String address);

  /** The same. A store that would have to fetch the model may have it derived instead. */
  default Model load(String address, Supplier<Model> derivation) {
    return load(address);
  }
}
