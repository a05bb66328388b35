package coref.query.screening;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A row's candidates, the best first.
 *
 * @param gap why one that deserves a look may be missing, or null
 */
public record Shortlist(List<RowCandidate> candidates, Gap gap) {
  public static final Shortlist EMPTY = new Shortlist(List.of(), null);

  /** From the one that is easiest to close. */
  public enum Gap {
    /** There are more such candidates than the answer may list. */
    LIMIT,
    /** So many names are like the row's that not all were compared. */
    COMMON_NAME,
    /** The row has more names or values than are sought. */
    LONG_ROW;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Either may be null. */
    static Gap worse(Gap one, Gap other) {
      return one == null || (other != null && other.compareTo(one) > 0) ? other : one;
    }
  }

  /** How many to list: the {@code usual} number, or up to {@code most} if so many are strong. */
  public record Limit(int usual, int most) {
    public static Limit of(int most) {
      return new Limit(most, most);
    }
  }

  /** Keeps those with the strongest evidence, in their order. */
  Shortlist cut(Limit limit) {
    Set<RowCandidate> wanted = new LinkedHashSet<>();
    // Asking for fewer must not change which comes first, unless that one is weak.
    candidates.stream().limit(1).filter(Shortlist::isLikelyOrStrong).forEach(wanted::add);
    candidates.stream().filter(it -> it.evidence().hasIdentifier()).forEach(wanted::add);
    candidates.stream().filter(it -> it.evidence().joins).forEach(wanted::add);
    long strong = candidates.stream().filter(RowCandidate::isStrong).count();
    List<RowCandidate> nearest = nearestToEachName();
    nearest.stream().filter(RowCandidate::hasExactName).forEach(wanted::add);
    // The many bearers of one name must not hide those of another.
    wanted.addAll(nearest);
    candidates.stream().filter(RowCandidate::hasExactName).forEach(wanted::add);
    long length = Math.max(limit.usual, Math.min(limit.most, strong == 0 ? 0 : wanted.size()));
    candidates.stream().filter(Shortlist::isLikelyOrStrong).forEach(wanted::add);
    byName().filter(it -> it.nameScore() >= RowCandidate.NOTABLE_NAME).forEach(wanted::add);
    candidates.stream().filter(RowCandidate::isNotable).forEach(wanted::add);
    wanted.addAll(candidates);
    Set<RowCandidate> kept = new HashSet<>(wanted.stream().limit(length).toList());
    boolean lacksOne = wanted.stream().skip(length).anyMatch(RowCandidate::isNotable);
    return new Shortlist(
        candidates.stream().filter(kept::contains).toList(),
        Gap.worse(gap, lacksOne ? Gap.LIMIT : null));
  }

  private List<RowCandidate> nearestToEachName() {
    Set<String> names = new HashSet<>();
    return byName()
        .filter(
            it -> it.nameScore() >= RowCandidate.NOTABLE_NAME && names.add(it.evidence().rowName))
        .toList();
  }

  private Stream<RowCandidate> byName() {
    return candidates.stream().sorted(Comparator.comparingInt(it -> -it.nameScore()));
  }

  private static boolean isLikelyOrStrong(RowCandidate candidate) {
    return candidate.confidence() >= RowCandidate.NOTABLE_CONFIDENCE || candidate.isStrong();
  }
}
