package coref.inference.stages.attach;

import coref.inference.context.ModelStore;
import coref.model.CommonValues;
import coref.model.Model;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The common values that a pass has added to a model. Most days add some. They travel with the
 * first stage that needs them, so that no worker waits for megabytes of weights that it has.
 *
 * @param from the address of the model that was amended
 * @param to that of the result
 * @param counts pairs of a value and its count
 */
public record ModelAmendment(String from, String to, long[] counts) implements Serializable {
  public static ModelAmendment of(String from, String to, Map<Long, Long> added) {
    return new ModelAmendment(
        from,
        to,
        added.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .flatMapToLong(it -> LongStream.of(it.getKey(), it.getValue()))
            .toArray());
  }

  /** Gives the amended model, which this process's store then has under its address. */
  public Model applyIn(ModelStore models) {
    Model before = models.load(from);
    return models.load(to, () -> before.with(CommonValues.NONE.with(added())));
  }

  private Map<Long, Long> added() {
    Map<Long, Long> added = new HashMap<>();
    for (int i = 0; i < counts.length; i += 2) {
      added.put(counts[i], counts[i + 1]);
    }
    return added;
  }
}
