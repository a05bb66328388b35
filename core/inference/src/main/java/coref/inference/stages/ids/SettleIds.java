package coref.inference.stages.ids;

import static coref.dataflow.plan.Plan.await;
import static coref.dataflow.plan.Plan.discard;
import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.stage;
import static coref.dataflow.plan.Plan.stopIf;
import static coref.dataflow.plan.Plan.when;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.plan.Plan;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.rounds.BlockingStage;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import java.io.Serializable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives each entity that the epoch has changed its id, by the {@link IdRule}. This is the one place
 * that decides ids: until here they are provisional.
 *
 * <p>Each id whose mentions have moved claims the entity that it now opens. An entity keeps its id
 * if it may show it, as nearly all may. The others are renamed, which changes no score. The epoch
 * is not added to the histories here, since {@link IdHistoryUpdates} needs the final ids.
 */
public final class SettleIds {
  /** How many entities took another id. */
  public static final String RENAMED = "renamed";

  private static final String SENT = "id_messages";

  /** Has an entity choose its id, and tells it how many published mentions it has. */
  private static final Channel<Long> CHOICES =
      Channel.of("id_choices", (published, out) -> out.varint(published), ByteReader::varint);

  private static final Plan<SettleIds> AWAIT = await((ids, results) -> ids.results = results);

  private static final Plan<SettleIds> APPLY =
      stage(BlockingStage.class, ids -> new BlockingStage(ids.context, false));

  /** Runs once no mention moves any more. */
  public static final Plan<SettleIds> PLAN =
      named(
          "settle the ids",
          stage(SendMovesStage.class, ids -> new SendMovesStage(ids.context, ids.sizes)),
          AWAIT,
          stopIf("no published mention has moved", ids -> ids.results.get(SENT) == 0),
          stage(ClaimEntitiesStage.class, ids -> new ClaimEntitiesStage(ids.sizes)),
          AWAIT,
          stopIf(
              "no entity has to choose its id",
              ids -> ids.results.get(SENT) == 0,
              discard(Claim.CHANNEL)),
          stage(ChooseIdsStage.class, ids -> new ChooseIdsStage(ids.context, ids.sizes)),
          AWAIT,
          stopIf("none is renamed", ids -> ids.renamed() == 0),
          APPLY,
          stage(StoreRenamedStage.class, ids -> new StoreRenamedStage(ids.context)),
          when(
              "pages of mentions have moved",
              ids -> ids.results.get(CounterNames.PAGES_MOVED) > 0,
              APPLY));

  private final RoundContext context;
  private final PublishedSizes sizes;

  /** Those that were awaited last. */
  private Counters results = new Counters();

  /** The state for one run of the {@link #PLAN}. */
  public SettleIds(RoundContext context, PublishedSizes sizes) {
    this.context = context;
    this.sizes = sizes;
  }

  /** How many mentions the last snapshot had under an id, at its home. */
  public interface PublishedSizes extends Serializable {
    long of(RowReader home, long entity);
  }

  /**
   * An id opens an entity, and has named so many of its mentions. With 0 it no longer does.
   *
   * @param live whether the last snapshot showed the id
   */
  private record Claim(long id, long named, boolean live) {
    static final Comparator<Claim> WEAKEST_FIRST =
        Comparator.comparing(Claim::live)
            .thenComparingLong(Claim::named)
            .thenComparingLong(Claim::id);

    static final Channel<Claim> CHANNEL =
        Channel.of(
            "id_claims",
            (it, out) -> out.key(it.id).varint(it.named).varint(it.live ? 1 : 0),
            in -> new Claim(in.key(), in.varint(), in.count() == 1));

    void send(long entity, Exchange exchange) {
      if (entity != EntityIds.NONE) {
        exchange.send(CHANNEL, entity, this);
      }
    }
  }

  /** An entity's row, and its row in {@link InferenceTables#UNSETTLED} or null. */
  private record Renamed(byte[] row, byte[] probes) {
    static final Channel<Renamed> CHANNEL =
        Channel.of("renamed_entities", Renamed::writeTo, Renamed::read);

    private void writeTo(ByteWriter out) {
      out.bytes(row).varint(probes == null ? 0 : 1).bytes(probes == null ? new byte[0] : probes);
    }

    private static Renamed read(ByteReader in) {
      return new Renamed(in.bytes(), in.varint() == 1 ? in.bytes() : null);
    }
  }

  /** How many entities took another id. */
  public long renamed() {
    return results.get(RENAMED);
  }

