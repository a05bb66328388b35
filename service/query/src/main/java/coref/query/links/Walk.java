package coref.query.links;

import coref.inference.schema.EntityIds;
import coref.query.shard.EntityMembersQuery;
import coref.query.shard.EntityMembersQuery.MemberPageQuery;
import coref.query.shard.ShardClient;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Follows links hop by hop within one request's budget. Each hop takes one batch of calls for each
 * kind of row. It follows the smallest entities first, and notes those for which it has no room.
 */
final class Walk {
  /** The most mentions of the entities that one hop follows, and that all hops do. */
  static final int MAX_MENTIONS_PER_HOP = 10_000;

  static final int MAX_MENTIONS = 3 * MAX_MENTIONS_PER_HOP;

  /** The most mentions of their filings in one hop, and in all hops. */
  static final int MAX_OTHER_MENTIONS_PER_HOP = 50_000;

  private static final int MAX_OTHER_MENTIONS = 2 * MAX_OTHER_MENTIONS_PER_HOP;

  /** Nothing else is read for a mention that has no relation, so more fit. */
  private static final int SCALE_WITHOUT_FILINGS = 3;

  private final ShardClient shards;
  private final TieReader ties;
  private final int perHop;
  private final Map<Long, EntityMembersQuery.Answer> members = new HashMap<>();
  private final LongSet visited = new LongOpenHashSet();
  private final LongSet skipped = new LongOpenHashSet();
  private long room;
  private long roomForOthers = MAX_OTHER_MENTIONS;

  Walk(ShardClient shards, Executor executor, LinkFilter filter) {
    int scale = filter.wantsFilings() ? 1 : SCALE_WITHOUT_FILINGS;
    this.shards = shards;
    this.ties = new TieReader(shards, executor, filter);
    this.perHop = scale * MAX_MENTIONS_PER_HOP;
    this.room = (long) scale * MAX_MENTIONS;
  }

  TieGraph graph() {
    return ties.graph();
  }

  /** For work on the graph. */
  Executor executor() {
    return ties.executorForGraph();
  }

  /** As {@link TieReader#charge}. */
  void charge(long items) {
    ties.charge(items);
  }

  /** Notes that some links of the entity are missing from the answer. */
  void skip(long entity) {
    skipped.add(entity);
  }

  boolean isSkipped(long entity) {
    return skipped.contains(entity);
  }

  /** The largest first, as far as their sizes were read. */
  List<String> skipped() {
    return skipped
        .longStream()
        .sorted()
        .boxed()
        .sorted(Comparator.comparingLong(it -> members.containsKey(it) ? -sizeOf(it) : 0))
        .map(EntityIds::format)
        .toList();
  }

  /** How many mentions it would take to follow all of these. */
  CompletableFuture<Long> costOf(LongCollection entities) {
    List<Long> unvisited = unvisited(entities);
    return readMembers(unvisited)
        .thenApply(
            done ->
                unvisited.stream().mapToLong(it -> members.containsKey(it) ? sizeOf(it) : 1).sum());
  }

  private List<Long> unvisited(LongCollection entities) {
    return entities.longStream().filter(it -> !visited.contains(it)).sorted().boxed().toList();
  }

  private long sizeOf(long entity) {
    return members.get(entity).entity().size();
  }

  private int roomOfHop() {
    return (int) Math.min(room, perHop);
  }

  /** Each has at least one mention, so those beyond the room are not even looked up. */
  private CompletableFuture<?> readMembers(List<Long> entities) {
    List<EntityMembersQuery> queries =
        entities.stream()
            .limit(Math.min(roomOfHop(), MAX_MENTIONS_PER_HOP))
            .filter(it -> !members.containsKey(it))
            .map(it -> new EntityMembersQuery(it, 0, perHop))
            .toList();
    return shards
        .queryAll(queries)
        .thenAcceptAsync(
            answers -> {
              for (int i = 0; i < answers.size(); i++) {
                members.put(queries.get(i).key(), answers.get(i));
              }
            },
            ties.executorFor(queries.size()));
  }

  /** Reads the ties of these into the graph, unless it has tried that before. */
  CompletableFuture<?> follow(LongCollection entities) {
    List<Long> unvisited = unvisited(entities);
    visited.addAll(unvisited);
    return readMembers(unvisited)
        .thenCompose(done -> handlesOf(affordable(unvisited)))
        .thenCompose(
            handles ->
                ties.read(
                    handles,
                    (int) Math.min(roomForOthers, MAX_OTHER_MENTIONS_PER_HOP),
                    MentionLists.UNSLICED))
        .thenAccept(
            read -> {
              skipped.addAll(read.partial());
              roomForOthers = Math.max(0, roomForOthers - read.listed());
            });
  }

  private List<Long> affordable(List<Long> entities) {
    List<Long> smallestFirst = new ArrayList<>(entities);
    smallestFirst.sort(
        Comparator.comparingLong(it -> members.containsKey(it) ? sizeOf(it) : Long.MAX_VALUE));
    List<Long> chosen = new ArrayList<>();
    long left = roomOfHop();
    for (long entity : smallestFirst) {
      if (members.containsKey(entity) && sizeOf(entity) <= left) {
        chosen.add(entity);
        left -= sizeOf(entity);
        room -= sizeOf(entity);
      } else {
        skipped.add(entity);
      }
    }
    return chosen;
  }

  private CompletableFuture<Map<Long, long[]>> handlesOf(List<Long> entities) {
    List<MemberPageQuery> pages =
        entities.stream().flatMap(it -> members.get(it).pages().stream()).toList();
    return shards
        .queryAll(pages)
        .thenApply(
            read -> {
              Iterator<long[]> next = read.iterator();
              Map<Long, long[]> handles = new LinkedHashMap<>();
              for (long entity : entities) {
                LongArrayList own = new LongArrayList(members.get(entity).handles());
                members
                    .get(entity)
                    .pages()
                    .forEach(page -> own.addElements(own.size(), next.next()));
                handles.put(entity, own.toLongArray());
              }
              return handles;
            });
  }
}
