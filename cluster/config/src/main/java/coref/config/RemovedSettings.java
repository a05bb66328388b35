package coref.config;

import coref.common.BadInputException;
import java.util.List;
import java.util.Map;

/** The settings of the releases that ran epochs on Spark. */
public final class RemovedSettings {
  private RemovedSettings() {}

  /** Their names, in order. */
  public static List<String> among(Map<String, String> settings) {
    return settings.keySet().stream()
        .filter(name -> name.matches("engine|spark\\..*|(master|worker)-java-options"))
        .sorted()
        .toList();
  }

  /** Ignoring them would let an operator believe that epochs run on a Spark of their own. */
  public static void requireNone(Map<String, String> settings) {
    List<String> removed = among(settings);
    if (!removed.isEmpty()) {
      throw new BadInputException(
          ("Remove %s from --set, or from the file of --config. The service no longer uses Spark:"
                  + " each node resolves in a worker of its own, which --cores, --memory and"
                  + " executor-java-options adjust. For a batch job on your Spark, use `coref"
                  + " resolve --spark`. Nothing was changed.")
              .formatted(String.join(", ", removed)));
    }
  }
}
