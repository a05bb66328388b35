package coref.batch.spark;

import coref.inference.context.ModelStore;
import coref.model.Model;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;

/** Models as Spark's broadcast variables. Each JVM parses a model once. */
final class BroadcastModels implements ModelStore {
  private static final long serialVersionUID = 1L;
  private static final Map<String, Model> PARSED = new ConcurrentHashMap<>();

  private final transient JavaSparkContext spark;
  private final HashMap<String, Broadcast<byte[]>> saved = new HashMap<>();

  BroadcastModels(JavaSparkContext spark) {
    this.spark = spark;
  }

  @Override
  public String save(Model model) {
    saved.put(model.version(), spark.broadcast(model.toBytes()));
    return model.version();
  }

  @Override
  public Model load(String address) {
    return PARSED.computeIfAbsent(address, any -> Model.fromBytes(saved.get(address).value()));
  }
}
