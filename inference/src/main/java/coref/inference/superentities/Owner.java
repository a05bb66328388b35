package coref.inference.superentities;

import coref.inference.blocking.Postings;
import coref.inference.blocking.Postings.Curiosity;
import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Tally;
import coref.inference.entities.Lineage;
import coref.inference.entities.StoredEntity;
import coref.inference.entities.Transfer;
import coref.inference.moves.Effort;
import coref.inference.moves.OwnedEntities;
import coref.inference.sampler.Sampler;
import coref.inference.schema.Assignment;
import coref.inference.schema.Ids;
import coref.inference.schema.Tables;
import coref.inference.subentities.Part;
import coref.inference.subentities.Sealing;
import coref.inference.subentities.Whole;
import coref.inference.updates.MemberPages;
import coref.inference.updates.Outcomes;
import coref.inference.updates.Unsealing;
import coref.model.Model;
import coref.model.factors.Signature;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** One worker in one stage: samples super-entities one after another, and sends the outcomes. */
public final class Owner {
  public static final LongPredicate ALL_KEYS = key -> true;
  public static final LongPredicate NO_KEYS = key -> false;

  private final Context context;
  private final Model model;
  private final Tables tables;
  private final Shard shard;
  private final Mail mail;
  private final Effort effort = new Effort();
  private final LongSet minted = new LongOpenHashSet();
  private long gain;
  private long entitiesMade;
  private long pagesMoved;
  private long unsealed;

