package coref.inference.superentities;

import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.blocking.BlockingKeyUpdates.ProbeScope;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.entities.IdInheritance;
import coref.inference.entities.MovedMentions;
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
import coref.model.Model;
import coref.model.factors.EntitySignature;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** One worker in one stage: samples super-entities one after another, and sends the outcomes. */
public final class SuperEntityWorker {
  public static final LongPredicate ALL_KEYS = key -> true;
  public static final LongPredicate NO_KEYS = key -> false;

  private final RoundContext context;
  private final Model model;
  private final InferenceTables tables;
  private final Shard shard;
  private final Exchange mail;
  private final WorkCounter effort = new WorkCounter();
  private final LongSet minted = new LongOpenHashSet();
  private long gain;
  private long entitiesMade;
  private long pagesMoved;
  private long unsealed;

  public SuperEntityWorker(RoundContext context, Shard shard, Exchange mail) {
    this.context = context;
    this.model = context.model();
    this.tables = context.tables();
    this.shard = shard;
    this.mail = mail;
  }

  public Model model() {
    return model;
  }

  /** The stored entity, or null. */
  public StoredEntity load(long id) {
    return context.load(id, shard, model);
  }

  /**
   * Counts the score of an entity as it is, before {@link coref.inference.updates.SummaryRevision}
   * changes its summaries.
   */
  public void discount(StoredEntity entity) {
    gain -= entity.summary().score();
  }

  /** Lets {@code opening} begin the search, settles it, and records what came out. */
  public void sample(SuperEntity group, Consumer<Sampler> opening) {
    List<UnpackedEntity> after = group.start();
    if (after.size() > 1 || after.get(0).parts().size() > 1) {
      OwnedEntities entities = new OwnedEntities(model, group.start());
      gain -= group.rewrite() ? 0 : entities.score();
      Sampler sampler =
          new Sampler(entities, context.settings().tactics(), context.seed(group.host()), effort);
      opening.accept(sampler);
      sampler.settle();
      gain += entities.score();
      after = entities.entities();
    } else if (group.rewrite()) {
      gain += after.get(0).summary().score();
    }
    record(group, after);
  }

  /** Records the parts as they are, with no search. */
  public void keep(SuperEntity group) {
    group.start().forEach(whole -> gain += whole.summary().score());
    record(group, group.start());
  }

  /** Has the next epoch sample the sealed mentions among these one by one. */
  public void unseal(List<MoveUnit> parts) {
    long marked = SubEntityExpander.mark(parts, mail);
    unsealed += marked;
    pagesMoved += Long.signum(marked); // Like a move, a mark takes a stage to reach the mentions.
  }

  public void report(Counters tally) {
    tally.add(CounterNames.GAIN, gain);
    tally.add(CounterNames.ENTITIES, entitiesMade);
    tally.add(CounterNames.PAGES_MOVED, pagesMoved);
    tally.add(CounterNames.UNSEALED, unsealed);
    CounterNames.add(effort, tally);
  }

  private void record(SuperEntity group, List<UnpackedEntity> after) {
    if (after.size() > 1) {
      group
          .before()
          .forEach(entity -> unseal(SubEntityExpander.partsIfSplitWhenFull(entity, after)));
    }
    IdInheritance lineage = new IdInheritance(group.before(), after);
    entitiesMade += after.size() - group.before().size();
    for (IdInheritance.RetiredId retired : lineage.retired()) {
      StoredEntity entity = retired.entity();
      boolean redirects = entity.published() && !context.rescoring();
      EntityUpdates.retire(entity.id(), redirects ? retired.successor() : EntityIds.NONE, mail);
      postings(entity.id(), group.host(), EntitySignature.UNKNOWN)
          .update(entity.parts(), List.of(), NO_KEYS, ProbeScope.NONE);
    }
    for (int heir = 0; heir < after.size(); heir++) {
      record(group, lineage, heir, after.get(heir));
    }
  }

