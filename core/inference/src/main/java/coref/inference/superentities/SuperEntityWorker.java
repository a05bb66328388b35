package coref.inference.superentities;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.blocking.BlockingKeyUpdates.ProbeScope;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.IdInheritance;
import coref.inference.entities.StoredEntity;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.WorkCounter;
import coref.inference.sampler.Sampler;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.SubEntityCollapser;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.MemberPageWriter;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.EntitySignature;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * One worker in one stage: samples super-entities one after another, and sends the resulting {@link
 * EntityUpdates}.
 */
public final class SuperEntityWorker {
  public static final LongPredicate ALL_KEYS = key -> true;
  public static final LongPredicate NO_KEYS = key -> false;

  private final RoundContext context;
  private final Model model;
  private final InferenceTables tables;
  private final Shard shard;
  private final Exchange exchange;
  private final WorkCounter work = new WorkCounter();
  private final LongSet allocatedIds = new LongOpenHashSet();
  private long gain;
  private long entitiesMade;
  private long pagesMoved;
  private long expanded;
  private long queued;
  private long outgrown;
  private long probesScheduled;

  public SuperEntityWorker(RoundContext context, Shard shard, Exchange exchange) {
    this.context = context;
    this.model = context.model();
    this.tables = context.tables();
    this.shard = shard;
    this.exchange = exchange;
  }

  /** What a stage that samples or stores entities has to declare. */
  public static Channels channels(RoundContext context) {
    return BlockingKeyUpdates.channels(context)
        .sends(
            EntityUpdates.EntityRow.CHANNEL,
            EntityUpdates.ASSIGNMENTS,
            EntityUpdates.PAGE_MOVES,
            EntityUpdates.PENDING_PROBES,
            SubEntityExpander.PageMark.CHANNEL);
  }

  public Model model() {
    return model;
  }

  /** The stored entity, or null. */
  public StoredEntity load(long id) {
    return context.load(id, shard, model);
  }

  /**
   * Counts the score of an entity as it is, before {@link SummaryRevision} changes its summaries.
   */
  public void subtractScore(StoredEntity entity) {
    gain -= entity.summary().score();
  }

  /** Lets {@code opening} begin the search, finishes it greedily, and records the result. */
  public void sample(SuperEntity group, Consumer<Sampler> opening) {
    record(group, search(group, opening));
  }

  /** The same for an entity and its new mentions, which may call for a {@link Reclustering}. */
  public void sampleWithNewMentions(SuperEntity group, Consumer<Sampler> opening) {
    long started = scoreOf(group.start());
    List<UnpackedEntity> after = search(group, opening);
    if (Reclustering.isCalledFor(after)) {
      List<MoveUnit> units = after.stream().flatMap(part -> part.units().stream()).toList();
      OwnedEntities afresh = new OwnedEntities(model, Sampler.initializationOrder(units));
      optimize(afresh, group.center(), Sampler::initialize);
      long change = afresh.score() - scoreOf(after);
      if (afresh.score() > started && Reclustering.isKept(units, change)) {
        gain += change;
        after = afresh.entities();
      }
    }
    record(group, after);
  }

  /** Samples an entity under a new model, as all others will be too. */
  public void review(StoredEntity entity) {
    SuperEntity group = SuperEntity.of(entity.id(), List.of(entity), ALL_KEYS);
    List<UnpackedEntity> after = search(group, Sampler::enqueueAll);
    if (after.size() == 1) {
      probe(entity, entity.id(), ALL_KEYS, ProbeScope.REVIEW);
    } else {
      record(group, after);
    }
  }

  /**
   * Samples the units of one entity, of which some start alone. A greedy search may not find its
   * way back from there, so they stay together unless the parts that it finds score at least as
   * much.
   */
  public void regroup(SuperEntity group) {
    List<UnpackedEntity> after = regrouped(group.center(), group.start());
    gain += scoreOf(after);
    record(group, after);
  }

  /**
   * The super-entity of a center and its satellites, with the parts that {@link #regroup} would
   * make of the center in its place, the largest first. It has to be {@linkplain #sample sampled}.
   */
  public SuperEntity expandCenter(List<StoredEntity> entities, List<SummaryRevision> revisions) {
    entities.forEach(this::subtractScore);
    StoredEntity center = entities.get(0);
    List<UnpackedEntity> alone =
        SuperEntity.withEachAlone(
            SummaryRevision.remaining(center, revisions, model, exchange),
            SummaryRevision.added(center, revisions, model, exchange),
            model);
    List<UnpackedEntity> start = new ArrayList<>(regrouped(center.id(), alone));
    start.sort(Comparator.comparingLong(part -> -part.summary().size()));
    entities.subList(1, entities.size()).forEach(satellite -> start.add(satellite.unpacked()));
    return new SuperEntity(center.id(), entities, start, true, ALL_KEYS);
  }

