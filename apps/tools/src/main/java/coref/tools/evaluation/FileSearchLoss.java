package coref.tools.evaluation;

import coref.model.mentions.Mention;
import coref.tools.evaluation.SearchLossMeter.Fragment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Measures the {@link SearchLoss} of an assignment that can be read from end to end. */
public final class FileSearchLoss {
  private FileSearchLoss() {}

  /**
   * Holds only the predicted entities that the true ones touch.
   *
   * @param truth the ids of each true entity. Those that are not assigned are passed over
   * @param assignment gives each mention's id and entity; it is read twice
   */
  public static SearchLoss measure(
      SearchLossMeter meter,
      List<List<String>> truth,
      Consumer<BiConsumer<String, String>> assignment,
      Consumer<Consumer<Mention>> mentions) {
    Set<String> drawn = new HashSet<>();
    truth.forEach(drawn::addAll);
    Map<String, List<Mention>> members = new HashMap<>();
    assignment.accept(
        (id, entity) -> {
          if (drawn.contains(id)) {
            members.put(entity, new ArrayList<>());
          }
        });
    Map<String, String> entityOf = new HashMap<>();
    assignment.accept(
        (id, entity) -> {
          if (members.containsKey(entity)) {
            entityOf.put(id, entity);
          }
        });
    mentions.accept(
        mention -> {
          if (entityOf.containsKey(mention.id())) {
            members.get(entityOf.get(mention.id())).add(mention);
          }
        });
    for (List<String> ids : truth) {
      Set<String> own = new HashSet<>(ids);
      Map<String, Fragment> pieces = new TreeMap<>();
      for (String id : ids) {
        if (entityOf.containsKey(id)) {
          pieces.computeIfAbsent(entityOf.get(id), entity -> fragment(members.get(entity), own));
        }
      }
      meter.add(List.copyOf(pieces.values()));
    }
    return meter.result();
  }

  private static Fragment fragment(List<Mention> entity, Set<String> own) {
    return new Fragment(
        entity.stream().filter(mention -> own.contains(mention.id())).toList(),
        entity.stream()
            .filter(mention -> !own.contains(mention.id()))
            .limit(TruthSample.MAX_ENTITY_MENTIONS)
            .toList(),
        entity.size());
  }
}
