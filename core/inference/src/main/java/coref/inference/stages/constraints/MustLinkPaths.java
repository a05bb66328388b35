package coref.inference.stages.constraints;

import coref.model.Decision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Finds a chain of "same" decisions from one mention to another, in a forest that spans them. */
final class MustLinkPaths {
  /** A mention's place in its tree. The root has no link. */
  private record ForestNode(String root, int depth, Decision link) {}

  private final Map<String, ForestNode> nodes = new HashMap<>();

  MustLinkPaths(List<Decision> links) {
    Map<String, List<Decision>> byMention = new LinkedHashMap<>();
    for (Decision link : links) {
      for (String mention : link.mentions()) {
        byMention.computeIfAbsent(mention, absent -> new ArrayList<>(2)).add(link);
      }
    }
    for (String root : byMention.keySet()) {
      if (nodes.putIfAbsent(root, new ForestNode(root, 0, null)) == null) {
        grow(root, byMention);
      }
    }
  }

  private void grow(String root, Map<String, List<Decision>> byMention) {
    Queue<String> reached = new ArrayDeque<>(List.of(root));
    for (String mention; (mention = reached.poll()) != null; ) {
      int depth = nodes.get(mention).depth + 1;
      for (Decision link : byMention.get(mention)) {
        if (nodes.putIfAbsent(link.other(mention), new ForestNode(root, depth, link)) == null) {
          reached.add(link.other(mention));
        }
      }
    }
  }

  /** Up to so many links of a chain between the two, or none if there is no chain. */
  List<Decision> between(String one, String other, int most) {
    List<Decision> chain = new ArrayList<>();
    if (nodes.containsKey(one)
        && nodes.containsKey(other)
        && nodes.get(one).root.equals(nodes.get(other).root)) {
      while (!one.equals(other) && chain.size() < most) {
        boolean lower = nodes.get(one).depth > nodes.get(other).depth;
        String climber = lower ? one : other;
        Decision link = nodes.get(climber).link;
        chain.add(link);
        other = lower ? other : one;
        one = link.other(climber);
      }
    }
    return chain;
  }
}
