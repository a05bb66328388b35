package coref.model.text;

/**
 * The Damerau-Levenshtein distance: characters added, dropped, replaced, or swapped with the next.
 */
public final class EditDistance {
  private EditDistance() {}

  /**
   * The number of edits between two texts, or {@code most + 1} if there are more. Commons Text's
   * distances fill a table for each pair; with so small a limit, trying each edit is much faster.
   */
  public static int between(String a, String b, int most) {
    return between(a, 0, b, 0, most);
  }

  private static int between(String a, int i, String b, int j, int most) {
    while (i < a.length() && j < b.length() && a.charAt(i) == b.charAt(j)) {
      i++;
      j++;
    }
    int restOfA = a.length() - i;
    int restOfB = b.length() - j;
    if (restOfA == 0 || restOfB == 0) {
      return Math.min(restOfA + restOfB, most + 1);
    }
    if (most == 0 || Math.abs(restOfA - restOfB) > most) {
      return most + 1;
    }
    if (most == 1) {
      boolean swapped = restOfA == restOfB && isSwap(a, i, b, j);
      int skipA = swapped ? 2 : restOfA >= restOfB ? 1 : 0;
      int skipB = swapped ? 2 : restOfB >= restOfA ? 1 : 0;
      return a.regionMatches(i + skipA, b, j + skipB, restOfA - skipA) ? 1 : 2;
    }
    int rest = between(a, i + 1, b, j + 1, most - 1);
    rest = Math.min(rest, between(a, i + 1, b, j, most - 1));
    rest = Math.min(rest, between(a, i, b, j + 1, most - 1));
    if (isSwap(a, i, b, j)) {
      rest = Math.min(rest, between(a, i + 2, b, j + 2, most - 1));
    }
    return 1 + rest;
  }

  private static boolean isSwap(String a, int i, String b, int j) {
    return i + 1 < a.length()
        && j + 1 < b.length()
        && a.charAt(i) == b.charAt(j + 1)
        && a.charAt(i + 1) == b.charAt(j);
  }
}
