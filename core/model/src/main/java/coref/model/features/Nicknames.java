package coref.model.features;

import coref.model.text.WordList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Given names that one person may go by. */
public final class Nicknames {
  private static final Map<String, Set<String>> OTHERS = new HashMap<>();
  private static final Map<String, String> FORMAL = new HashMap<>();

  /** By {@link #mark}: whether any listed name has it. Most words are ruled out without hashing. */
  private static final BitSet MARKS = new BitSet();

  static {
    for (List<String> line : WordList.lines("nicknames.txt")) {
      for (String name : line) {
        OTHERS.computeIfAbsent(name, n -> new HashSet<>()).addAll(line);
        MARKS.set(mark(name));
        FORMAL.putIfAbsent(name, line.get(0));
      }
    }
  }

  private Nicknames() {}

  /** False of most names that are not known. It is far quicker than {@link #isKnown}. */
  public static boolean mayBeKnown(String name) {
    return MARKS.get(mark(name));
  }

  public static boolean isKnown(String name) {
    return mayBeKnown(name) && OTHERS.containsKey(name);
  }

  public static boolean related(String one, String other) {
    Set<String> others = mayBeKnown(one) && mayBeKnown(other) ? OTHERS.get(one) : null;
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
    return mayBeKnown(name) ? FORMAL.getOrDefault(name, name) : name;
  }

  private static int mark(String name) {
    int length = name.length();
    return length == 0
        ? 0
        : (name.charAt(0) & 31) << 9 | (name.charAt(length - 1) & 31) << 4 | (length & 15);
  }
}