  private List<UnpackedEntity> regrouped(long center, List<UnpackedEntity> start) {
    if (isOneUnit(start)) {
      return start;
    }
    OwnedEntities entities = new OwnedEntities(model, start);
    optimize(entities, center, Sampler::enqueueAll);
    List<UnpackedEntity> after = entities.entities();
    Summary first = after.get(0).summary();
    if (after.size() > 1 && after.stream().allMatch(part -> first.sameType(part.summary()))) {
      List<MoveUnit> units = after.stream().flatMap(part -> part.units().stream()).toList();
      UnpackedEntity whole = UnpackedEntity.of(units, model);
      if (whole.summary().score() > scoreOf(after)) {
        return List.of(whole);
      }
    }
    return after;
  }

  private static boolean isOneUnit(List<UnpackedEntity> entities) {
    return entities.size() == 1 && entities.get(0).units().size() == 1;
  }

  private List<UnpackedEntity> search(SuperEntity group, Consumer<Sampler> opening) {
    List<UnpackedEntity> after = group.start();
    if (!isOneUnit(after)) {
      OwnedEntities entities = new OwnedEntities(model, group.start());
      gain -= group.rewrite() ? 0 : entities.score();
      optimize(entities, group.center(), opening);
      gain += entities.score();
      after = entities.entities();
    } else if (group.rewrite()) {
      gain += after.get(0).summary().score();
    }
    return after;
  }

  private void optimize(OwnedEntities entities, long center, Consumer<Sampler> opening) {
    Sampler sampler =
        new Sampler(entities, context.settings().samplerSettings(), context.seed(center), work);
    opening.accept(sampler);
    sampler.finishGreedily();
  }

  private static long scoreOf(List<UnpackedEntity> entities) {
    return entities.stream().mapToLong(entity -> entity.summary().score()).sum();
  }

  /** Records the units as they are, with no search. */
  public void storeUnchanged(SuperEntity group) {
    group.start().forEach(unpacked -> gain += unpacked.summary().score());
    record(group, group.start());
  }

  /** Has the collapsed mentions among these sampled one by one, later on. */
  public void markForExpansion(List<MoveUnit> units) {
    if (units.isEmpty() || !context.marks().allowExpansions()) {
      return;
    }
    boolean queues =
        context.marks() == RoundContext.Marks.QUEUING_ALL
            || (context.marks() == RoundContext.Marks.QUEUING_LARGE
                && SubEntityExpander.isLarge(units));
    long marked = SubEntityExpander.mark(units, queues, exchange);
    queued += queues ? marked : 0;
    expanded += queues ? 0 : marked;
    pagesMoved +=
        Long.signum(marked); // Like a move, a mark needs a further stage to reach the mentions.
  }

  public void report(Counters counters) {
    counters.add(CounterNames.GAIN, gain);
    counters.add(CounterNames.ENTITIES, entitiesMade);
    counters.add(CounterNames.PAGES_MOVED, pagesMoved);
    counters.add(CounterNames.EXPANDED, expanded);
    counters.add(CounterNames.QUEUED, queued);
    counters.add(CounterNames.OUTGROWN, outgrown);
    counters.add(CounterNames.PROBING, probesScheduled);
    CounterNames.add(work, counters);
  }

  private void record(SuperEntity group, List<UnpackedEntity> after) {
    if (after.size() > 1) {
      group
          .before()
          .forEach(
              entity -> markForExpansion(SubEntityExpander.unitsIfSplitWhenFull(entity, after)));
      markForExpansion(SubEntityExpander.unitsDividedByNewMentions(after));
    }
    IdInheritance inheritance = new IdInheritance(group.before(), after);
    entitiesMade += after.size() - group.before().size();
    for (StoredEntity entity : inheritance.retired()) {
      EntityUpdates.retire(entity.id(), entity.published() && !context.rescoring(), exchange);
      removeKeys(entity, group.center());
    }
    for (int successor = 0; successor < after.size(); successor++) {
      record(group, inheritance.predecessor(successor), after.get(successor));
    }
  }

  private void record(SuperEntity group, StoredEntity predecessor, UnpackedEntity unpacked) {
    List<MoveUnit> units = unpacked.units();
    List<MoveUnit> old = predecessor == null ? List.of() : predecessor.units();
    long id = predecessor != null ? predecessor.id() : allocateId(group.center(), units.get(0));
    int joined = 0;
    for (MoveUnit unit : units) {
      if (unit.entity() != id) {
        joined++;
        assign(unit, id);
      }
    }
    boolean shrank = units.size() - joined < old.size();
    if (joined == 0 && !shrank && !group.rewrite()) {
      probe(predecessor, group.center(), group.probeKeys());
      return;
    }
    List<MoveUnit> collapsed =
        SubEntityCollapser.collapse(id, units, model, handles -> writePage(group, id, handles));
    boolean published = predecessor != null && predecessor.published();
    store(
        id,
        predecessor,
        StoredEntity.row(collapsed, unpacked.summary(), published, context.epoch()));
    if (mayHideFalseMerge(predecessor, unpacked, collapsed)) {
      markForExpansion(collapsed);
    }
    BlockingKeyUpdates keyUpdates = keyUpdates(id, group.center(), unpacked.summary().signature());
    if (predecessor != null) {
      scheduleProbe(
          id,
          keyUpdates.update(
              old, collapsed, group.probeKeys(), probeScope(predecessor, unpacked, shrank)));
    } else {
      scheduleProbe(id, keyUpdates.update(old, collapsed, ALL_KEYS, ProbeScope.ALL));
    }
  }