  public Owner(Context context, Shard shard, Mail mail) {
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
   * Counts the score of an entity as it is, before {@link coref.inference.updates.Revision} changes
   * its summaries.
   */
  public void discount(StoredEntity entity) {
    gain -= entity.summary().score();
  }

  /** Lets {@code opening} begin the search, settles it, and records what came out. */
  public void sample(SuperEntity group, Consumer<Sampler> opening) {
    List<Whole> after = group.start();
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
  public void unseal(List<Part> parts) {
    long marked = Unsealing.mark(parts, mail);
    unsealed += marked;
    pagesMoved += Long.signum(marked); // Like a move, a mark takes a stage to reach the mentions.
  }

  public void report(Tally tally) {
    tally.add(Counts.GAIN, gain);
    tally.add(Counts.ENTITIES, entitiesMade);
    tally.add(Counts.PAGES_MOVED, pagesMoved);
    tally.add(Counts.UNSEALED, unsealed);
    Counts.add(effort, tally);
  }

  private void record(SuperEntity group, List<Whole> after) {
    if (after.size() > 1) {
      group.before().forEach(entity -> unseal(Unsealing.partsIfSplitWhenFull(entity, after)));
    }
    Lineage lineage = new Lineage(group.before(), after);
    entitiesMade += after.size() - group.before().size();
    for (Lineage.Retired retired : lineage.retired()) {
      StoredEntity entity = retired.entity();
      boolean redirects = entity.published() && !context.rescoring();
      Outcomes.retire(entity.id(), redirects ? retired.successor() : Ids.NONE, mail);
      postings(entity.id(), group.host(), Signature.UNKNOWN)
          .update(entity.parts(), List.of(), NO_KEYS, Curiosity.NONE);
    }
    for (int heir = 0; heir < after.size(); heir++) {
      record(group, lineage, heir, after.get(heir));
    }
  }

  private void record(SuperEntity group, Lineage lineage, int heir, Whole whole) {
    StoredEntity forebear = lineage.forebear(heir);
    List<Part> parts = whole.parts();
    List<Part> old = forebear == null ? List.of() : forebear.parts();
    long revived = lineage.revived(heir);
    if (revived != Ids.NONE) {
      Outcomes.revive(revived, mail);
    }
    long id =
        forebear != null
            ? forebear.id()
            : revived != Ids.NONE ? revived : mint(group.host(), parts.get(0));
    int joined = 0;
    for (Part part : parts) {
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
    List<Transfer> transfers = lineage.transfers(heir);
    List<Part> sealed =
        Sealing.seal(id, parts, model, handles -> writePage(group, id, handles, transfers));
    boolean published = forebear == null ? revived != Ids.NONE : forebear.published();
    store(id, StoredEntity.row(sealed, whole.summary(), transfers, published, context.epoch()));
    if (isNewlyDivided(forebear, whole) && Unsealing.hidesContradictions(sealed)) {
      unseal(sealed);
    }
    Postings postings = postings(id, group.host(), whole.summary().signature());
    if (forebear != null) {
      unsettle(
          id, postings.update(old, sealed, group.probes(), curiosity(forebear, whole, shrank)));
    } else {
      unsettle(id, postings.update(old, sealed, ALL_KEYS, Curiosity.ALL));
    }
  }

  /** Has an entity that did not change look for candidates, by those of the keys that it holds. */
  public void probe(StoredEntity entity, long host, LongPredicate keys) {
    List<Part> parts = entity.parts();
    Postings postings = postings(entity.id(), host, entity.summary().signature());
    unsettle(entity.id(), postings.update(parts, parts, keys, Curiosity.NONE));
  }

  /** The first sampling is always followed by a round, but a round may be the epoch's last. */
  private void unsettle(long entity, long[] probing) {
    if (context.round() > 0 && probing.length > 0) {
      Outcomes.unsettle(entity, probing, mail);
    }
  }

  /**
   * Whether contradictions have passed a power of two in an entity that the sampler did not see
   * mention by mention. So one that is rightly whole is seldom tried again.
   */
  private boolean isNewlyDivided(StoredEntity before, Whole after) {
    return !context.rescoring()
        && before != null
        && after.summary().size() > after.parts().size()
        && Long.highestOneBit(after.summary().dissent()) > before.summary().dissent();
  }

  private Curiosity curiosity(StoredEntity before, Whole after, boolean shrank) {
    // An entity that lost parts, or grew by half, may now suit a neighbour that it did not before.
    if (shrank || 2 * after.summary().size() > 3 * before.size()) {
      return Curiosity.ALL;
    }
    // New mentions have probed by their own keys already, and bring those of their near misses.
    boolean attached =
        after.parts().stream()
            .allMatch(part -> part.entity() == before.id() || part.entity() == Ids.NONE);
    return attached && context.round() == 0 ? Curiosity.NONE : Curiosity.NEW;
  }

  public Postings postings(long entity, long host, int signature) {
    return new Postings(context, mail, entity, host, signature);
  }

  /** Records that new mentions have joined the host, with no search. */
  public void attach(StoredEntity host, List<Part> mentions, Whole joined) {
    for (Part mention : mentions) {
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
      Outcomes.store(id, row, mail);
    }
  }

  private void assign(Part part, long entity) {
    if (part.isSealed()) {
      part.pages().forEach(page -> Outcomes.movePage(page.id(), entity, mail));
      pagesMoved += part.pages().size();
    } else {
      Outcomes.assign(part.handle(), new Assignment(entity, Ids.NONE), mail);
    }
  }

  private long writePage(SuperEntity group, long entity, long[] handles, List<Transfer> transfers) {
    long page = MemberPages.write(handles, group.host(), context, shard);
    for (long handle : handles) {
      Outcomes.assign(handle, new Assignment(entity, page), mail);
    }
    if (!transfers.isEmpty()) {
      LongSet listed = new LongOpenHashSet(handles);
      transfers.replaceAll(transfer -> transfer.afterSealing(listed, page));
    }
    return page;
  }

  /** An id at home here, that is not in use and was never retired. */
  private long mint(long host, Part first) {
    long name = first.isSealed() ? first.pages().get(0).id() : first.handle();
    return Ids.mint(
        host,
        context.seed(name),
        id ->
            shard.get(tables.entities(), id) == null
                && shard.get(Tables.REDIRECTS, id) == null
                && minted.add(id));
  }
}
