package coref.query;

import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.dataflow.plan.Pipeline;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.query.shard.ShardQueryHandler;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A corpus whose entities the test decides, written as the search would write them. */
public final class ScriptedCorpus implements AutoCloseable {
  private static final InferenceTables TABLES = InferenceTables.of(0);
  private static final int PAGE = 37;

  private record Write(Table table, long key, byte[] row) {}

  public final Map<String, Mention> mentions = new TreeMap<>();
  public final Map<String, Long> entityOf = new HashMap<>();
  public final Set<Integer> shardsAsked = new HashSet<>();
  public final InMemoryWorkers workers;
  public int requests;

  private final Map<String, MentionChange> changes = new TreeMap<>();
  private final List<Write> writes = new ArrayList<>();
  private Manifest manifest;
  private long conflicts;

  public ScriptedCorpus(int shards) {
    workers = new InMemoryWorkers(shards, 1);
    manifest = Manifest.empty(shards, 0);
  }

  /** One in eight has a long id, as in a crowded bucket. */
  public static long entity(long number) {
    long hash = Sharding.key(Hashes.of(number, 0));
    return number % 8 == 7 ? hash : EntityIds.allocate(hash, number, id -> true);
  }

  /** Adds, revises or moves a mention. */
  public void put(Mention mention, long entity) {
    Mention old = mentions.put(mention.id(), mention);
    Long before = entityOf.put(mention.id(), entity);
    MentionChange change =
        changes.getOrDefault(
            mention.id(),
            before == null
                ? MentionChange.NEW
                : new MentionChange(new Assignment(before, EntityIds.NONE), null));
    if (change.before() != null && change.replaced() == null && !old.equals(mention)) {
      change = new MentionChange(change.before(), old);
    }
    changes.put(mention.id(), change);
  }

  /** Quarantines a mention that this pass has added. */
  public void quarantine(String id) {
    byte[] row = new QuarantineEntry(0, "a bug").toRow();
    writes.add(new Write(InferenceTables.QUARANTINE, ShardLookup.keyOf(id), row));
  }

  /** Erases a mention that this pass has not changed. */
  void erase(String id) {
    Assignment before = new Assignment(entityOf.remove(id), EntityIds.NONE);
    changes.put(id, new MentionChange(before, mentions.remove(id)));
  }

  void redirect(long retired, long successor) {
    writes.add(
        new Write(
            InferenceTables.REDIRECTS, retired, new ByteWriter().fixed64(successor).toBytes()));
  }

  /** Keeps the present body of the id, if it has one, as admission does before a revision. */
  void supersede(String id) {
    if (mentions.containsKey(id)) {
      byte[] row = rowOf(mentions.get(id));
      long key = Sharding.colocatedKey(ShardLookup.keyOf(id), Hashes.of(row));
      writes.add(new Write(InferenceTables.SUPERSEDED, key, row));
    }
  }

  void reject(Mention loser) {
    long key = Sharding.colocatedKey(ShardLookup.keyOf(loser.id()), Hashes.of(rowOf(loser)));
    writes.add(new Write(InferenceTables.CONFLICTS, key, rowOf(loser)));
    conflicts++;
  }

  public Map<Long, List<Mention>> entities() {
    Map<Long, List<Mention>> entities = new TreeMap<>();
    mentions.forEach(
        (id, mention) ->
            entities.computeIfAbsent(entityOf.get(id), e -> new ArrayList<>()).add(mention));
    return entities;
  }

  /** Ends the epoch, and returns a reader of its snapshot. */
  public SnapshotReader publish() {
    return end(PassPosition.ONLY);
  }

  /** Ends a pass. Only the reader of an epoch's last is of use. */
  SnapshotReader end(PassPosition pass) {
    Map<Long, List<Mention>> entities = entities();
    entities.forEach(this::writeMembers);
    changes.forEach(
        (id, change) -> {
          long handle = ShardLookup.keyOf(id);
          writes.add(new Write(InferenceTables.CHANGES, handle, change.toRow()));
          if (!mentions.containsKey(id)) {
            writes.add(
                new Write(InferenceTables.ERASED, handle, new ByteWriter().string(id).toBytes()));
            writes.add(new Write(InferenceTables.MENTIONS, handle, null));
            writes.add(new Write(TABLES.assignments(), handle, null));
            return;
          }
          writes.add(new Write(InferenceTables.MENTIONS, handle, rowOf(mentions.get(id))));
          writes.add(
              new Write(
                  TABLES.assignments(),
                  handle,
                  new Assignment(entityOf.get(id), EntityIds.NONE).toRow()));
        });
    workers.run((shard, exchange, counters) -> apply(shard));
    writes.clear();
    changes.clear();
    ResolutionState resolution =
        new ResolutionState(
            1,
            mentions.size(),
            entities.size(),
            0,
            conflicts,
            null,
            0,
            0,
            null,
            0,
            0,
            0,
            0,
            null,
            0,
            null,
            0);
    Pipeline pipeline = new Pipeline(workers);
    QueryIndex.update(pipeline, resolution, manifest.epoch() + 1, pass);
    pipeline.await();
    workers.endEpoch();
    manifest =
        new Manifest(
            manifest.epoch() + (pass == PassPosition.EARLIER ? 0 : 1),
            0,
            Cut.EMPTY,
            resolution,
            manifest.segments(),
            EpochReport.NONE);
    return new SnapshotReader(
        manifest,
        (epoch, shard, request) -> {
          shardsAsked.add(shard);
          requests++;
          return CompletableFuture.completedFuture(
              ShardQueryHandler.answer(workers.rows(shard), resolution.generation(), request));
        });
  }

  private void apply(Shard shard) {
    shard.clear(TABLES.entities());
    for (Write write : writes) {
      if (shard.sharding().shardOf(write.key) != shard.index()) {
        continue;
      }
      if (write.row == null) {
        shard.delete(write.table, write.key);
      } else {
        shard.put(write.table, write.key, write.row);
      }
    }
  }

  private void writeMembers(long entity, List<Mention> members) {
    long[] handles =
        members.stream().mapToLong(mention -> ShardLookup.keyOf(mention.id())).toArray();
    int listed = handles.length % PAGE;
    List<EntityMembers.MemberPage> pages = new ArrayList<>();
    for (int from = listed; from < handles.length; from += PAGE) {
      long page = Sharding.key(Hashes.of(entity, from));
      long[] onPage = Arrays.copyOfRange(handles, from, from + PAGE);
      writes.add(new Write(TABLES.pages(), page, new ByteWriter().longs(onPage).toBytes()));
      pages.add(new EntityMembers.MemberPage(page, PAGE));
    }
    ByteWriter row = new ByteWriter();
    new EntityMembers(Arrays.copyOf(handles, listed), pages).writeTo(row);
    writes.add(new Write(TABLES.entities(), entity, row.toBytes()));
  }

  /** The lengths of a table's rows. */
  public List<Integer> rowLengths(Table table) {
    List<Integer> lengths = new ArrayList<>();
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      workers.rows(shard).scan(table, (key, row) -> lengths.add(row.length));
    }
    return lengths;
  }

  private static byte[] rowOf(Mention mention) {
    ByteWriter out = new ByteWriter();
    mention.writeTo(out);
    return out.toBytes();
  }

  @Override
  public void close() {
    workers.close();
  }
}