  /** Has an entity that did not change look for candidates, by those of the keys that it holds. */
  public void probe(StoredEntity entity, long center, LongPredicate keys) {
    probe(entity, center, keys, ProbeScope.NONE);
  }

  private void probe(StoredEntity entity, long center, LongPredicate keys, ProbeScope scope) {
    List<MoveUnit> units = entity.units();
    BlockingKeyUpdates postings = keyUpdates(entity.id(), center, entity.summary().signature());
    scheduleProbe(entity.id(), postings.update(units, units, keys, scope));
  }

  /** The first sampling is always followed by a round, but a round may be the epoch's last. */
  private void scheduleProbe(long entity, long[] probing) {
    if (context.round() > 0 && probing.length > 0) {
      EntityUpdates.scheduleProbe(entity, probing, exchange);
      probesScheduled++;
    }
  }

  /**
   * Whether an entity that had collapsed units should be expanded. It is asked only when a count
   * passes a power of two, which keeps a correct entity from being expanded again and again.
   */
  private boolean mayHideFalseMerge(
      StoredEntity before, UnpackedEntity after, List<MoveUnit> collapsed) {
    Summary summary = after.summary();
    if (context.rescoring() || before == null || summary.size() == after.units().size()) {
      return false;
    }
    boolean moreConflicts =
        Long.highestOneBit(summary.conflictingMentions()) > before.summary().conflictingMentions();
    boolean grew = Long.highestOneBit(summary.size()) > before.size();
    return (moreConflicts && SubEntityExpander.hidesContradictions(collapsed))
        || ((moreConflicts || grew) && summary.hasRivalName());
  }

  private ProbeScope probeScope(StoredEntity before, UnpackedEntity after, boolean shrank) {
    // An entity that lost units, or grew by half, may now suit a neighbour that it did not before.
    if (shrank || 2 * after.summary().size() > 3 * before.size()) {
      return ProbeScope.ALL;
    }
    // New mentions have already looked up their own keys in this epoch, and so has a lone mention
    // that a round brings here. Only the keys that lead to their other candidates are probed.
    long joined = after.summary().size() - before.size();
    boolean hasLookedUp =
        context.round() > 0
            ? joined == 1
            : after.units().stream()
                .allMatch(unit -> unit.entity() == before.id() || unit.entity() == EntityIds.NONE);
    return hasLookedUp ? ProbeScope.NONE : ProbeScope.NEW;
  }

  /** Takes an entity whose id it no longer has out of the blocking index. */
  public void removeKeys(StoredEntity entity, long center) {
    keyUpdates(entity.id(), center, EntitySignature.UNKNOWN)
        .update(entity.units(), List.of(), NO_KEYS, ProbeScope.NONE);
  }

  public BlockingKeyUpdates keyUpdates(long entity, long center, int signature) {
    return new BlockingKeyUpdates(context, exchange, entity, center, signature);
  }

  /** Records that new mentions have joined the center, with no search. */
  public void attach(StoredEntity center, List<MoveUnit> mentions, UnpackedEntity joined) {
    for (MoveUnit mention : mentions) {
      assign(mention, center.id());
      work.countMerge(1);
    }
    gain += joined.summary().score() - center.summary().score();
    store(center.id(), center, center.rowAfterGrowing(joined, context.epoch()));
  }

  /**
   * Most entities are sampled at their home shard, and can be written directly: nobody else reads
   * them before the next stage.
   */
  private void store(long id, StoredEntity before, byte[] row) {
    // At each step that it passes, in case the refit for an earlier one was given up.
    long step = context.settings().prolificBytes() / 2;
    if (!context.rescoring()
        && row.length / step > Math.max(1, before == null ? 0 : before.bytes() / step)) {
      outgrown++;
    }
    if (shard.sharding().shardOf(id) == shard.index()) {
      shard.put(tables.entities(), id, row);
    } else {
      EntityUpdates.store(id, row, exchange);
    }
  }

  public void assign(MoveUnit unit, long entity) {
    if (unit.isCollapsed()) {
      unit.pages().forEach(page -> EntityUpdates.movePage(page.id(), entity, exchange));
      pagesMoved += unit.pages().size();
    } else {
      EntityUpdates.assign(unit.handle(), new Assignment(entity, EntityIds.NONE), exchange);
    }
  }

  private long writePage(SuperEntity group, long entity, long[] handles) {
    long page = MemberPageWriter.write(handles, group.center(), context, shard);
    for (long handle : handles) {
      EntityUpdates.assign(handle, new Assignment(entity, page), exchange);
    }
    return page;
  }

  /** An id on this shard that is not in use and was never retired. */
  public long allocateId(long center, MoveUnit first) {
    long name = first.isCollapsed() ? first.pages().get(0).id() : first.handle();
    return context.allocateId(
        center,
        name,
        id ->
            shard.get(tables.entities(), id) == null
                && shard.get(InferenceTables.REDIRECTS, id) == null
                && allocatedIds.add(id));
  }
}
