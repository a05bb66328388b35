package coref.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.model.text.DateRange;
import coref.query.SnapshotReader;
import coref.query.index.EntityPreview;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds all entities within some hops of one, breadth first, and the links that it has followed on
 * the way. An instance serves one request.
 */
public final class NetworkReader {
  public static final int MAX_HOPS = 6;
  public static final int MAX_ENTITIES = 20_000;

  /** A chain of owners is followed to its top, unless it is longer than this. */
  private static final int MAX_OWNER_HOPS = 32;

  private static final int LINKS_PER_ENTITY = 5;

  /** Most links have one filing, and take half the memory of an item. */
  private static final int FILINGS_PER_ITEM = 2;

  /** Entities in a long filing are all linked to each other, so their ties may be millions. */
  private static final int MAX_TIES_SEEN = 300_000;

  /**
   * @param type the only type that is listed beside the first entity, or null. All are followed
   * @param limit the most entities that are reached
   */
  public record NetworkRequest(
      String entity, int hops, Mention.Type type, LinkFilter filter, int limit) {}

  /**
   * @param isEnd whether all its ties were read, and the filter takes none, not even a dangling one
   * @param namesMissing whether it states a relation with a mention that the snapshot lacks
   * @param dangling those relations, but none with an erased mention
   */
  public record Member(
      EntityPreview entity, int hops, boolean isEnd, boolean namesMissing, Tie dangling) {}

  /** The tie is as {@code from} sees it. If all its relations point one way, the link does too. */
  public record Link(String from, String to, Tie tie) {}

  /**
   * @param members the nearest first
   * @param skipped those of which links are missing, for their size or for the limit
   */
  public record Network(List<Member> members, List<Link> links, List<String> skipped) {}

  private record Pair(long from, long to) {}

  private final SnapshotReader reader;
  private final NetworkRequest request;
  private final Walk walk;
  private final Map<Long, Integer> hopsTo = new LinkedHashMap<>();
  private final Map<Pair, Tie> links = new LinkedHashMap<>();
  private final LongSet ends = new LongOpenHashSet();
  private LongList frontier = new LongArrayList();
  private long tiesSeen;

  private NetworkReader(SnapshotReader reader, Executor executor, NetworkRequest request) {
    this.reader = reader;
    this.request = request;
    this.walk = new Walk(reader.shards(), executor, request.filter);
  }

  /** Empty if there is no such entity. */
  public static CompletableFuture<Optional<Network>> read(
      SnapshotReader reader, Executor executor, NetworkRequest request) {
    return new NetworkReader(reader, executor, request).read(/* toTheEnd= */ false);
  }

  /** The entity's owners, their owners, and so on. */
  public static CompletableFuture<Optional<Network>> readOwners(
      SnapshotReader reader, Executor executor, String entity, DateRange on, int limit) {
    NetworkRequest request =
        new NetworkRequest(entity, MAX_OWNER_HOPS, null, LinkFilter.ofOwners(on), limit);
    return new NetworkReader(reader, executor, request).read(/* toTheEnd= */ true);
  }

  private CompletableFuture<Optional<Network>> read(boolean toTheEnd) {
    return reader
        .preview(request.entity)
        .thenCompose(
            first -> {
              if (first.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              reach(EntityIds.parse(first.get().id()), 0);
              return follow(1)
                  .thenCompose(
                      done -> {
                        if (toTheEnd) {
                          frontier.forEach(walk::skip);
                        }
                        return describe();
                      })
                  .thenApply(Optional::of);
            });
  }

  private void reach(long entity, int hops) {
    hopsTo.put(entity, hops);
    frontier.add(entity);
  }

  private CompletableFuture<?> follow(int hop) {
    if (hop > request.hops || frontier.isEmpty()) {
      return completedFuture(null);
    }
    LongList followed = frontier;
    frontier = new LongArrayList();
    return walk.follow(followed)
        .thenCompose(
            done ->
                CompletableFuture.runAsync(
                    () -> followed.forEach((long entity) -> addLinksOf(entity, hop)),
                    walk.executor()))
        .thenCompose(done -> follow(hop + 1));
  }

  private boolean hasRoomForLink() {
    return links.size() < LINKS_PER_ENTITY * request.limit;
  }

  /** The strongest first, in case there is no room for all. */
  private void addLinksOf(long entity, int hop) {
    if (!hasRoomForLink() || tiesSeen > MAX_TIES_SEEN) {
      walk.skip(entity);
      return;
    }
    Long2ObjectMap<Tie> ties = walk.graph().tiesOf(entity);
    if (ties.isEmpty() && !walk.isSkipped(entity)) {
      ends.add(entity);
    }
    long filingsKept = 0;
    List<Long> others = new ArrayList<>(ties.keySet());
    others.sort(
        Comparator.comparingInt((Long it) -> -ties.get((long) it).filings().size())
            .thenComparing(Comparator.naturalOrder()));
    for (long other : others) {
      tiesSeen += 1 + ties.get(other).filings().size();
      Tie known = links.get(new Pair(other, entity));
      if (known != null && request.filter.direction() == null) {
        known.addReversed(ties.get(other));
      } else if (hasRoomForLink() && (hopsTo.containsKey(other) || hopsTo.size() < request.limit)) {
        links.put(new Pair(entity, other), ties.get(other));
        filingsKept += ties.get(other).filings().size();
        if (!hopsTo.containsKey(other)) {
          reach(other, hop);
        }
      } else {
        walk.skip(entity);
      }
    }
    walk.charge(filingsKept / FILINGS_PER_ITEM);
  }

  private CompletableFuture<Network> describe() {
    LinkedEntities entities = new LinkedEntities(reader);
    return entities
        .previews(hopsTo.keySet())
        .thenCompose(all -> entities.completed(all.stream().filter(this::isListed).toList()))
        .thenApplyAsync(this::describe, walk.executor());
  }

  private boolean isListed(EntityPreview entity) {
    return request.type == null
        || entity.type() == request.type
        || hopsTo.get(EntityIds.parse(entity.id())) == 0;
  }

  private Network describe(List<EntityPreview> previews) {
    Network network = new Network(new ArrayList<>(), new ArrayList<>(), walk.skipped());
    LongSet listed = new LongOpenHashSet();
    for (EntityPreview preview : previews) {
      long id = EntityIds.parse(preview.id());
      listed.add(id);
      boolean namesMissing = walk.graph().namesMissing(id);
      boolean isEnd = ends.contains(id) && !namesMissing;
      network.members.add(
          new Member(preview, hopsTo.get(id), isEnd, namesMissing, walk.graph().danglingOf(id)));
    }
    links.forEach(
        (pair, tie) -> {
          if (listed.contains(pair.from) && listed.contains(pair.to)) {
            network.links.add(link(EntityIds.format(pair.from), EntityIds.format(pair.to), tie));
          }
        });
    return network;
  }

  private static Link link(String near, String far, Tie tie) {
    if (tie.relations().isEmpty() || tie.relations().stream().anyMatch(StatedRelation::outgoing)) {
      return new Link(near, far, tie);
    }
    Tie reversed = new Tie();
    reversed.addReversed(tie);
    return new Link(far, near, reversed);
  }
}
