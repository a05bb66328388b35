package coref.inference.stages.bindings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * Samples the entities whose mentions a revocation has freed, and has them look for candidates. The
 * two entities of a "same" start apart again, and stay together only if the evidence prefers that.
 * The mentions that a "different" has set apart return together, if that gains.
 */
record ResampleFreedStage(RoundContext context) implements Stage.MailDriven {
  /** So many mentions of the unit with this handle or first page have lost the end. */
  record Freed(long unit, long end, long mentions) {
    static final Channel<Freed> CHANNEL =
        Channel.of(
            "freed_units",
            (it, out) -> out.fixed64(it.unit).fixed64(it.end).varint(it.mentions),
            in -> new Freed(in.fixed64(), in.fixed64(), in.varint()));

    void send(long entity, Exchange exchange) {
      exchange.send(CHANNEL, entity, this);
    }
  }

  /** An entity, and the handles or first pages of those of its units that were set apart. */
  record Returning(long id, byte[] row, long[] units) {
    static final Channel<Returning> CHANNEL =
        Channel.of(
            "returning_entities",
            (it, out) -> out.fixed64(it.id).bytes(it.row).longs(it.units),
            in -> new Returning(in.fixed64(), in.bytes(), in.longs()));
  }

  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context).reads(Returning.CHANNEL, Freed.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    exchange.forEachKey(
        Returning.CHANNEL, (id, returning) -> tryReturn(returning.get(0), worker.load(id), worker));
    exchange.forEachKey(
        Freed.CHANNEL,
        (id, freed) -> {
          StoredEntity entity = worker.load(id);
          worker.subtractScore(entity);
          List<UnpackedEntity> parts = List.of(entity.unpacked());
          for (long same :
              freed.stream()
                  .mapToLong(Freed::end)
                  .filter(Bindings::isOfSame)
                  .map(Bindings::decisionOf)
                  .distinct()
                  .toArray()) {
            parts =
                parts.stream().flatMap(part -> divide(part, same, freed, worker).stream()).toList();
          }
          worker.regroup(
              new SuperEntity(id, List.of(entity), parts, true, SuperEntityWorker.ALL_KEYS));
        });
    worker.report(counters);
  }

  private void tryReturn(Returning returning, StoredEntity rest, SuperEntityWorker worker) {
    StoredEntity holder = context.entity(returning.id, returning.row, worker.model());
    List<MoveUnit> units = holder.units();
    IntList apart = new IntArrayList();
    for (int unit = 0; unit < units.size(); unit++) {
      if (LongList.of(returning.units).contains(RebindEntitiesStage.placesOf(units.get(unit))[0])) {
        apart.add(rest.units().size() + unit);
      }
    }
    worker.sample(
        SuperEntity.of(rest.id(), List.of(rest, holder), SuperEntityWorker.ALL_KEYS),
        sampler -> {
          sampler.tryMove(apart, 0);
          sampler.tryEdgeMoves(apart.getInt(0), 0);
          sampler.enqueueAll();
        });
  }

  /** By the sides of a revoked "same", unless another decision holds them together. */
  private List<UnpackedEntity> divide(
      UnpackedEntity whole, long same, List<Freed> freed, SuperEntityWorker worker) {
    UnpackedEntity first = new UnpackedEntity(new ArrayList<>(), worker.model().empty(), false);
    UnpackedEntity second = new UnpackedEntity(new ArrayList<>(), worker.model().empty(), false);
    List<MoveUnit> later = new ArrayList<>();
    List<MoveUnit> mixed = new ArrayList<>();
    for (MoveUnit unit : whole.units()) {
      long ofFirst = count(freed, unit, same);
      long ofSecond = count(freed, unit, Bindings.secondSide(same));
      if (ofFirst + ofSecond == 0) {
        later.add(unit);
      } else {
        add(unit, ofFirst >= ofSecond ? first : second);
      }
      if (ofFirst > 0 && ofSecond > 0) {
        mixed.add(unit);
      }
    }
    worker.markForExpansion(mixed);
    if (first.units().isEmpty() || second.units().isEmpty()) {
      return List.of(whole);
    }
    for (MoveUnit unit : later) {
      add(
          unit,
          first.summary().gain(unit.summary()) >= second.summary().gain(unit.summary())
              ? first
              : second);
    }
    return whole.summary().mustStayWith(second.summary()) ? List.of(whole) : List.of(first, second);
  }

  private static long count(List<Freed> freed, MoveUnit unit, long end) {
    long place = RebindEntitiesStage.placesOf(unit)[0];
    return freed.stream()
        .filter(it -> it.unit == place && it.end == end)
        .mapToLong(Freed::mentions)
        .sum();
  }

  private static void add(MoveUnit unit, UnpackedEntity entity) {
    entity.units().add(unit);
    entity.summary().add(unit.summary());
  }
}
