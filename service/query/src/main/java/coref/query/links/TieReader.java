package coref.query.links;

import coref.inference.schema.EntityIds;
import coref.model.dates.FilingDate;
import coref.model.mentions.Mention;
import coref.model.mentions.Relation;
import coref.query.index.DocumentIndex;
import coref.query.links.TieGraph.Filing;
import coref.query.shard.ConfidenceQueries.MentionIdQuery;
import coref.query.shard.EntityOfMentionQuery;
import coref.query.shard.ShardClient;
import coref.query.shard.TieQueries;
import coref.query.shard.TieQueries.OwnTies;
import coref.query.shard.TieQueries.Statements;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads the ties of many entities at once into one request's {@link TieGraph}. No link is stored,
 * since each merge would rewrite them. However many the entities are, it takes three or four
 * batches of calls: their mentions, the lists of those, and the entities of the listed mentions.
 */
final class TieReader {
  /** More items than this are not worked on in an event loop. */
  private static final int MAX_INLINE = 1024;

  /**
   * An item is a mention, a list, a relation or a link. It takes some 400 bytes of the heap, as a
   * reply of this size does once it is decoded.
   */
  private static final int REPLY_BYTES_PER_ITEM = 100;

  /**
   * @param partial the entities of which a list was not read whole
   * @param listed how many handles it has read from lists
   * @param nextPosition as {@link MentionLists#nextPosition}
   */
  record Outcome(LongSet partial, long listed, long nextPosition) {}

  /**
   * Two sources that both number their filings from 1 were stored alike, by version 0.2.0, as two
   * that describe the same filings. So such a filing links only the mentions of one source.
   *
   * @param onlySource null for any other filing
   */
  private record FilingId(String doc, String onlySource) {}

  /** A relation of an entity, and the id of the mention at its other end. */
  private record Outgoing(long entity, StatedRelation relation, String other) {}

  private final ShardClient shards;
  private final Executor executor;
  private final LinkFilter filter;
  private final TieGraph graph = new TieGraph();
  private final Long2LongMap entityByHandle = new Long2LongOpenHashMap();

  TieReader(ShardClient shards, Executor executor, LinkFilter filter) {
    this.shards = shards;
    this.executor = executor;
    this.filter = filter;
  }

  TieGraph graph() {
    return graph;
  }

  /** Charges the request for holding so many more items. It throws if the gateway has no room. */
  void charge(long items) {
    shards.transport().meter().ifPresent(meter -> meter.accept(items * REPLY_BYTES_PER_ITEM));
  }

  /** For work on so many items. */
  Executor executorFor(long items) {
    return items <= MAX_INLINE ? Runnable::run : executor;
  }

  /** The same for work on all that has been read. */
  Executor executorForGraph() {
    return executorFor(entityByHandle.size());
  }

  /**
   * Reads the ties of these mentions. One call has to end before the next begins.
   *
   * @param handles by entity
   * @param budget as in {@link MentionLists#read}, and so is {@code position}
   */
  CompletableFuture<Outcome> read(Map<Long, long[]> handles, int budget, long position) {
    List<TieQueries.OfMention> queries = new ArrayList<>();
    handles.forEach(
        (entity, own) -> {
          for (long handle : own) {
            entityByHandle.put(handle, (long) entity);
            queries.add(new TieQueries.OfMention(handle, filter.filed().isBounded()));
          }
        });
    charge(queries.size());
    Batch batch = new Batch();
    return shards
        .queryAll(queries)
        .thenComposeAsync(
            ties -> {
              for (int i = 0; i < ties.size(); i++) {
                batch.add(entityByHandle.get(queries.get(i).key()), ties.get(i), position <= 0);
              }
              charge(batch.filings.size() + batch.named.size() + batch.outgoing.size());
              return MentionLists.read(shards, batch.listKeys(), budget, position);
            },
            executorFor(queries.size()))
        .thenCompose(
            lists ->
                CompletableFuture.completedFuture(lists)
                    .thenComposeAsync(batch::follow, executorFor(lists.size())));
  }

  private List<StatedRelation> relationsIn(Statements statements) {
    String date = FilingDate.ofJson(statements.dateJson());
    List<StatedRelation> relations = new ArrayList<>();
    for (Relation relation : statements.relations()) {
      relations.add(StatedRelation.of(statements.id(), relation, statements.doc(), date));
    }
    return relations;
  }

  /** The id of the mention that is not the seeing entity's. */
  private static String otherEnd(StatedRelation relation) {
    return relation.outgoing() ? relation.to() : relation.from();
  }

  /** One call of {@link #read}. Its lists are those of the filings, and then of the named ids. */
  private final class Batch {
    private final Map<FilingId, Filing> filings = new LinkedHashMap<>();

    /** The own mentions about which others state relations, by id, with their entities. */
    private final Map<String, Long> named = new LinkedHashMap<>();

    private final List<Outgoing> outgoing = new ArrayList<>();
    private final LongSet partial = new LongOpenHashSet();

