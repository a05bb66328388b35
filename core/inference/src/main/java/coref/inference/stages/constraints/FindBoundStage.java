package coref.inference.stages.constraints;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.stages.decisions.MentionRole;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts the mentions that some decisions on entities bind, by class and entity. The counts go by
 * way of the entities' homes, where {@link LocateMentionsStage} adds the entities' sizes, also for
 * the batch's own mentions.
 */
@SuppressWarnings("ArrayRecordComponent")
record FindBoundStage(int generation, long[] onEntities) implements Stage {
  /** Asks an entity's home to tell the decision store the entity's size. */
  static final Channel<Void> SIZE_REQUESTS = Channel.ofKeys("size_requests");

  /**
   * The mentions of one class in one entity. A quarantined one stays alone, and so does a withdrawn
   * one, in no entity.
   */
  record Holding(ConstraintResolver.Node node, long entity, boolean quarantined) {
    boolean isWithdrawn() {
      return entity == EntityIds.NONE;
    }
  }

  /** How many mentions a holding has. */
  record HoldingCount(Holding holding, long mentions) {
    static final Channel<HoldingCount> CHANNEL =
        Channel.of("holdings", HoldingCount::writeTo, HoldingCount::read);

    private void writeTo(ByteWriter out) {
      out.varint(holding.node.person() ? 1 : 0)
          .longs(holding.node.bindings().toLongArray())
          .fixed64(holding.entity)
          .varint(holding.quarantined ? 1 : 0)
          .varint(mentions);
    }

    private static HoldingCount read(ByteReader in) {
      var node = new ConstraintResolver.Node("", in.varint() == 1, LongList.of(in.longs()));
      return new HoldingCount(new Holding(node, in.fixed64(), in.varint() == 1), in.varint());
    }
  }

  @Override
  public Channels channels() {
    return new Channels()
        .reads(MentionRole.LocateRequest.CHANNEL)
        .sends(MentionRole.LocateRequest.CHANNEL, SIZE_REQUESTS, HoldingCount.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEach(
        MentionRole.LocateRequest.CHANNEL,
        (key, request) -> {
          String id = request.id();
          MentionRole.ask(id, request.role(), exchange);
          Assignment assignment = lookup.assignment(lookup.handleOf(id));
          if (assignment != null) {
            exchange.send(SIZE_REQUESTS, assignment.entity());
          }
        });
    if (onEntities.length > 0) {
      countBound(shard, lookup, exchange);
    }
  }

  private void countBound(Shard shard, ShardLookup lookup, Exchange exchange) {
    LongSet wanted = new LongOpenHashSet(onEntities);
    Map<Holding, Long> counts = new LinkedHashMap<>();
    Map<Long, Boolean> persons = new LinkedHashMap<>();
    shard.scan(
        InferenceTables.BINDINGS,
        (handle, row) -> {
          LongList bindings = sorted(new ByteReader(row).longs());
          if (bindings.longStream().map(Bindings::decisionOf).anyMatch(wanted::contains)) {
            long entity = Assignment.entityOf(lookup.assignment(handle));
            boolean isWithdrawn = entity == EntityIds.NONE;
            boolean person =
                !isWithdrawn
                    && persons.computeIfAbsent(
                        entity,
                        absent ->
                            LocateMentionsStage.isPerson(
                                shard.get(InferenceTables.MENTIONS, handle)));
            counts.merge(
                new Holding(
                    new ConstraintResolver.Node("", person, bindings),
                    entity,
                    isWithdrawn || lookup.isQuarantined(handle)),
                1L,
                Long::sum);
            reportIfNamed(handle, bindings, lookup, exchange);
          }
          return true;
        });
    counts.forEach(
        (holding, mentions) ->
            exchange.send(
                HoldingCount.CHANNEL,
                holding.isWithdrawn() ? DecisionStore.FIRST_KEY : holding.entity,
                new HoldingCount(holding, mentions)));
    persons.keySet().forEach(entity -> exchange.send(SIZE_REQUESTS, entity));
  }

  static LongList sorted(long[] bindings) {
    Arrays.sort(bindings);
    return LongList.of(bindings);
  }

  /** The decision store needs the id of a mention that is set apart, or that a pair names. */
  private static void reportIfNamed(
      long handle, LongList bindings, ShardLookup lookup, Exchange exchange) {
    if (bindings.longStream().anyMatch(Bindings::isSetApart)
        || ConstraintFactor.pairEnds(MentionConstraints.current(lookup.rows(), handle)).length
            > 0) {
      MentionRole.ask(lookup.idAt(handle), MentionRole.BYSTANDER, exchange);
    }
  }
}