  private record SendMovesStage(RoundContext context, PublishedSizes sizes) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().maySend(ShareMove.CHANNEL, MoveReports.ArrivalCounts.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      boolean hasDoubts = SkippedSnapshots.settle(shard, sizes, exchange);
      if (MoveReports.send(new ShardLookup(shard, context.tables()), exchange) || hasDoubts) {
        counters.add(SENT, 1);
      }
    }
  }

  /** Also finds the changed entities that may not show their provisional id. */
  private record ClaimEntitiesStage(PublishedSizes sizes) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels()
          .reads(ShareMove.CHANNEL, MoveReports.ArrivalCounts.CHANNEL)
          .sends(Claim.CHANNEL)
          .maySend(CHOICES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      MoveReports.receive(exchange)
          .forEach((id, reports) -> claim(id, reports, shard, exchange, counters));
    }

    private void claim(
        long id, MoveReports reports, Shard shard, Exchange exchange, Counters counters) {
      long size = sizes.of(shard, id);
      IdHistory history = IdHistory.of(shard, id).orUnchanged(size, Integer.MAX_VALUE);
      long before = size > 0 ? id : IdRule.opens(history).successor();
      IdRule.apply(history, reports.moves);
      long opened = IdRule.opens(history).successor();
      long named = history.named(opened);
      if (opened != id) {
        new Claim(id, named, size > 0).send(opened, exchange);
      }
      if (before != opened && before != id) {
        new Claim(id, 0, false).send(before, exchange);
      }
      long published = size - reports.departed() + reports.arrived;
      boolean keepsId = opened == id && IdRule.mayShow(named, published);
      if (!keepsId && shard.get(InferenceTables.REDIRECTS, id) == null) {
        exchange.send(CHOICES, id, Math.max(0, published));
        counters.add(SENT, 1);
      }
    }
  }

  /** Each of those takes the strongest claim that it may show, or else a new id. */
  private record ChooseIdsStage(RoundContext context, PublishedSizes sizes)
      implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels()
          .reads(Claim.CHANNEL, CHOICES)
          .maySend(Renamed.CHANNEL, EntityUpdates.ASSIGNMENTS, EntityUpdates.PAGE_MOVES)
          .maySend(BlockingKeyUpdates.KeyUpdate.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
      Map<Long, List<Claim>> claims = new HashMap<>();
      exchange.forEachKey(Claim.CHANNEL, claims::put);
      exchange.forEach(
          CHOICES,
          (id, published) -> {
            IdHistory history = IdHistory.of(shard, id);
            Optional<Claim> strongest =
                strongest(history, claims.getOrDefault(id, List.of()), published);
            boolean isNew = sizes.of(shard, id) == 0 && history.views().isEmpty();
            StoredEntity entity = isNew && strongest.isEmpty() ? null : worker.load(id);
            if (entity != null) {
              long next =
                  strongest
                      .map(Claim::id)
                      .orElseGet(() -> worker.allocateId(id, entity.units().get(0)));
              leave(entity, next, shard, exchange, worker);
              counters.add(RENAMED, 1);
            }
          });
      worker.report(counters);
    }

    /** The retired ids whose mentions have not moved have sent no claim, and are remembered. */
    private static Optional<Claim> strongest(IdHistory own, List<Claim> sent, long published) {
      Map<Long, Claim> byId = new HashMap<>();
      own.aliases().forEach((alias, named) -> byId.put(alias, new Claim(alias, named, false)));
      sent.forEach(claim -> byId.put(claim.id, claim));
      return byId.values().stream()
          .filter(claim -> IdRule.mayShow(claim.named, published))
          .max(Claim.WEAKEST_FIRST);
    }

    private void leave(
        StoredEntity entity, long next, Shard shard, Exchange exchange, SuperEntityWorker worker) {
      long id = entity.id();
      byte[] probes = shard.get(InferenceTables.UNSETTLED, id);
      exchange.send(
          Renamed.CHANNEL, next, new Renamed(shard.get(context.tables().entities(), id), probes));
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
        Redirect.NOWHERE.store(shard, id); // So that it is not drawn before it is redirected.
      }
    }
  }

  private record StoreRenamedStage(RoundContext context) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(Renamed.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          Renamed.CHANNEL,
          (id, renamed) -> {
            if (shard.get(context.tables().entities(), id) != null) {
              throw new IllegalStateException("Two entities have chosen " + EntityIds.format(id));
            }
            shard.put(context.tables().entities(), id, renamed.row);
            shard.delete(InferenceTables.REDIRECTS, id);
            if (renamed.probes != null) {
              shard.put(InferenceTables.UNSETTLED, id, renamed.probes);
            }
          });
    }
  }
}
