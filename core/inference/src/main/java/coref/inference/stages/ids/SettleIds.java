package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.FusingWorkers;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.rounds.BlockingStage;
import coref.inference.superentities.SuperEntityWorker;
import java.io.Serializable;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each published id to the entity that ends the epoch with its {@linkplain
 * IdShare#STRONGEST_FIRST strongest part}, which is the largest unless an analyst has merged it.
 *
 * <p>{@link coref.inference.entities.IdInheritance} sees one super-entity at a time, so it misses
 * parts that leave one by one and meet later. Here each id claims the entity that has that part,
 * and each entity takes the id that brings the most. Nearly all have that id already. The others
 * are renamed, which changes no score.
 */
public final class SettleIds {
  /** How many entities took another id. */
  public static final String RENAMED = "renamed";

  private static final String SENT = "id_messages";

  /**
   * In an id's claim on its own entity: its strongest part is elsewhere, or all of it is erased.
   */
  private static final long GIVEN_UP = -1;

  private SettleIds() {}

  /** How many mentions the last snapshot had under an id, at its home. */
  public interface PublishedSizes extends Serializable {
    long of(RowReader home, long entity);
  }

  /** An id, and how many of its mentions an entity has. */
  private record Claim(long id, long mentions) {
    static Claim read(ByteReader in) {
      return new Claim(in.signed(), in.signed());
    }

    void send(long entity, Exchange exchange) {
      exchange.send(MessageChannels.ID_CLAIMS, entity).signed(id).signed(mentions);
    }
  }

  /** Runs once no mention moves any more. A last stage may be left deferred. */
  public static long run(FusingWorkers workers, RoundContext context, PublishedSizes sizes) {
    if (workers.run(new SendDeparturesStage(context)).get(SENT) == 0
        || workers.run(new ClaimLargestPartsStage(sizes)).get(SENT) == 0) {
      return 0;
    }
    Counters chosen = workers.run(new ChooseIdsStage(context, sizes));
    if (chosen.get(RENAMED) > 0) {
      Stage apply = new BlockingStage(context, false);
      workers.defer(apply.then(new StoreRenamedStage(context)));
      if (chosen.get(CounterNames.PAGES_MOVED) > 0) {
        workers.flush();
        workers.defer(apply);
      }
    }
    return chosen.get(RENAMED);
  }

  /** Tells each id of the last snapshot where the mentions are that have left it. */
  private record SendDeparturesStage(RoundContext context) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Map<Departure, IdShare> flows = new LinkedHashMap<>();
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      Departure.forEach(
          lookup,
          (move, handle) ->
              flows.merge(
                  move,
                  IdShare.ofMention(move.from(), IdHistory.of(shard, handle), move.to()),
                  IdShare::plus));
      flows.forEach(
          (move, share) -> share.writeTo(exchange.send(MessageChannels.DEPARTURES, move.from())));
      counters.add(SENT, flows.size());
    }
  }

  private record ClaimLargestPartsStage(PublishedSizes sizes) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.DEPARTURES,
          IdShare::read,
          (id, departures) -> {
            IdShare published =
                IdShare.of(id, sizes.of(shard, id)).plus(IdShare.ofLiveId(shard, id));
            IdShare stayed =
                departures.stream().map(share -> share.times(-1)).reduce(published, IdShare::plus);
            IdShare heir = strongest(stayed, departures);
            if (heir.entity() != id) {
              new Claim(id, heir.mentions()).send(heir.entity(), exchange);
            }
            boolean givenUp = heir.entity() != id || stayed.mentions() == 0;
            if (givenUp) {
              counters.add(SENT, 1);
            }
            new Claim(id, givenUp ? GIVEN_UP : stayed.mentions()).send(id, exchange);
          });
    }

    private static IdShare strongest(IdShare stayed, List<IdShare> departures) {
      return IdShare.sum(departures).stream()
          .filter(part -> part.entity() != EntityIds.NONE) // Those were erased.
          .findFirst()
          .filter(part -> IdShare.STRONGEST_FIRST.compare(part, stayed) < 0)
          .orElse(stayed);
    }
  }

  /** Each entity that has a stronger claim than its id's, or none, leaves for its new home. */
  private record ChooseIdsStage(RoundContext context, PublishedSizes sizes)
      implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
      exchange.forEachKey(
          MessageChannels.ID_CLAIMS,
          Claim::read,
          (id, claims) -> {
            if (claims.stream().noneMatch(claim -> claim.id == id)) {
              claims.add(new Claim(id, sizes.of(shard, id)));
            }
            Claim strongest =
                Collections.max(
                    claims,
                    Comparator.comparingLong(Claim::mentions)
                        .thenComparing(claim -> claim.id == id)
                        .thenComparingLong(Claim::id));
            if (strongest.id == id && strongest.mentions != GIVEN_UP) {
              return;
            }
            StoredEntity entity = worker.load(id);
            if (entity != null) {
              long next =
                  strongest.id == id ? worker.allocateId(id, entity.units().get(0)) : strongest.id;
              leave(entity, next, shard, exchange, worker);
              counters.add(RENAMED, 1);
            }
          });
      worker.report(counters);
    }

    private void leave(
        StoredEntity entity, long next, Shard shard, Exchange exchange, SuperEntityWorker worker) {
      long id = entity.id();
      byte[] probes = shard.get(InferenceTables.UNSETTLED, id);
      exchange
          .send(MessageChannels.RENAMED_ENTITIES, next)
          .bytes(shard.get(context.tables().entities(), id))
          .varint(probes == null ? 0 : 1)
          .bytes(probes == null ? new byte[0] : probes);
      entity.units().forEach(unit -> worker.assign(unit, next));
      // An id may pass from one entity to another. The index keeps a posting that is both removed
      // and added in one stage, in either order.
      worker.removeKeys(entity, id);
      worker
          .keyUpdates(next, next, entity.summary().signature())
          .update(
              List.of(),
              entity.units(),
              SuperEntityWorker.NO_KEYS,
              BlockingKeyUpdates.ProbeScope.NONE);
      shard.delete(context.tables().entities(), id);
      shard.delete(InferenceTables.UNSETTLED, id);
      if (sizes.of(shard, id) > 0) {
        ShardLookup.redirect(id, next, shard); // The feed of changes names its true successor.
      }
    }
  }

  private record StoreRenamedStage(RoundContext context) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          MessageChannels.RENAMED_ENTITIES,
          (id, in) -> {
            shard.put(context.tables().entities(), id, in.bytes());
            shard.delete(InferenceTables.REDIRECTS, id);
            if (in.varint() == 1) {
              shard.put(InferenceTables.UNSETTLED, id, in.bytes());
            }
          });
    }
  }
}
