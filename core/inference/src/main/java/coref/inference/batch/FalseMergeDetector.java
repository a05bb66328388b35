package coref.inference.batch;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.ModelStore;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.model.Model;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Finds the {@link SuspectedFalseMerge}s among the largest entities, from a few mentions of each.
 * An entity, its pages and its mentions are on different shards, so this takes a stage for each
 * step.
 */
final class FalseMergeDetector {
  /** How many of the largest entities are examined, over all shards. */
  private static final int MAX_EXAMINED = 8192;

  private static final int SAMPLE_SIZE = 12;
  private static final int MIN_SIZE = 4;
  private static final int NAMES_SHOWN = 5;

  /** Two mentions contradict each other if, alone, they would lose this much by being together. */
  private static final long CONTRADICTION_LOSS = 5L * FixedPoint.NAT;

  /** Tells a mention the entity for which it was drawn. */
  private static final Channel<Long> SAMPLED_HANDLES = Channel.ofLong("sampled_handles");

  private static final Channel<byte[]> SAMPLED_BODIES = Channel.ofBytes("sampled_bodies");

  /** Tells a page the place of a mention that was drawn. */
  private record SampledPlace(long entity, int place) {
    static final Channel<SampledPlace> CHANNEL =
        Channel.of(
            "sampled_places",
            (it, out) -> out.fixed64(it.entity).varint(it.place),
            in -> new SampledPlace(in.fixed64(), in.count()));
  }

  private FalseMergeDetector() {}

  /** The most suspect entities, the worst first. */
  static List<SuspectedFalseMerge> run(
      Workers workers, ModelStore models, ResolutionState resolution, int limit) {
    int generation = resolution.generation();
    workers.run(new SampleMembersStage(generation));
    workers.run(new ReadPagesStage(generation));
    workers.run(new FetchMentionsStage());
    Counters found =
        workers.run(
            new CompareMentionsStage(generation, models, resolution.model().address(), limit));
    return worst(found.reports(SuspectedFalseMerge.REPORT), limit);
  }

  private static List<SuspectedFalseMerge> worst(List<SuspectedFalseMerge> suspects, int limit) {
    return suspects.stream().sorted(SuspectedFalseMerge.WORST_FIRST).limit(limit).toList();
  }

  /** At an entity's home: draws members of the shard's largest entities. */
  private record SampleMembersStage(int generation) implements Stage {
    private record LargeEntity(long id, EntityMembers members) {}

    @Override
    public Channels channels() {
      return new Channels().sends(SAMPLED_HANDLES, SampledPlace.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      int wanted = Math.max(SAMPLE_SIZE, MAX_EXAMINED / shard.sharding().shards());
      PriorityQueue<LargeEntity> largest =
          new PriorityQueue<>(Comparator.comparingLong(entity -> entity.members.size()));
      shard.scan(
          InferenceTables.of(generation).entities(),
          (id, row) -> {
            EntityMembers members = EntityMembers.readFrom(new ByteReader(row));
            if (members.size() >= MIN_SIZE) {
              largest.add(new LargeEntity(id, members));
            }
            if (largest.size() > wanted) {
              largest.remove();
            }
            return true;
          });
      for (LargeEntity entity : largest) {
        long size = entity.members.size();
        new SplittableRandom(entity.id)
            .longs(0, size)
            .distinct()
            .limit(Math.min(SAMPLE_SIZE, size))
            .forEach(place -> request(entity, place, exchange));
      }
    }

    private static void request(LargeEntity entity, long place, Exchange exchange) {
      long[] handles = entity.members.handles();
      if (place < handles.length) {
        exchange.send(SAMPLED_HANDLES, handles[(int) place], entity.id);
        return;
      }
      place -= handles.length;
      for (EntityMembers.MemberPage page : entity.members.pages()) {
        if (place < page.size()) {
          exchange.send(SampledPlace.CHANNEL, page.id(), new SampledPlace(entity.id, (int) place));
          return;
        }
        place -= page.size();
      }
    }
  }

  /** At a page's shard: turns positions on the page into handles. */
  private record ReadPagesStage(int generation) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(SAMPLED_HANDLES, SampledPlace.CHANNEL).sends(SAMPLED_HANDLES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      exchange.forEach(
          SAMPLED_HANDLES, (handle, entity) -> exchange.send(SAMPLED_HANDLES, handle, entity));
      exchange.forEach(
          SampledPlace.CHANNEL,
          (page, drawn) ->
              exchange.send(SAMPLED_HANDLES, lookup.page(page)[drawn.place], drawn.entity));
    }
  }

  /** At a mention's shard: sends its body to its entity's home. */
  private record FetchMentionsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(SAMPLED_HANDLES).sends(SAMPLED_BODIES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          SAMPLED_HANDLES,
          (handle, entity) ->
              exchange.send(SAMPLED_BODIES, entity, shard.get(InferenceTables.MENTIONS, handle)));
    }
  }

  /** At an entity's home: compares the drawn mentions, and reports the shard's worst entities. */
  private record CompareMentionsStage(
      int generation, ModelStore models, String modelAddress, int limit) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(SAMPLED_BODIES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      Model model = models.load(modelAddress);
      List<SuspectedFalseMerge> suspects = new ArrayList<>();
      exchange.forEachKey(
          SAMPLED_BODIES,
          (entity, bodies) -> {
            List<Mention> mentions = bodies.stream().map(ShardLookup::mentionOf).toList();
            double discord = contradictionRate(mentions.stream().map(model::summarize).toList());
            if (discord > 0) {
              List<String> names =
                  mentions.stream()
                      .map(Mention::name)
                      .distinct()
                      .sorted()
                      .limit(NAMES_SHOWN)
                      .toList();
              suspects.add(
                  new SuspectedFalseMerge(entity, lookup.members(entity).size(), discord, names));
            }
          });
      worst(suspects, limit)
          .forEach(suspect -> counters.report(SuspectedFalseMerge.REPORT, suspect));
    }

    private static double contradictionRate(List<Summary> mentions) {
      int pairs = 0;
      int contradictions = 0;
      for (int i = 0; i < mentions.size(); i++) {
        for (int j = 0; j < i; j++) {
          pairs++;
          contradictions += mentions.get(i).gain(mentions.get(j)) < -CONTRADICTION_LOSS ? 1 : 0;
        }
      }
      return (double) contradictions / pairs;
    }
  }
}
