package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MergeSide;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.decisions.DecisionState;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Converts a record from before format 8, which has no sides of merges, or from before 7, which has
 * no former ids either. The analysts' merges of entities that stand still bind the mentions of each
 * side, so their ids get those. {@link LoggedMovesUpgrade} finds those of other recent merges.
 * Nothing says whom any further id named.
 */
public final class FormerIdUpgrade {
  private FormerIdUpgrade() {}

  /**
   * The mentions with this end had the id in this epoch, and were merged with the other.
   *
   * @param bound how many mentions both sides have
   * @param last whether the id is retired, and this is the newest of its sides
   * @param erased whether the merge is obeyed, and one of its mentions was erased
   */
  private record Side(
      long end, long epoch, long id, long other, long bound, boolean last, boolean erased)
      implements Serializable {
    static Side read(ByteReader in) {
      return new Side(
          in.fixed64(),
          in.varint(),
          in.key(),
          in.key(),
          in.varint(),
          in.count() == 1,
          in.count() == 1);
    }

    ByteWriter writeTo(ByteWriter out) {
      return out.fixed64(end)
          .varint(epoch)
          .key(id)
          .key(other)
          .varint(bound)
          .varint(last ? 1 : 0)
          .varint(erased ? 1 : 0);
    }

    Side withLast(boolean last) {
      return new Side(end, epoch, id, other, bound, last, erased);
    }

    void send(Exchange exchange) {
      writeTo(exchange.send(MessageChannels.DEPARTURES, id));
    }
  }

  /** The log of changed mentions has every epoch after {@code loggedSince}, if it has any. */
  public static void run(
      Workers workers, int generation, boolean hasFormerIds, OptionalLong loggedSince) {
    Map<Long, Boolean> undone = new HashMap<>();
    loggedSince.ifPresent(
        since -> undone.putAll(LoggedMovesUpgrade.run(workers, generation, since)));
    workers.run(new SendSidesStage());
    Map<Long, Side> byEnd = new HashMap<>();
    for (byte[] payload : workers.run(new FindLastSidesStage()).payloads()) {
      Side side = Side.read(new ByteReader(payload));
      byEnd.put(side.end, side);
      // An export with former ids may be of this version, and have no sides since they have ended.
      if (side.erased && !side.last && !hasFormerIds) {
        undone.putIfAbsent(side.id, false);
      }
    }
    if (!byEnd.isEmpty()) {
      workers.run(new NoteBoundSidesStage(byEnd, hasFormerIds));
    }
    if (!byEnd.isEmpty() || loggedSince.isPresent()) {
      FormerIdRecovery.recount(workers, generation);
      forgetUndoneMerges(workers, generation, undone);
    }
  }

  /**
   * An id without a joined mention loses its sides, unless the last one is known to have been
   * erased.
   *
   * @param known for some ids, whether that one has left instead
   */
  private static void forgetUndoneMerges(
      Workers workers, int generation, Map<Long, Boolean> known) {
    Set<Long> undone = new HashSet<>();
    for (byte[] payload : workers.run(new FindUndoneMergesStage()).payloads()) {
      undone.add(new ByteReader(payload).key());
    }
    undone.removeIf(id -> !known.getOrDefault(id, true));
    if (!undone.isEmpty()) {
      workers.run(new DropSidesStage(undone));
      FormerIdRecovery.recount(workers, generation);
    }
  }

  private record SendSidesStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.clear(InferenceTables.OBSOLETE);
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            Decision merge = state.decision();
            if (state.isActive() && merge.entities().size() == 2) {
              long first = EntityIds.parse(merge.entities().get(0));
              long second = EntityIds.parse(merge.entities().get(1));
              long end = merge.number();
              long bound = state.extent().mentions();
              boolean erased = state.inForce() && state.extent().erased();
              new Side(end, merge.epoch(), first, second, bound, false, erased).send(exchange);
              new Side(Bindings.otherSide(end), merge.epoch(), second, first, bound, false, erased)
                  .send(exchange);
            }
            return true;
          });
    }
  }

  /** Its payloads are the sides. */
  private record FindLastSidesStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.DEPARTURES,
          Side::read,
          (id, sides) -> {
            boolean retired = shard.get(InferenceTables.REDIRECTS, id) != null;
            Side newest = Collections.max(sides, Comparator.comparingLong(Side::epoch));
            for (Side side : sides) {
              Side found = side.withLast(retired && side.equals(newest));
              counters.addPayload(found.writeTo(new ByteWriter()).toBytes());
            }
          });
    }
  }

  /** The recount that follows drops the sides of the ids that a mention has left. */
  private record NoteBoundSidesStage(Map<Long, Side> byEnd, boolean hasFormerIds) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.BINDINGS,
          (handle, row) -> {
            IdHistory history = IdHistory.of(shard, handle);
            Arrays.stream(new ByteReader(row).longs())
                .mapToObj(byEnd::get)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(Side::epoch))
                .forEach(side -> note(side, handle, history));
            if (!history.isEmpty()) {
              history.store(shard, handle);
            }
            return true;
          });
    }

    private void note(Side side, long handle, IdHistory history) {
      if (side.last && !hasFormerIds) {
        history.add(new FormerId(side.id, side.other));
      }
      if (MergeSides.isSampled(handle, side.bound)) {
        history.add(new MergeSide(side.id, side.epoch));
      }
      history.add(new MergeSide(side.other, MergeSide.JOINED));
    }
  }

  /** Its payloads are the ids that have sides, but no joined mention. */
  private record FindUndoneMergesStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.ID_SHARES,
          (id, row) -> {
            SideCounts sides =
                IdShare.fromRow(row).stream()
                    .map(IdShare::sides)
                    .reduce(SideCounts.NONE, SideCounts::plus);
            if (!sides.isEmpty() && !sides.hasJoined()) {
              counters.addPayload(new ByteWriter().key(id).toBytes());
            }
            return true;
          });
    }
  }

  private record DropSidesStage(Set<Long> ids) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongList handles = new LongArrayList();
      shard.scan(InferenceTables.FORMER_IDS, (handle, row) -> handles.add(handle));
      for (long handle : handles) {
        IdHistory history = IdHistory.of(shard, handle);
        if (history.sides().removeIf(side -> ids.contains(side.id()))) {
          history.store(shard, handle);
        }
      }
    }
  }
}
