package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds the shortest paths between two entities by a breadth-first search from both ends, which
 * advances whichever end costs less. After <i>n</i> hops in all, each link of each path of <i>n</i>
 * hops has an end that was followed. So an entity that is too large to follow is still found in the
 * middle of a path. An instance serves one request.
 */
public final class PathFinder {
  public static final int MAX_HOPS = 6;
  public static final int MAX_PATHS = 1000;

  /** {@code filter} has to be the same from both ends of a link. */
  public record PathRequest(String from, String to, int maxHops, int limit, LinkFilter filter) {}

  /** {@code steps} has the tie of each entity with the next. */
  public record Path(List<String> entities, List<Tie> steps) {}

  /**
   * @param more whether there are paths beyond the limit, none of them shorter
   * @param entities the two ends, and all that lie on the paths
   * @param skipped those whose links were not all followed, so that any path may be missing
   */
  public record Paths(
      String from,
      String to,
      List<Path> paths,
      boolean more,
      List<EntityPreview> entities,
      List<String> skipped) {}

  /** The search from one end. */
  private static final class Side {
    final LongSet seen = new LongOpenHashSet();
    LongSet frontier;

    /** No path leads through the other end. */
    Side(long end, long otherEnd) {
      frontier = LongSet.of(end);
      seen.add(end);
      seen.add(otherEnd);
    }

    void advance(TieGraph graph) {
      frontier = graph.neighboursOf(frontier);
      frontier.removeIf((long entity) -> !seen.add(entity));
    }
  }

  private final SnapshotReader reader;
  private final PathRequest request;
  private final Walk walk;
  private final List<long[]> found = new ArrayList<>();
  private long from;
  private long to;

  private PathFinder(SnapshotReader reader, Executor executor, PathRequest request) {
    this.reader = reader;
    this.request = request;
    this.walk = new Walk(reader.shards(), executor, request.filter);
  }

  /** Empty if one of the entities does not exist. */
  public static CompletableFuture<Optional<Paths>> find(
      SnapshotReader reader, Executor executor, PathRequest request) {
    return reader
        .preview(request.from)
        .thenCombine(
            reader.preview(request.to),
            (from, to) ->
                from.isEmpty() || to.isEmpty()
                    ? completedFuture(Optional.<Paths>empty())
                    : new PathFinder(reader, executor, request)
                        .find(EntityIds.parse(from.get().id()), EntityIds.parse(to.get().id()))
                        .thenApply(Optional::of))
        .thenCompose(paths -> paths);
  }

  private CompletableFuture<Paths> find(long start, long end) {
    from = start;
    to = end;
    if (from == to) {
      found.add(new long[] {from});
      return describe();
    }
    return search(new Side(from, to), new Side(to, from), 1).thenCompose(done -> describe());
  }

  private CompletableFuture<?> search(Side one, Side other, int hops) {
    if (hops > request.maxHops || found.size() > request.limit) {
      return completedFuture(null);
    }
    return cheaper(one, other)
        .thenCompose(
            side ->
                walk.follow(side.frontier)
                    .thenCompose(
                        done ->
                            CompletableFuture.runAsync(
                                () -> {
                                  side.advance(walk.graph());
                                  collect(hops);
                                },
                                walk.executor())))
        .thenCompose(done -> search(one, other, hops + 1));
  }

  private void collect(int hops) {
    SimplePaths paths = new SimplePaths(walk.graph(), to, hops);
    found.addAll(paths.from(from, request.limit + 1 - found.size()));
    if (paths.gaveUp()) {
      walk.skip(from);
    }
  }

  /** An entity costs at least one mention, so the larger frontier may not have to be looked up. */
  private CompletableFuture<Side> cheaper(Side one, Side other) {
    if (one.frontier.size() > other.frontier.size()) {
      return cheaper(other, one);
    }
    return walk.costOf(one.frontier)
        .thenCompose(
            cost ->
                cost <= other.frontier.size()
                    ? completedFuture(one)
                    : walk.costOf(other.frontier).thenApply(rival -> rival < cost ? other : one));
  }

  private CompletableFuture<Paths> describe() {
    List<Path> paths = new ArrayList<>();
    LongSet shown = new LongLinkedOpenHashSet(new long[] {from, to});
    Map<List<Long>, Tie> ties = new HashMap<>();
    for (long[] ids : found.subList(0, Math.min(found.size(), request.limit))) {
      Path path = new Path(new ArrayList<>(), new ArrayList<>());
      for (int i = 0; i < ids.length; i++) {
        shown.add(ids[i]);
        path.entities.add(EntityIds.format(ids[i]));
        if (i > 0) {
          path.steps.add(
              ties.computeIfAbsent(
                  List.of(ids[i - 1], ids[i]), it -> walk.graph().between(it.get(0), it.get(1))));
        }
      }
      paths.add(path);
    }
    LinkedEntities entities = new LinkedEntities(reader);
    return entities
        .previews(shown)
        .thenCompose(entities::completed)
        .thenApply(
            previews ->
                new Paths(
                    EntityIds.format(from),
                    EntityIds.format(to),
                    paths,
                    found.size() > request.limit,
                    previews,
                    walk.skipped()));
  }
}
