package coref.inference.stages.bindings;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.stages.bindings.ResampleFreedStage.Freed;
import coref.inference.stages.bindings.ResampleFreedStage.Returning;
import coref.model.factors.Bindings;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Brings the two sides of each revoked "different" to one worker, for {@link ResampleFreedStage}.
 * The mentions that were set apart may have joined a third entity, and then no blocking key picks
 * out just them. See journal/decisions-on-entities.md.
 */
final class FreedHolders {
  private FreedHolders() {}

  /** An entity in which so many mentions have lost the end, with the length of its row. */
  private record Holder(long entity, long end, long mentions, long bytes, boolean movable) {
    static final Report<Holder> REPORT =
        Report.of("freed_holder_sizes", Holder::writeTo, Holder::read);

    private void writeTo(ByteWriter out) {
      out.fixed64(entity).fixed64(end).varint(mentions).varint(bytes).varint(movable ? 1 : 0);
    }

    private static Holder read(ByteReader in) {
      return new Holder(in.fixed64(), in.fixed64(), in.varint(), in.varint(), in.varint() == 1);
    }
  }

  /** The entities that hold most of the mentions which an end set apart, and most of the rest. */
  record Pair(long end, long holder, long rest) implements Serializable {}

  /** Runs after {@link RebindEntitiesStage}, and passes its messages on. */
  static void bringTogether(Workers workers, RoundContext context) {
    List<Holder> holders =
        workers.run(new ListFreedStage(context)).reports(Holder.REPORT).stream()
            .sorted(Comparator.comparingLong(Holder::mentions).thenComparingLong(Holder::entity))
            .toList();
    workers.run(new SendFreedStage(context, pairs(holders, context.settings().entityBytes())));
  }

  /** An entity is in at most one pair, and in none if a revoked "same" is about to divide it. */
  private static List<Pair> pairs(List<Holder> fewestMentionsFirst, long maxBytes) {
    Map<Long, Holder> byEnd = new TreeMap<>();
    Set<Long> taken = new HashSet<>();
    for (Holder holder : fewestMentionsFirst) {
      byEnd.put(holder.end, holder);
      if (Bindings.isOfSame(holder.end)) {
        taken.add(holder.entity);
      }
    }
    List<Pair> pairs = new ArrayList<>();
    for (Holder apart : byEnd.values()) {
      Holder rest = byEnd.get(Bindings.otherSide(apart.end));
      if (!Bindings.isSetApart(apart.end) || rest == null || rest.entity == apart.entity) {
        continue;
      }
      boolean fits = apart.movable && apart.bytes + rest.bytes <= maxBytes;
      if (fits && !taken.contains(apart.entity) && taken.add(rest.entity)) {
        taken.add(apart.entity);
        pairs.add(new Pair(apart.end, apart.entity, rest.entity));
      }
    }
    return List.copyOf(pairs);
  }

  /** Reports the {@link Holder}s. */
  record ListFreedStage(RoundContext context) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(Freed.CHANNEL).sends(Freed.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          Freed.CHANNEL,
          (id, freed) -> {
            Map<Long, Long> byEnd = new TreeMap<>();
            for (Freed some : freed) {
              some.send(id, exchange);
              byEnd.merge(some.end(), some.mentions(), Long::sum);
            }
            StoredEntity entity = context.load(id, shard, context.model());
            long limit = context.settings().movableBytes();
            boolean movable = entity.bytes() <= limit && entity.indexedBytes() <= limit;
            byEnd.forEach(
                (end, mentions) ->
                    counters.report(
                        Holder.REPORT, new Holder(id, end, mentions, entity.bytes(), movable)));
          });
    }
  }

  /** Sends the holder of each pair to the rest. Other entities get their messages again. */
  record SendFreedStage(RoundContext context, List<Pair> pairs) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(Freed.CHANNEL).sends(Freed.CHANNEL, Returning.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Map<Long, Pair> byEntity = new HashMap<>();
      for (Pair pair : pairs) {
        byEntity.put(pair.holder, pair);
        byEntity.put(pair.rest, pair);
      }
      exchange.forEachKey(
          Freed.CHANNEL,
          (id, freed) -> {
            Pair pair = byEntity.get(id);
            if (pair == null) {
              freed.forEach(some -> some.send(id, exchange));
            } else if (id == pair.holder) {
              byte[] row = shard.get(context.tables().entities(), id);
              long[] units =
                  freed.stream()
                      .filter(it -> it.end() == pair.end)
                      .mapToLong(Freed::unit)
                      .toArray();
              exchange.send(Returning.CHANNEL, pair.rest, new Returning(id, row, units));
            }
          });
    }
  }
}
