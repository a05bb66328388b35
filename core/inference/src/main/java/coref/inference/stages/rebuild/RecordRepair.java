package coref.inference.stages.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.FormerIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.Redirect;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.RankedBody;
import coref.inference.stages.bindings.BindingStages;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.ids.IdHistoryRecount;
import coref.inference.stages.rebuild.ReplacedBodyCheck.Survivor;
import coref.inference.updates.SubEntityExpander;
import coref.model.mentions.Mention;
import coref.model.mentions.WithheldParties;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Makes a record that has lost segments fit for a {@link DerivedTableRebuild}: each mention that is
 * left has an entity id, no entity mixes people and companies, and no decision stands on a missing
 * mention.
 *
 * <p>On a damaged shard any row may be missing or out of date. An entity's row lists its members,
 * so assignments are taken from those rows where they survive. Failing that a mention keeps its
 * last surviving assignment, and is listed for it, and the search takes it out again if it is
 * somebody else's. If there is none, or that entity's row shows it to be out of date, the mention
 * gets a new entity. So does one whose body has gone back to another party. Mentions whose last
 * surviving id has been retired get a new one together. The caller must have dropped the entities
 * and pages of any shard that has lost some of them.
 *
 * @param epoch that of the damaged snapshot. A move whose record is lost is dated to it
 * @param damaged the shards that have lost segments of their record
 * @param liveIds for shards that have lost files, a table with a row for each live entity
 */