  private void record(SuperEntity group, IdInheritance lineage, int heir, UnpackedEntity whole) {
    StoredEntity forebear = lineage.forebear(heir);
    List<MoveUnit> parts = whole.parts();
    List<MoveUnit> old = forebear == null ? List.of() : forebear.parts();
    long revived = lineage.revived(heir);
    if (revived != EntityIds.NONE) {
      EntityUpdates.revive(revived, mail);
    }
    long id =
        forebear != null
            ? forebear.id()
            : revived != EntityIds.NONE ? revived : mint(group.host(), parts.get(0));
    int joined = 0;
    for (MoveUnit part : parts) {
      if (part.entity() != id) {
        joined++;
        assign(part, id);
      }
    }
    boolean shrank = parts.size() - joined < old.size();
    if (joined == 0 && !shrank && !group.rewrite() && !lineage.holdsOtherIds(heir)) {
      probe(forebear, group.host(), group.probes());
      return;
    }
    List<MovedMentions> transfers = lineage.transfers(heir);
    List<MoveUnit> sealed =
        SubEntityCollapser.seal(
            id, parts, model, handles -> writePage(group, id, handles, transfers));
    boolean published = forebear == null ? revived != EntityIds.NONE : forebear.published();
    store(id, StoredEntity.row(sealed, whole.summary(), transfers, published, context.epoch()));
    if (isNewlyDivided(forebear, whole) && SubEntityExpander.hidesContradictions(sealed)) {
      unseal(sealed);
    }
    BlockingKeyUpdates postings = postings(id, group.host(), whole.summary().signature());
    if (forebear != null) {
      unsettle(
          id, postings.update(old, sealed, group.probes(), curiosity(forebear, whole, shrank)));
    } else {
      unsettle(id, postings.update(old, sealed, ALL_KEYS, ProbeScope.ALL));
    }
  }

  /** Has an entity that did not change look for candidates, by those of the keys that it holds. */
  public void probe(StoredEntity entity, long host, LongPredicate keys) {
    List<MoveUnit> parts = entity.parts();
    BlockingKeyUpdates postings = postings(entity.id(), host, entity.summary().signature());
    unsettle(entity.id(), postings.update(parts, parts, keys, ProbeScope.NONE));
  }

  /** The first sampling is always followed by a round, but a round may be the epoch's last. */
  private void unsettle(long entity, long[] probing) {
    if (context.round() > 0 && probing.length > 0) {
      EntityUpdates.unsettle(entity, probing, mail);
    }
  }

  /**
   * Whether contradictions have passed a power of two in an entity that the sampler did not see
   * mention by mention. So one that is rightly whole is seldom tried again.
   */
  private boolean isNewlyDivided(StoredEntity before, UnpackedEntity after) {
    return !context.rescoring()
        && before != null
        && after.summary().size() > after.parts().size()
        && Long.highestOneBit(after.summary().dissent()) > before.summary().dissent();
  }

  private ProbeScope curiosity(StoredEntity before, UnpackedEntity after, boolean shrank) {
    // An entity that lost parts, or grew by half, may now suit a neighbour that it did not before.
    if (shrank || 2 * after.summary().size() > 3 * before.size()) {
      return ProbeScope.ALL;
    }
    // New mentions have probed by their own keys already, and bring those of their near misses.
    boolean attached =
        after.parts().stream()
            .allMatch(part -> part.entity() == before.id() || part.entity() == EntityIds.NONE);
    return attached && context.round() == 0 ? ProbeScope.NONE : ProbeScope.NEW;
  }

  public BlockingKeyUpdates postings(long entity, long host, int signature) {
    return new BlockingKeyUpdates(context, mail, entity, host, signature);
  }

  /** Records that new mentions have joined the host, with no search. */
  public void attach(StoredEntity host, List<MoveUnit> mentions, UnpackedEntity joined) {
    for (MoveUnit mention : mentions) {
      assign(mention, host.id());
      effort.merge(1);
    }
    gain += joined.summary().score() - host.summary().score();
    store(
        host.id(),
        StoredEntity.row(
            joined.parts(), joined.summary(), host.transfers(), host.published(), context.epoch()));
  }

  /** Most entities are sampled at home, and nobody else reads them before the next stage. */
  private void store(long id, byte[] row) {
    if (shard.sharding().shardOf(id) == shard.index()) {
      shard.put(tables.entities(), id, row);
    } else {
      EntityUpdates.store(id, row, mail);
    }
  }

  private void assign(MoveUnit part, long entity) {
    if (part.isSealed()) {
      part.pages().forEach(page -> EntityUpdates.movePage(page.id(), entity, mail));
      pagesMoved += part.pages().size();
    } else {
      EntityUpdates.assign(part.handle(), new Assignment(entity, EntityIds.NONE), mail);
    }
  }

  private long writePage(
      SuperEntity group, long entity, long[] handles, List<MovedMentions> transfers) {
    long page = MemberPageWriter.write(handles, group.host(), context, shard);
    for (long handle : handles) {
      EntityUpdates.assign(handle, new Assignment(entity, page), mail);
    }
    if (!transfers.isEmpty()) {
      LongSet listed = new LongOpenHashSet(handles);
      transfers.replaceAll(transfer -> transfer.afterSealing(listed, page));
    }
    return page;
  }

  /** An id at home here, that is not in use and was never retired. */
  private long mint(long host, MoveUnit first) {
    long name = first.isSealed() ? first.pages().get(0).id() : first.handle();
    return EntityIds.mint(
        host,
        context.seed(name),
        id ->
            shard.get(tables.entities(), id) == null
                && shard.get(InferenceTables.REDIRECTS, id) == null
                && minted.add(id));
  }
}
