package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.hierarchy.Whole;
import coref.inference.rounds.Lift.Lifted;
import coref.inference.rounds.Owner.SuperEntity;
import coref.inference.sampler.Effort;
import coref.inference.sampler.OwnedEntities;
import coref.inference.sampler.Sampler;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.Model;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Samples the groups that the docket has formed with what is left of their entities. Each group
 * starts as an entity of its own, so every decision in force is obeyed from the first move.
 *
 * <p>It searches from two starts, and keeps the better. With the old entities intact, the groups
 * find their way back. With those in pieces, two mentions that are different can each gather their
 * own kin, which no single move from the intact entity would begin.
 */
record Regroup(Context context) implements Stage {
  private static final int MOST_SOURCES = 8;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Owner owner = new Owner(context, shard, mail);
    Effort effort = new Effort();
    Long2ObjectMap<byte[]> rows = new Long2ObjectOpenHashMap<>();
    mail.each(Channels.ESCORTS, (host, in) -> rows.put(in.fixed64(), in.bytes()));
    mail.byKey(
        Channels.LIFTED,
        Lifted::read,
        (host, lifted) -> regroup(host, lifted, rows, owner, mail, effort));
    owner.report(tally);
    Counts.add(effort, tally);
  }

  private void regroup(
      long host,
      List<Lifted> lifted,
      Long2ObjectMap<byte[]> rows,
      Owner owner,
      Mail mail,
      Effort effort) {
    Model model = owner.model();
    Map<Long, List<Revision>> withdrawals = new TreeMap<>();
    Map<Integer, List<Part>> groups = new TreeMap<>();
    Map<Long, StoredEntity> stored = new TreeMap<>();
    for (Lifted mention : lifted) {
      StoredEntity entity =
          stored.computeIfAbsent(
              mention.entity(), id -> context.entity(id, rows.remove(id), model));
      withdrawals.computeIfAbsent(mention.entity(), absent -> new ArrayList<>()).add(mention.out());
      groups
          .computeIfAbsent(mention.group(), absent -> new ArrayList<>())
          .addAll(Revision.placed(entity, List.of(mention.in()), model, mail));
    }
    List<StoredEntity> before = new ArrayList<>();
    List<List<Part>> intact = new ArrayList<>(groups.values());
    List<List<Part>> inPieces = new ArrayList<>(groups.values());
    withdrawals.forEach(
        (id, revisions) -> {
          StoredEntity entity = stored.get(id);
          before.add(entity);
          owner.discount(entity);
          List<Part> remaining = Revision.remaining(entity, revisions, model, mail);
          intact.add(remaining);
          remaining.forEach(part -> inPieces.add(List.of(part)));
        });
    intact.removeIf(List::isEmpty);
    OwnedEntities one = search(intact, false, host, effort);
    OwnedEntities other = search(inPieces, true, host, effort);
    List<Whole> best = (other.score() > one.score() ? other : one).entities();
    owner.keep(new SuperEntity(host, before, best, true, Owner.ALL_KEYS));
  }

  private OwnedEntities search(List<List<Part>> start, boolean anneal, long host, Effort effort) {
    Model model = context.model();
    OwnedEntities entities =
        new OwnedEntities(model, start.stream().map(parts -> Whole.of(parts, model)).toList());
    Sampler sampler =
        new Sampler(entities, context.settings().tactics(), context.seed(host), effort);
    if (anneal) {
      sampler.anneal();
    } else {
      sampler.reconsiderAll();
    }
    sampler.settle();
    tryTheWayBack(start, entities, sampler);
    sampler.settle();
    return entities;
  }

  /** A sealed entity keeps few of its keys, so the sampler may never propose to go back to it. */
  private static void tryTheWayBack(
      List<List<Part>> start, OwnedEntities entities, Sampler sampler) {
    Long2IntMap lastPart = new Long2IntOpenHashMap();
    for (int part = 0; part < entities.parts(); part++) {
      lastPart.put(entities.part(part).entity(), part);
    }
    int first = 0;
    for (List<Part> parts : start) {
      for (long source :
          parts.stream().mapToLong(Part::entity).distinct().limit(MOST_SOURCES).toArray()) {
        sampler.follow(first, lastPart.get(source), 0);
      }
      first += parts.size();
    }
  }
}