    void add(long entity, OwnTies ties, boolean isFirstSlice) {
      Statements own = ties.statements();
      if (own.doc() != null
          && filter.wantsFilings()
          && filter.filed().overlaps(FilingDate.ofJson(own.dateJson()))) {
        FilingId id = new FilingId(own.doc(), ties.ambiguousIn());
        graph.addOwnFiling(entity, filings.computeIfAbsent(id, it -> new Filing(it.doc)));
      }
      if (ties.isNamed()) {
        named.put(own.id(), entity);
      }
      for (StatedRelation relation : relationsIn(own)) {
        if (isFirstSlice && filter.acceptsOnSomeDay(relation)) {
          outgoing.add(new Outgoing(entity, relation, otherEnd(relation)));
        }
      }
    }

    List<Long> listKeys() {
      List<Long> keys = new ArrayList<>();
      filings.keySet().forEach(id -> keys.add(DocumentIndex.keyOf(id.doc)));
      named.keySet().forEach(id -> keys.add(DocumentIndex.keyOfRelationsTo(id)));
      return keys;
    }

    CompletableFuture<Outcome> follow(MentionLists lists) {
      charge(lists.size());
      LongSet unknown = new LongLinkedOpenHashSet();
      LongSet ofUnknownSource = new LongLinkedOpenHashSet();
      int list = 0;
      for (Map.Entry<FilingId, Filing> filing : filings.entrySet()) {
        for (long handle : lists.handles(list)) {
          if (!entityByHandle.containsKey(handle)) {
            unknown.add(handle);
          }
          if (filing.getKey().onlySource != null) {
            ofUnknownSource.add(handle);
          }
        }
        if (!lists.isWhole(list++)) {
          partial.addAll(filing.getValue().readFor());
        }
      }
      Map<Long, Set<String>> stating = new LinkedHashMap<>();
      for (Map.Entry<String, Long> own : named.entrySet()) {
        for (long handle : lists.handles(list)) {
          stating.computeIfAbsent(handle, absent -> new HashSet<>()).add(own.getKey());
        }
        if (!lists.isWhole(list++)) {
          partial.add((long) own.getValue());
        }
      }
      var entities =
          shards.queryAll(unknown.longStream().mapToObj(EntityOfMentionQuery::new).toList());
      var ids =
          shards.queryAll(ofUnknownSource.longStream().mapToObj(MentionIdQuery::new).toList());
      var incoming =
          shards.queryAll(
              stating.entrySet().stream()
                  .map(it -> new TieQueries.StatedAbout(it.getKey(), it.getValue()))
                  .toList());
      var targets =
          shards.queryAll(
              outgoing.stream().map(it -> new TieQueries.EntityOfNamed(it.other)).toList());
      return CompletableFuture.allOf(entities, ids, incoming, targets)
          .thenApplyAsync(
              done -> {
                entityByHandle.putAll(zip(unknown, entities.join()));
                addMembers(lists, zip(ofUnknownSource, ids.join()));
                incoming.join().forEach(this::addIncoming);
                addOutgoing(targets.join());
                return new Outcome(partial, lists.size(), lists.nextPosition());
              },
              executorFor(lists.size() + outgoing.size()));
    }

    private void addMembers(MentionLists lists, Map<Long, String> ids) {
      int list = 0;
      for (Map.Entry<FilingId, Filing> filing : filings.entrySet()) {
        String onlySource = filing.getKey().onlySource;
        for (long handle : lists.handles(list++)) {
          String source = onlySource == null ? "" : Mention.feedOf(ids.get(handle));
          if (source.isEmpty() || source.equals(onlySource)) {
            graph.addMember(entityByHandle.get(handle), filing.getValue());
          }
        }
      }
    }

    private void addIncoming(TieQueries.Stated stated) {
      for (StatedRelation theirs : relationsIn(stated.statements())) {
        if (filter.accepts(theirs.reversed())) {
          graph.addRelation(named.get(otherEnd(theirs)), stated.entity(), theirs.reversed());
        }
      }
    }

    private void addOutgoing(List<TieQueries.Named> targets) {
      for (int i = 0; i < targets.size(); i++) {
        addOutgoing(outgoing.get(i), targets.get(i));
      }
    }

    /** An erased mention counts on every day, or else asking for each would give away its dates. */
    private void addOutgoing(Outgoing own, TieQueries.Named target) {
      if (target.isErased()) {
        graph.addErased(own.entity);
      } else if (filter.accepts(own.relation)) {
        if (target.entity() == EntityIds.NONE) {
          graph.addDangling(own.entity, own.relation);
        } else {
          graph.addRelation(own.entity, target.entity(), own.relation);
        }
      }
    }
  }

  private static <T> Map<Long, T> zip(LongSet keys, List<T> values) {
    Map<Long, T> map = new HashMap<>();
    for (long key : keys) {
      map.put(key, values.get(map.size()));
    }
    return map;
  }
}
