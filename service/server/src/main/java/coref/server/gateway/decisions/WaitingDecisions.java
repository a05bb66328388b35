package coref.server.gateway.decisions;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import coref.inference.schema.EntityIds;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.shard.ChainLimitQuery;
import coref.query.shard.ChainLimitQuery.Link;
import coref.query.shard.EntitySizeQueries;
import coref.query.shard.EntitySizeQueries.EntitySize;
import coref.query.shard.EntitySizeQueries.Membership;
import coref.server.gateway.decisions.ChainLimit.SizedLink;
import coref.server.gateway.decisions.MergeLimit.Side;
import coref.store.log.AdmissionLog.Entry;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One snapshot, and the admitted decisions that it lacks. Its methods block while they read the
 * snapshot, and only one thread may call them.
 */
final class WaitingDecisions {
  private static final int TIMEOUT_SECONDS = 8;
  private static final int QUERIES_AT_ONCE = 256;

  /** An entity that takes less of the limit is not worth a look-up for each mention of a chain. */
  private static final int LARGE_SHARE = 16;

  private final long largeBytes;
  private final Map<Long, Set<Long>> boundByChain = new HashMap<>();
  private final SnapshotReader reader;
  private final ChainLimit chains;
  private final MergeLimit merges;
  private final Set<Decision> waiting = new HashSet<>();
  private final Map<String, Membership> memberships = new HashMap<>();
  private final Map<Long, EntitySize> sizes =
      new HashMap<>(Map.of(EntityIds.NONE, new EntitySize(0, 0)));

  /**
   * A decision that does not stand in the snapshot.
   *
   * @param lastMade the ticket with which it was last made before its revocation, or 0
   * @param link null if it is on entities
   * @param sides none unless it is a "same"
   */
  record Absent(Decision decision, long lastMade, SizedLink link, List<Side> sides) {}

  WaitingDecisions(SnapshotReader reader, long chainBytes) {
    this.chains = new ChainLimit(chainBytes);
    this.merges = new MergeLimit(chainBytes);
    this.reader = reader;
    this.largeBytes = chainBytes / LARGE_SHARE;
  }

  long epoch() {
    return reader.shards().epoch();
  }

  /** Leaves out revocations, and the decisions that stand in the snapshot. */
  Map<Decision, Absent> lookUp(Collection<Entry> entries) {
    List<Decision> all =
        entries.stream().filter(it -> !it.revokes()).map(Entry::decision).distinct().toList();
    List<Link> links =
        await(reader.decisions().chains(all.stream().filter(it -> !it.isOnEntities()).toList()));
    locate(links.stream().flatMap(link -> link.decision().mentions().stream()));
    measure(all.stream().flatMap(it -> it.entities().stream()).map(EntityIds::parse));
    var onEntities =
        CompletableFutures.inBatches(
            all.stream().filter(Decision::isOnEntities).toList(),
            QUERIES_AT_ONCE,
            some -> CompletableFutures.all(some.stream().map(this::lookUpOnEntities).toList()));
    return Stream.concat(
            links.stream().map(this::absent), await(onEntities).stream().flatMap(List::stream))
        .collect(toMap(Absent::decision, absent -> absent));
  }

  private void locate(Stream<String> mentions) {
    List<String> ids = mentions.filter(id -> !memberships.containsKey(id)).distinct().toList();
    List<Membership> found =
        await(reader.shards().queryAll(ids.stream().map(EntitySizeQueries.EntityOf::new).toList()));
    measure(found.stream().map(Membership::entity));
    Streams.forEachPair(ids.stream(), found.stream(), memberships::put);
  }

  private void measure(Stream<Long> ids) {
    List<Long> entities = ids.filter(id -> !sizes.containsKey(id)).distinct().toList();
    List<EntitySize> measured =
        await(
            reader
                .shards()
                .queryAll(entities.stream().map(EntitySizeQueries.SizeOf::new).toList()));
    Streams.forEachPair(entities.stream(), measured.stream(), sizes::put);
  }

  private Absent absent(Link link) {
    Decision decision = link.decision();
    Membership first = memberships.get(decision.first());
    Membership second = memberships.get(decision.second());
    return new Absent(
        decision,
        link.lastMade(),
        new SizedLink(link, sizes.get(first.entity()), sizes.get(second.entity())),
        decision.kind() == Decision.Kind.SAME
            ? List.of(
                sideOf(decision.first(), link.first()), sideOf(decision.second(), link.second()))
            : List.of());
  }

  private Side sideOf(String id, ChainSize chain) {
    Membership mention = memberships.get(id);
    EntitySize size = sizes.get(mention.entity());
    boolean isWorthSearching = chain.ends() > 0 && size.bytes() >= largeBytes;
    return mention.isBound() || (isWorthSearching && isChainBound(id, chain))
        ? wholeSide(mention.entity())
        : new Side(mention.entity(), size.bytes(), ChainLimit.bytesOf(chain, size), false);
  }

  /** Whether a "same" on entities binds any mention of the chain that is in this one's entity. */
  private boolean isChainBound(String id, ChainSize chain) {
    Set<Long> entities =
        boundByChain.computeIfAbsent(
            chain.chain(),
            absent -> {
              List<String> members = await(reader.shards().query(new ChainLimitQuery.Members(id)));
              locate(members.stream());
              return members.stream()
                  .map(memberships::get)
                  .filter(Membership::isBound)
                  .map(Membership::entity)
                  .collect(toSet());
            });
    return entities.contains(memberships.get(id).entity());
  }

  private Side wholeSide(long entity) {
    long bytes = sizes.get(entity).bytes();
    return new Side(entity, bytes, bytes, true);
  }

  private CompletableFuture<List<Absent>> lookUpOnEntities(Decision decision) {
    List<Side> sides =
        decision.kind() == Decision.Kind.SAME
            ? decision.entities().stream().map(EntityIds::parse).map(this::wholeSide).toList()
            : List.of();
    return reader
        .decisions()
        .state(decision)
        .thenApply(
            state ->
                state.filter(DecisionState::isActive).isPresent()
                    ? List.of()
                    : List.of(
                        new Absent(
                            decision, state.map(DecisionState::lastMade).orElse(0L), null, sides)));
  }

  boolean contains(Decision decision) {
    return waiting.contains(decision);
  }

  ChainLimit.Room roomFor(Absent absent) {
    ChainLimit.Room room =
        absent.link == null ? ChainLimit.Room.ENOUGH : chains.roomFor(absent.link);
    return room == ChainLimit.Room.ENOUGH ? merges.roomFor(absent.sides) : room;
  }

  void add(Absent absent) {
    waiting.add(absent.decision);
    merges.add(absent.sides);
    if (absent.link != null) {
      chains.add(absent.link);
    }
  }

  /** Whether a decision waits that is on just these entities, or on mentions of just these. */
  boolean anyIsAbout(Set<String> entities) {
    return waiting.stream().map(this::entitiesOf).anyMatch(entities::equals);
  }

  private Set<String> entitiesOf(Decision decision) {
    return Stream.concat(
            decision.entities().stream(),
            decision.mentions().stream()
                .map(memberships::get)
                .map(Membership::entity)
                .map(EntityIds::format))
        .collect(toSet());
  }

  static <T> T await(CompletableFuture<T> future) {
    return future.copy().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }
}
