package coref.inference.stages.idle;

import coref.common.ThreadPools;
import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.blocking.CandidatePairs;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.model.Model;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The reduce side of the self-join that {@link ScanBlockingKeysStage} begins. It sees all holders
 * of a key, where the blocking index lists only a few, and scores their units against each other.
 * Only the pairs that may gain become candidates.
 */
record ScoreBlocksStage(RoundContext context) implements Stage {
  /** The rest of two entities may make up for what their two units lose. */
  private static final long LOSS_TOLERANCE = 6L * FixedPoint.NAT;

  /** For one holder of one key. */
  private static final int MAX_CANDIDATES = 2;

  /** The smaller entity of a pair is the one that would be sent to the other. */
  private static final Comparator<BlockMember> LARGEST_FIRST =
      Comparator.comparingLong(BlockMember::size).reversed().thenComparingLong(BlockMember::entity);

  /**
   * An entity that holds a key.
   *
   * @param size of the whole entity
   * @param summary of a unit that holds the key; no bytes if that is large
   */
  record BlockMember(long key, long entity, long size, byte[] summary) {
    static final Channel<BlockMember> CHANNEL =
        Channel.of(
            "block_members",
            (it, out) -> out.key(it.key).key(it.entity).varint(it.size).bytes(it.summary),
            in -> new BlockMember(in.key(), in.key(), in.varint(), in.bytes()));

    boolean isSummarized() {
      return summary.length > 0;
    }
  }

  private record ScoredCandidate(long entity, long gain) {}

  @Override
  public Channels channels() {
    return new Channels().reads(BlockMember.CHANNEL).sends(CandidatePairs.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = context.model();
    exchange.forEachKey(
        BlockMember.CHANNEL,
        (address, holders) -> {
          if (holders.size() > 1) {
            holders.sort(LARGEST_FIRST);
            pairWithUnsummarized(holders, exchange, counters);
            holders.removeIf(member -> !member.isSummarized());
            scoreBlock(holders, context.seed(address), model, exchange, counters);
          }
        });
  }

  /**
   * These members sent no summaries, so each smaller member is paired with one of them, to be
   * scored at its home shard.
   */
  private void pairWithUnsummarized(
      List<BlockMember> holders, Exchange exchange, Counters counters) {
    LongArrayList large = new LongArrayList(0);
    for (BlockMember member : holders) {
      if (!large.isEmpty()) {
        int drawn = Math.floorMod(context.seed(member.key ^ member.entity), large.size());
        // With the block's true size, this pair ranks below the candidates that have been scored.
        new CandidatePairs(member.key, holders.size(), new long[] {large.getLong(drawn)})
            .send(member.entity, exchange);
        counters.add(CounterNames.PAIRS, 1);
      }
      if (!member.isSummarized()) {
        large.add(member.entity);
      }
    }
  }

  private static void scoreBlock(
      List<BlockMember> holders, long seed, Model model, Exchange exchange, Counters counters) {
    List<Summary> units =
        holders.stream().map(member -> model.read(new ByteReader(member.summary))).toList();
    BlockValueIndex index = new BlockValueIndex(units, seed);
    for (int i = 1; i < holders.size(); i++) {
      ThreadPools.checkInterrupted();
      BlockMember member = holders.get(i);
      List<ScoredCandidate> scored = new ArrayList<>(0);
      IntList similar = index.mostSimilarBefore(i);
      for (int j = 0; j < similar.size(); j++) {
        Summary other = units.get(similar.getInt(j));
        BlockMember center = holders.get(similar.getInt(j));
        boolean whole = center.size == other.size() && member.size == units.get(i).size();
        long floor = whole ? 1 : -LOSS_TOLERANCE;
        long gain = other.gainAbove(units.get(i), floor);
        if (gain >= floor) {
          scored.add(new ScoredCandidate(center.entity, gain));
        }
      }
      if (!scored.isEmpty()) {
        scored.sort(Comparator.comparingLong(ScoredCandidate::gain).reversed());
        long[] centers =
            scored.stream().limit(MAX_CANDIDATES).mapToLong(ScoredCandidate::entity).toArray();
        // A pair that has been scored ranks as if nobody else held its key.
        new CandidatePairs(member.key, 1, centers).send(member.entity, exchange);
        counters.add(CounterNames.PAIRS, centers.length);
      }
    }
  }
}