public record RecordRepair(
    ResolutionState resolution,
    long epoch,
    Set<Integer> damaged,
    Map<Integer, Table> liveIds,
    ReplacedBodyCheck bodies)
    implements Serializable {
  /** Counts the lost mentions whose entities are listed. */
  public static final String LISTED_MENTIONS = "listed_mentions";

  /** The list passes through the distributor's memory. */
  public static final long MAX_LISTED = 2_000_000;

  /** Tells a page the entity that lists it. */
  private static final Channel<Long> PAGE_OWNERS = Channel.ofLong("page_owners");

  /** Tells a mention the entity that lists it. */
  private static final Channel<Long> MEMBER_OWNERS = Channel.ofLong("member_owners");

  /** One message to an entity for each mention that it has lost. */
  private static final Channel<Void> LOST_MEMBERS = Channel.ofKeys("lost_members");

  /** Tells an id the entity of a mention that has left it, of which move no record survives. */
  private static final Channel<Long> LOST_MOVES = Channel.ofLong("lost_moves");

  /** The mentions in quarantine that share their entity. */
  private static final Channel<Void> NOT_ALONE = Channel.ofKeys("not_alone");

  public RecordRepair(
      ResolutionState resolution, long epoch, Set<Integer> damaged, Map<Integer, Table> liveIds) {
    this(resolution, epoch, damaged, liveIds, ReplacedBodyCheck.NONE);
  }

  /**
   * Returns counters whose reports are the parts of a {@link LossList}.
   *
   * @param decisions events that were acknowledged, and that the record may have lost
   * @param requested as {@link DecisionStages#repeat} takes it
   */
  public Counters run(
      Workers workers,
      ErasureRepair erasures,
      List<DecisionEvent> decisions,
      Map<String, Boolean> requested) {
    IdHistoryRecount.markRetired(workers, resolution.generation(), damaged);
    Counters lost =
        workers.run(new RequestPagesStage(this).then(new PromoteOlderBodiesStage(this)));
    lost.add(workers.run(new SendMembersStage(this)));
    lost.add(workers.run(new RepairAssignmentsStage(this, erasures)));
    lost.add(workers.run(new CheckEntitiesStage(this)));
    lost.add(workers.run(new EvictMentionsStage(this)));
    IdHistoryRecount.afterLoss(workers, resolution.generation());
    lost.add(DecisionStages.repeat(workers, decisions, requested));
    lost.add(DecisionStages.dropOrphans(workers, resolution.generation()));
    lost.add(BindingStages.repair(workers, resolution.generation()));
    return lost;
  }

  /** The shards for whose entities the caller has to list the losses, from the query index. */
  public Set<Integer> withOnlyProfiles() {
    return liveIds.keySet().stream()
        .filter(it -> liveIds.get(it).equals(IndexTables.PROFILES))
        .collect(toSet());
  }

  private InferenceTables tables() {
    return InferenceTables.of(resolution.generation());
  }

  private void sendIfDamaged(long[] handles, long entity, Shard shard, Exchange exchange) {
    for (long handle : handles) {
      if (damaged.contains(shard.sharding().shardOf(handle))) {
        exchange.send(MEMBER_OWNERS, handle, entity);
      }
    }
  }

  /** The id has 47 random bits, since it cannot be checked against the ids that were lost. */
  private long newId(long neighbour) {
    return Sharding.colocatedKey(neighbour, Hashes.of(neighbour, resolution.epoch()));
  }

  private void assignNewEntity(long handle, Shard shard, LossList lost) {
    searchAgain(newId(handle), shard);
    assignNewEntity(handle, newId(handle), shard, lost);
  }

  private void assignNewEntity(long handle, long entity, Shard shard, LossList lost) {
    shard.put(tables().assignments(), handle, new Assignment(entity, EntityIds.NONE).toRow());
    lost.add(
        "new-entity",
        ShardLookup.idOf(shard.get(InferenceTables.MENTIONS, handle)),
        EntityIds.format(entity));
  }

  /**
   * Only for entities that the repair has made, or that may have been given back a mention which
   * had left them. Unless a decision on them ends, the others stay as they are, also those that
   * have lost the mentions which held them together, since those may be sent again.
   */
  private static void searchAgain(long entity, Shard home) {
    home.put(InferenceTables.UNSETTLED, entity, new byte[0]);
  }

  /** Asks for the members of large entities, which are listed on pages of other shards. */
  private record RequestPagesStage(RecordRepair repair) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(PAGE_OWNERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          repair.tables().entities(),
          (entity, row) -> {
            for (EntityMembers.MemberPage page :
                EntityMembers.readFrom(new ByteReader(row)).pages()) {
              exchange.send(PAGE_OWNERS, page.id(), entity);
            }
            return true;
          });
    }
  }

  /** A mention that is lost comes back as its best older revision or conflict, if one is left. */
  private record PromoteOlderBodiesStage(RecordRepair repair) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      if (!repair.damaged.contains(shard.index())) {
        return;
      }
      ShardLookup lookup = new ShardLookup(shard, repair.tables());
      Map<String, List<byte[]>> orphans = new TreeMap<>();
      for (Table table : List.of(InferenceTables.SUPERSEDED, InferenceTables.CONFLICTS)) {
        LongArrayList keys = new LongArrayList();
        shard.scan(
            table,
            (key, body) -> {
              String id = ShardLookup.idOf(body);
              if (lookup.bestBody(lookup.handleOf(id)) == null) {
                orphans
                    .computeIfAbsent(id, absent -> new ArrayList<>())
                    .add(
                        table.equals(InferenceTables.CONFLICTS)
                            ? AdmitMentionsStage.asSubstitute(body)
                            : body);
                keys.add(key);
              }
              return true;
            });
        keys.forEach(key -> shard.delete(table, key));
      }
      orphans
          .keySet()
          .removeIf(id -> lookup.isErased(lookup.handleOf(id)) || WithheldParties.isId(id));
      LossList lost = new LossList();
      orphans.forEach(
          (id, bodies) -> {
            AdmitMentionsStage.admitAll(
                ShardLookup.keyOf(id), bodies, shard, lookup, new Counters());
            lost.add("older-body", id, lookup.bestBody(lookup.handleOf(id)).revision());
          });
      lost.addTo(counters);
    }
  }

  /** Tells the damaged shards the entity of each of their mentions. */
  private record SendMembersStage(RecordRepair repair) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(PAGE_OWNERS).sends(MEMBER_OWNERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          repair.tables().entities(),
          (entity, row) -> {
            long[] handles = EntityMembers.readFrom(new ByteReader(row)).handles();
            repair.sendIfDamaged(handles, entity, shard, exchange);
            return true;
          });
      exchange.forEach(
          PAGE_OWNERS,
          (page, entity) -> {
            byte[] row = shard.get(repair.tables().pages(), page);
            if (row != null) {
              repair.sendIfDamaged(new ByteReader(row).longs(), entity, shard, exchange);
            }
          });
    }
  }

  /** Also tells each entity's home the types of its mentions, and how many it has lost. */
  private record RepairAssignmentsStage(RecordRepair repair, ErasureRepair erasures)
      implements Stage {
    @Override
    public Channels channels() {
      return new Channels()
          .reads(MEMBER_OWNERS)
          .sends(MemberReport.CHANNEL, LOST_MEMBERS, LOST_MOVES, Survivor.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, repair.tables());
      LongSet members = new LongOpenHashSet();
      LongSet moved = new LongOpenHashSet();
      exchange.forEach(
          MEMBER_OWNERS,
          (handle, entity) -> {
            members.add(handle);
            Assignment stored = lookup.assignment(handle);
            if (stored != null && stored.entity() != entity) {
              moved.add(handle);
              exchange.send(LOST_MOVES, stored.entity(), entity);
              FormerIds.of(shard, handle)
                  .afterLeaving(stored.entity(), repair.epoch)
                  .store(shard, handle);
            } else if (stored == null && isUndated(handle, shard)) {
              // Else it would count in the snapshots that showed the id for others alone.
              new FormerIds(repair.epoch, List.of()).store(shard, handle);
            }
            if (stored == null || stored.entity() != entity) {
              shard.put(
                  repair.tables().assignments(),
                  handle,
                  new Assignment(entity, EntityIds.NONE).toRow());
            }
          });
      boolean damaged = repair.damaged.contains(shard.index());
      LossList lost = new LossList();
      if (damaged) {
        WithdrawalRepair.apply(shard, lookup, members);
        erasures.apply(shard, lookup, members, lost, counters);
        if (erasures.allEntitiesSurvive()) {
          String line = erasures.ordersAreLost() ? "withdrawn-or-erased" : "withdrawn";
          WithdrawalRepair.withholdUnlisted(shard, lookup, members, id -> lost.add(line, id));
        }
        shard.clear(InferenceTables.UNSETTLED); // A lost segment may have deleted these rows.
        SubEntityExpander.clear(shard); // The marked mentions may be lost.
      }
      LongSet told = new LongOpenHashSet();
      shard.scan(
          InferenceTables.MENTIONS,
          (handle, body) -> {
            Assignment assignment = lookup.assignment(handle);
            if (assignment == null) {
              assignment = takeFromOtherGeneration(handle, shard);
            }
            if (members.contains(handle)
                && !lookup.isQuarantined(handle)
                && (moved.contains(handle) || new RankedBody(body).isSubstitute())) {
              repair.bodies.ask(assignment.entity(), handle, body, exchange);
            }
            if (assignment == null) {
              repair.assignNewEntity(handle, shard, lost);
            } else if (damaged || told.add(assignment.entity())) {
              exchange.send(
                  MemberReport.CHANNEL,
                  assignment.entity(),
                  new MemberReport(
                      Mention.typeOf(new ByteReader(body)) == Mention.Type.PERSON,
                      lookup.isQuarantined(handle),
                      damaged,
                      damaged && !members.contains(handle),
                      handle));
            }
            return true;
          });
      lost.addTo(counters);
      if (damaged) {
        reportLost(shard, exchange);
      }
    }

    /** Whether no surviving row says that the mention was in an earlier snapshot. */
    private boolean isUndated(long handle, Shard shard) {
      return shard.get(InferenceTables.FORMER_IDS, handle) == null
          && shard.get(InferenceTables.of(1 - repair.resolution.generation()).assignments(), handle)
              == null;
    }

    /** Rows from before a refit or a rebuild have their assignments there. Null if it has none. */
    private Assignment takeFromOtherGeneration(long handle, Shard shard) {
      byte[] row =
          shard.get(InferenceTables.of(1 - repair.resolution.generation()).assignments(), handle);
      if (row == null) {
        return null;
      }
      Assignment older = new Assignment(Assignment.fromRow(row).entity(), EntityIds.NONE);
      shard.put(repair.tables().assignments(), handle, older.toRow());
      return older;
    }

    private void reportLost(Shard shard, Exchange exchange) {
      LongArrayList orphans = new LongArrayList();
      shard.scan(
          repair.tables().assignments(),
          (handle, row) -> {
            if (shard.get(InferenceTables.MENTIONS, handle) == null) {
              exchange.send(LOST_MEMBERS, Assignment.fromRow(row).entity());
              orphans.add(handle);
            }
            return true;
          });
      orphans.forEach(handle -> shard.delete(repair.tables().assignments(), handle));
      orphans.clear();
      shard.scan(
          InferenceTables.QUARANTINE,
          (handle, row) ->
              shard.get(InferenceTables.MENTIONS, handle) != null || orphans.add(handle));
      orphans.forEach(handle -> shard.delete(InferenceTables.QUARANTINE, handle));
    }
  }

  /**
   * A shard that is not damaged sends one member for all that it has of an entity.
   *
   * @param unconfirmed whether its shard is damaged and no surviving entity lists it
   */
  private record MemberReport(
      boolean person, boolean quarantined, boolean damaged, boolean unconfirmed, long handle) {
    static final Channel<MemberReport> CHANNEL =
        Channel.of(
            "member_reports",
            (it, out) ->
                out.varint(it.person ? 1 : 0)
                    .varint(it.quarantined ? 1 : 0)
                    .varint(it.damaged ? 1 : 0)
                    .varint(it.unconfirmed ? 1 : 0)
                    .fixed64(it.handle),
            in ->
                new MemberReport(
                    in.varint() == 1,
                    in.varint() == 1,
                    in.varint() == 1,
                    in.varint() == 1,
                    in.fixed64()));
  }

  /** The entity that keeps a mention whose row was in doubt, or none if the mention is evicted. */
  private record Placement(long entity) {
    static final Channel<Placement> CHANNEL =
        Channel.of("placements", Placement::writeTo, Placement::read);
    static final Placement EVICTED = new Placement(EntityIds.NONE);

    private void writeTo(ByteWriter out) {
      if (equals(EVICTED)) {
        out.varint(1);
      } else {
        out.varint(0).key(entity);
      }
    }

    private static Placement read(ByteReader in) {
      return in.varint() == 1 ? EVICTED : new Placement(in.key());
    }
  }

  /**
   * An out-of-date row may name an entity that is retired or that the mention has left, be a
   * revision of the other type, or bring a mention together with one in quarantine, which has to be
   * alone.
   */
  private record CheckEntitiesStage(RecordRepair repair) implements Stage {
    @Override
    public Channels channels() {
      return new Channels()
          .reads(MemberReport.CHANNEL, LOST_MEMBERS, LOST_MOVES, Survivor.CHANNEL)
          .sends(Placement.CHANNEL, NOT_ALONE);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongSet assigned = new LongOpenHashSet();
      LongSet strangers = repair.bodies.findStrangers(shard, exchange);
      Long2LongMap counts = new Long2LongRBTreeMap();
      exchange.forEachKey(
          MemberReport.CHANNEL,
          (entity, reported) -> {
            assigned.add(entity);
            boolean denies =
                reported.stream().anyMatch(MemberReport::unconfirmed) && listsAll(entity, shard);
            List<MemberReport> members = new ArrayList<>();
            for (MemberReport member : reported) {
              if (strangers.contains(member.handle)) {
                counts.mergeLong(entity, 1, Long::sum);
                evict(member, exchange);
              } else if (denies && member.unconfirmed) {
                evict(member, exchange);
              } else {
                members.add(member);
              }
            }
            long id = idFor(members, entity, shard);
            members.sort(
                Comparator.comparing(MemberReport::damaged)
                    .thenComparing(MemberReport::unconfirmed)
                    .thenComparingLong(MemberReport::handle));
            for (MemberReport member : members) {
              if (member.person != members.get(0).person) {
                evict(member, exchange);
                continue;
              }
              if (member.unconfirmed) {
                searchAgain(id, shard);
                exchange.send(Placement.CHANNEL, member.handle, new Placement(id));
              }
              if (member.quarantined && members.size() > 1) {
                exchange.send(NOT_ALONE, member.handle);
              }
            }
          });
      exchange.forEach(
          LOST_MOVES,
          (id, entity) -> {
            Redirect known = Redirect.of(shard, id);
            // Whom the id was shown for before it was retired is lost too.
            if (!assigned.contains(id) && (known == null || known.equals(Redirect.NOWHERE))) {
              new Redirect(EntityIds.NONE, List.of(entity)).store(shard, id);
            }
          });
      exchange.forEach(LOST_MEMBERS, (entity, none) -> counts.mergeLong(entity, 1, Long::sum));
      if (repair.withOnlyProfiles().contains(shard.index())) {
        return; // The caller lists this shard's losses, from the query index.
      }
      LossList lost = new LossList();
      counts.forEach((entity, mentions) -> lost.add("entity", EntityIds.format(entity), mentions));
      counters.add(LISTED_MENTIONS, counts.values().longStream().sum() - strangers.size());
      lost.addTo(counters);
    }

    /** A retirement outweighs assignments that may be out of date, but none that is confirmed. */
    private long idFor(List<MemberReport> members, long entity, Shard home) {
      boolean redirected = home.get(InferenceTables.REDIRECTS, entity) != null;
      if (members.stream().allMatch(MemberReport::unconfirmed)) {
        Table live = repair.liveIds.get(home.index());
        boolean retired = redirected || (live != null && home.get(live, entity) == null);
        if (!retired || members.isEmpty()) {
          return entity;
        }
        Redirect.to(repair.newId(entity)).store(home, entity);
        return repair.newId(entity);
      }
      if (redirected) {
        home.delete(InferenceTables.REDIRECTS, entity);
        searchAgain(entity, home);
      }
      return entity;
    }

    /** Whether its row survives, and names no page, which might be lost. */
    private boolean listsAll(long entity, Shard home) {
      byte[] row = home.get(repair.tables().entities(), entity);
      return row != null && EntityMembers.readFrom(new ByteReader(row)).pages().isEmpty();
    }

    private static void evict(MemberReport member, Exchange exchange) {
      exchange.send(Placement.CHANNEL, member.handle, Placement.EVICTED);
    }
  }

  /** Also lists the mentions that stay on the word of a row that may be out of date. */
  private record EvictMentionsStage(RecordRepair repair) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Placement.CHANNEL, NOT_ALONE);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LossList lost = new LossList();
      ShardLookup lookup = new ShardLookup(shard, repair.tables());
      long most = MAX_LISTED / Math.max(1, repair.damaged.size());
      long[] inDoubt = {0};
      exchange.forEach(
          Placement.CHANNEL,
          (handle, placement) -> {
            if (placement.equals(Placement.EVICTED)) {
              repair.assignNewEntity(handle, shard, lost);
              return;
            }
            long stored = lookup.assignment(handle).entity();
            long id = placement.entity;
            if (id != stored) {
              FormerIds.of(shard, handle).afterLeaving(stored, repair.epoch).store(shard, handle);
              repair.assignNewEntity(handle, id, shard, lost);
            } else if (inDoubt[0]++ < most) {
              lost.add(
                  "maybe-moved",
                  ShardLookup.idOf(shard.get(InferenceTables.MENTIONS, handle)),
                  EntityIds.format(id));
            }
          });
      if (inDoubt[0] > most) {
        lost.add("more-maybe-moved", shard.index(), inDoubt[0] - most);
      }
      lost.addTo(counters);
      exchange.forEach(
          NOT_ALONE,
          (handle, none) -> {
            String error =
                QuarantineEntry.fromRow(shard.get(InferenceTables.QUARANTINE, handle)).error();
            shard.put(
                InferenceTables.QUARANTINE,
                handle,
                new QuarantineEntry(QuarantineEntry.NOT_ALONE, error).toRow());
          });
    }
  }
}
