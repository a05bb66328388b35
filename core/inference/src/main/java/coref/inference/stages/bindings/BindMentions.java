package coref.inference.stages.bindings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.ErasedBindings;
import coref.inference.stages.decisions.ListedBinding;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The three stages that change the mentions' bindings. A new decision binds what its entities had
 * in its epoch: their present members that have not changed since, and the mentions whose first
 * change since then found them there. So it binds the same ones however late it is read.
 */
final class BindMentions {
  /**
   * The handles of some members of an entity, or null for those on the page of the message's key.
   */
  private record Members(long[] handles) {
    static final Channel<Members> CHANNEL =
        Channel.of("members_to_bind", Members::writeTo, Members::read);
    static final Members ON_PAGE = new Members(null);

    private void writeTo(ByteWriter out) {
      out.varint(handles == null ? 1 : 0);
      if (handles != null) {
        out.longs(handles);
      }
    }

    private static Members read(ByteReader in) {
      return in.varint() == 1 ? ON_PAGE : new Members(in.longs());
    }
  }

  private static final Channel<Void> MEMBER_CALLS = Channel.ofKeys("member_calls");

  private BindMentions() {}

  /**
   * A decision that begins or ceases to stand.
   *
   * @param entities by side. None if its event has listed the mentions
   */
  record Change(long number, boolean revokes, long epoch, List<Long> entities)
      implements Serializable {
    static Change of(DecisionEvent event) {
      Decision decision = event.decision();
      return new Change(
          decision.number(),
          event.revokes(),
          decision.epoch(),
          event.listsMentions()
              ? List.of()
              : decision.entities().stream().map(EntityIds::parse).toList());
    }
  }

  /** The mentions that this entity had in the epoch get the end. */
  private record Side(long entity, long epoch, long end) {}

  private static List<Side> sidesOf(List<Change> changes, boolean revoked) {
    List<Side> sides = new ArrayList<>();
    for (Change change : changes) {
      for (int side = 0; side < change.entities.size() && change.revokes == revoked; side++) {
        sides.add(
            new Side(
                change.entities.get(side),
                change.epoch,
                side == 0 ? change.number : Bindings.secondSide(change.number)));
      }
    }
    return sides;
  }

  /** Leaves a mention alone that has an end of the decision already. */
  private static void bind(
      long handle,
      long end,
      ShardLookup lookup,
      Shard shard,
      Exchange exchange,
      Counters counters) {
    if (lookup.assignment(handle) != null || lookup.isWithdrawn(handle)) {
      LongArrayList ends = new LongArrayList(MentionConstraints.bindings(shard, handle));
      if (!ends.contains(end) && !ends.contains(Bindings.otherSide(end))) {
        ends.add(end);
        MentionConstraints.putBindings(shard, handle, ends.toLongArray());
      }
    } else if (lookup.isErased(handle)) {
      // The decision came after the erasure, perhaps after its purge, and its note is in the log.
      counters.add(CounterNames.RESENT_ERASED, 1);
      ErasedBindings.report(end, exchange);
    }
  }

  /** Binds the mentions that are set apart, and asks for the members of the entities. */
  record ListMembersStage(RoundContext context, List<Change> changes) implements Stage {
    @Override
    public Channels channels() {
      return new Channels()
          .reads(ListedBinding.CHANNEL)
          .sends(Members.CHANNEL, ErasedBindings.REPORTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      exchange.forEach(
          ListedBinding.CHANNEL,
          (key, listed) ->
              bind(lookup.handleOf(listed.id()), listed.end(), lookup, shard, exchange, counters));
      for (long entity :
          sidesOf(changes, false).stream().mapToLong(Side::entity).distinct().toArray()) {
        EntityMembers members =
            shard.sharding().shardOf(entity) == shard.index() ? lookup.members(entity) : null;
        if (members != null) {
          exchange.send(Members.CHANNEL, entity, new Members(members.handles()));
          members
              .pages()
              .forEach(page -> exchange.send(Members.CHANNEL, page.id(), Members.ON_PAGE));
        }
      }
    }
  }

  /** Calls each member at its own shard. */
  record ListPagesStage(RoundContext context) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(Members.CHANNEL, ErasedBindings.REPORTS).sends(MEMBER_CALLS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ErasedBindings.apply(shard, exchange, counters);
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      exchange.forEach(
          Members.CHANNEL,
          (key, members) -> {
            for (long handle : members.handles == null ? lookup.page(key) : members.handles) {
              exchange.send(MEMBER_CALLS, handle);
            }
          });
    }
  }

  /**
   * Changes the mentions' rows, and tells {@link RebindEntitiesStage} how their summaries change.
   */
  record BindStage(RoundContext context, RoundContext rescoring, List<Change> changes)
      implements Stage {
    @Override
    public Channels channels() {
      return RebindEntitiesStage.Sender.CHANNELS.reads(MEMBER_CALLS).sends(ErasedBindings.REPORTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      List<Side> sides = sidesOf(changes, false);
      if (!sides.isEmpty()) {
        bindMembers(sides, lookup, shard, exchange, counters);
      }
      LongSet changed = LongOpenHashSet.toSet(changes.stream().mapToLong(Change::number));
      LongSet revoked =
          LongOpenHashSet.toSet(changes.stream().filter(Change::revokes).mapToLong(Change::number));
      RebindEntitiesStage.Sender sender =
          new RebindEntitiesStage.Sender(context, rescoring, shard, exchange);
      for (long handle : BoundMentions.of(shard, changed::contains)) {
        long[] ends = BoundMentions.unbind(shard, handle, revoked);
        if (lookup.isWithdrawn(handle)) {
          // The row has its decisions judged again when it returns.
          MentionConstraints.put(shard, handle, new long[0]);
        } else {
          sender.rebind(handle, ends);
        }
      }
      sender.flush();
    }

    private void bindMembers(
        List<Side> sides, ShardLookup lookup, Shard shard, Exchange exchange, Counters counters) {
      Map<Long, List<Side>> byEntity = sides.stream().collect(Collectors.groupingBy(Side::entity));
      long since = sides.stream().mapToLong(Side::epoch).min().orElseThrow();
      // For each mention that has been in one of the entities, when its stay under review began.
      Long2LongMap arrived = new Long2LongLinkedOpenHashMap();
      exchange.forEachKey(MEMBER_CALLS, (handle, calls) -> arrived.put(handle, 0));
      EarlierEntities.scan(
          shard,
          since,
          entry -> {
            if (byEntity.containsKey(entry.was())) {
              arrived.put(entry.handle(), 0);
            }
          });
      MentionLog.EntryVisitor endOfStay =
          entry -> {
            if (arrived.containsKey(entry.handle())) {
              long from = arrived.put(entry.handle(), entry.epoch());
              for (Side side : byEntity.getOrDefault(entry.was(), List.of())) {
                if (from <= side.epoch && side.epoch < entry.epoch()) {
                  bind(entry.handle(), side.end, lookup, shard, exchange, counters);
                }
              }
            }
          };
      EarlierEntities.scan(shard, since, endOfStay);
      for (long handle : arrived.keySet().toLongArray()) {
        long entity = Assignment.entityOf(lookup.assignment(handle));
        endOfStay.visit(new MentionLog.Entry(handle, Long.MAX_VALUE, entity, false));
      }
    }
  }
}
