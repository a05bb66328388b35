package coref.inference.stages.ids;

import coref.inference.schema.EntityIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IdHistory.Share;
import coref.inference.schema.Redirect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rule for entity ids. An id opens the entity that has at least half of the mentions which it
 * named, in every snapshot that showed it. If no one entity has, the id is ambiguous. An entity
 * shows an id that opens it and has named over half of its published mentions, or else a new one.
 *
 * <p>Whoever saved an id meant the party with over half of its mentions then, and any half of them
 * includes one of that party's. A mention that is erased, or corrected to another party, counts
 * where the mentions beside it went, or for nobody. See journal/one-rule-for-ids.md.
 */
final class IdRule {
  private static final int MAX_ENTITIES = 1000;

  private IdRule() {}

  /** Mentions that still name the same party, with the share that they have now. */
  private record Neighbours(Share share, long mentions) {}

  static boolean mayShow(long named, long publishedMentions) {
    return 2 * named > publishedMentions;
  }

  static Redirect opens(IdHistory history) {
    int last = history.views().size() - 1;
    while (last >= 0 && history.views().get(last).size() == 0) {
      last--;
    }
    if (last < 0) {
      return Redirect.NOWHERE;
    }
    long size = history.views().get(last).size();
    long tied = history.sharesOf(IdHistory.TIED).values().stream().mapToLong(it -> it).sum();
    List<Long> winners =
        countByEntity(history, share -> share.entity() != IdHistory.TIED).entrySet().stream()
            .filter(
                it -> 2 * (it.getValue() + tied) >= size && hasHalfOfEachView(history, it.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    if (winners.size() == 1) {
      return Redirect.to(winners.get(0));
    }
    return new Redirect(
        EntityIds.NONE,
        largestFirst(countByEntity(history, share -> share.role() == Role.FIRST))
            .limit(Redirect.MAX_CANDIDATES)
            .toList());
  }

  private static Map<Long, Long> countByEntity(IdHistory history, Predicate<Share> wanted) {
    Map<Long, Long> counts = new TreeMap<>();
    history
        .shares()
        .forEach(
            (share, mentions) -> {
              if (wanted.test(share)) {
                counts.merge(share.entity(), mentions, Long::sum);
              }
            });
    return counts;
  }

  private static boolean hasHalfOfEachView(IdHistory history, long entity) {
    int views = history.views().size();
    long[] steps = new long[views + 1];
    countingFor(history, entity)
        .forEach(
            (share, mentions) -> {
              if (share.first() < Math.min(share.end(), views)) {
                steps[share.first()] += mentions;
                steps[Math.min(share.end(), views)] -= mentions;
              }
            });
    long count = 0;
    for (int view = 0; view < views; view++) {
      count += steps[view];
      if (2 * count < history.views().get(view).size()) {
        return false;
      }
    }
    return true;
  }

  /** Counts the id's mentions where an epoch has put them. The periods that were open end. */
  static void apply(IdHistory history, List<ShareMove> moves) {
    List<ShareMove> leaving = moves.stream().filter(it -> it.was() != Role.GONE).toList();
    leaving.forEach(move -> history.add(move.shareBefore(history), -move.mentions()));
    Map<Long, List<Neighbours>> byOrigin = new HashMap<>();
    history
        .shares()
        .forEach((share, mentions) -> addNeighbours(byOrigin, share.entity(), share, mentions));
    for (ShareMove move : moves) {
      Share after = move.shareAfter(history);
      history.add(after, move.mentions());
      if (move.was() == Role.GONE) {
        removeGone(history, after, move.mentions());
      } else {
        addNeighbours(byOrigin, move.from(), after, move.mentions());
      }
    }
    moveGone(history, byOrigin);
    forgetSmallestEntities(history);
  }

  /**
   * Bounds the history of a very large entity that falls apart. A mention that is no longer counted
   * counts again wherever it next moves, so no count is ever too high.
   */
  private static void forgetSmallestEntities(IdHistory history) {
    if (history.shares().size() > MAX_ENTITIES) {
      largestFirst(countByEntity(history, share -> true))
          .skip(MAX_ENTITIES)
          .forEach(entity -> history.sharesOf(entity).clear());
    }
  }

  private static Stream<Long> largestFirst(Map<Long, Long> counts) {
    return counts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey);
  }

  private static void addNeighbours(
      Map<Long, List<Neighbours>> byOrigin, long origin, Share share, long mentions) {
    if (share.role() != Role.GONE) {
      byOrigin
          .computeIfAbsent(origin, absent -> new ArrayList<>())
          .add(new Neighbours(share, mentions));
    }
  }

  /** A correction is undone. Nothing says for which entity the mention has counted meanwhile. */
  private static void removeGone(IdHistory history, Share like, long mentions) {
    long left = mentions;
    for (Share share : goneShares(history)) {
      if (share.first() == like.first() && share.end() == like.end()) {
        long taken = Math.min(left, history.shares().get(share));
        history.add(share, -taken);
        left -= taken;
      }
    }
  }

  private static List<Share> goneShares(IdHistory history) {
    return history.shares().keySet().stream().filter(it -> it.role() == Role.GONE).toList();
  }

  private static void moveGone(IdHistory history, Map<Long, List<Neighbours>> byOrigin) {
    List<Neighbours> moved = new ArrayList<>();
    List<Share> allGone = goneShares(history);
    Set<Long> merged = allGone.isEmpty() ? Set.of() : mergedEntities(byOrigin);
    for (Share gone : allGone) {
      long mentions = history.shares().remove(gone);
      if (gone.first() < gone.end()) {
        long place =
            gone.entity() == IdHistory.TIED
                ? IdHistory.TIED
                : placeOf(gone, byOrigin.getOrDefault(gone.entity(), List.of()));

        moved.add(
            new Neighbours(gone.in(merged.contains(place) ? IdHistory.TIED : place), mentions));
      }
    }
    moved.forEach(it -> history.add(it.share, it.mentions));
  }

  /**
   * The entities in which mentions from several have met. The counts do not say who is who, so if
   * those parted again, the wrong side could take along the mentions that are gone.
   */
  private static Set<Long> mergedEntities(Map<Long, List<Neighbours>> byOrigin) {
    Set<Long> reached = new HashSet<>();
    return byOrigin.values().stream()
        .flatMap(some -> some.stream().map(it -> it.share.entity()).distinct())
        .filter(entity -> !reached.add(entity))
        .collect(Collectors.toSet());
  }

  /** Tied mentions count for an entity only while it has all the others. */
  private static Map<Share, Long> countingFor(IdHistory history, long entity) {
    Map<Share, Long> shares = new HashMap<>(history.sharesOf(entity));
    Map<Share, Long> tied = history.sharesOf(IdHistory.TIED);
    if (!tied.isEmpty() && shares.size() + tied.size() == history.shares().size()) {
      shares.putAll(tied);
    }
    return shares;
  }

  /** Where most of its neighbours went: those of its oldest view first, and last all of them. */
  private static long placeOf(Share gone, List<Neighbours> neighbours) {
    if (neighbours.isEmpty()) {
      return EntityIds.NONE;
    }
    List<Neighbours> left = neighbours;
    for (int view = gone.first(); view <= gone.end() && !areTogether(left); view++) {
      Map<Long, Long> counts = new HashMap<>();
      for (Neighbours some : left) {
        boolean counted = view == gone.end() || some.share.countsIn(view);
        counts.merge(some.share.entity(), counted ? some.mentions : 0, Long::sum);
      }
      long most = Collections.max(counts.values());
      left = left.stream().filter(it -> counts.get(it.share.entity()) == most).toList();
    }
    return areTogether(left) ? left.get(0).share.entity() : IdHistory.TIED;
  }

  private static boolean areTogether(List<Neighbours> neighbours) {
    long entity = neighbours.get(0).share.entity();
    return neighbours.stream().allMatch(it -> it.share.entity() == entity);
  }
}
