package coref.inference.context;

import coref.model.Model;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Models for stages that never leave this process. */
public final class InMemoryModelStore implements ModelStore {
  private static final long serialVersionUID = 1L;

  private final transient Map<String, Model> models = new ConcurrentHashMap<>();

  @Override
  public String save(Model model) {
    models.put(model.version(), model);
    return model.version();
  }

  @Override
  public Model load(String address) {
    return models.get(address);
  }
}
