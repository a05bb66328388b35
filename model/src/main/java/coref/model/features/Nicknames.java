package coref.model.features;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Given names that one person may go by. */
public final class Nicknames {
  private static final Map<String, Set<String>> OTHERS = new HashMap<>();
  private static final Map<String, String> FORMAL = new HashMap<>();

  static {
    for (List<String> line : WordList.lines("nicknames.txt")) {
      for (String name : line) {
        OTHERS.computeIfAbsent(name, n -> new HashSet<>()).addAll(line);
        FORMAL.putIfAbsent(name, line.get(0));
      }
    }
  }

  private Nicknames() {}

  public static boolean isKnown(String name) {
    return OTHERS.containsKey(name);
  }

  public static boolean related(String one, String other) {
    Set<String> others = OTHERS.get(one);
    return others != null && others.contains(other);
  }

  /** Whether a name has a related one with this initial, as Robert has Bob. */
  public static boolean mayBeginWith(String name, char initial) {
    for (String other : OTHERS.getOrDefault(name, Set.of())) {
      if (other.charAt(0) == initial) {
        return true;
      }
    }
    return false;
  }

  /** A formal name that this may be short for, or else itself. */
  public static String formal(String name) {
    return FORMAL.getOrDefault(name, name);
  }
}
