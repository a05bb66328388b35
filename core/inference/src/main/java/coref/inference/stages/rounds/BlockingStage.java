package coref.inference.stages.rounds;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.codec.Hashes;
import coref.inference.blocking.BlockingIndexRow;
import coref.inference.blocking.BlockingKeyUpdates.KeyUpdate;
import coref.inference.blocking.CandidatePairs;
import coref.inference.blocking.PairEvidence;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.updates.EntityUpdates;
import coref.model.factors.EntitySignature;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Blocking: updates the blocking index, and pairs each changed entity with others that share a key.
 * Each pair is sent to its smaller entity, since that is the one that would move.
 *
 * <p>A probe makes a bounded number of pairs however large the block is: with all of a small block,
 * with the largest and a few others of a crowded one, and in a hot one only with very large
 * entities, or else with the first if that has the same signature. So a very large entity can begin
 * to form from any number of equal ones.
 *
 * @param pairing whether a round may follow
 */
public record BlockingStage(RoundContext context, boolean pairing) implements Stage.MailDriven {
  private static final int HOT_BLOCK_SIZE = 512;
  private static final int OTHERS_TO_PAIR = 4;

  /** A key that more entities hold pairs none that surely differ. */
  private static final int MAX_HOLDERS_IF_MISMATCHED = 8;

  /** For each n, the array 0 to n - 1. */
  private static final int[][] FIRST_PLACES =
      IntStream.rangeClosed(0, BlockingIndexRow.MAX_LISTED)
          .mapToObj(count -> IntStream.range(0, count).toArray())
          .toArray(int[][]::new);

  @Override
  public Channels channels() {
    Channels channels = EntityUpdates.APPLYING.reads(KeyUpdate.CHANNEL);
    // Pairing makes the pending probes now, so they need not be kept for the next epoch.
    return pairing
        ? channels.discards(EntityUpdates.PENDING_PROBES).maySend(CandidatePairs.CHANNEL)
        : channels.reads(EntityUpdates.PENDING_PROBES);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    EntityUpdates.apply(context, shard, exchange);
    if (!pairing) {
      EntityUpdates.carryOver(shard, exchange);
    }
    Table keys = context.tables().keys();
    BlockingIndexRow block = new BlockingIndexRow();
    Pairing pairs = new Pairing(context, block, exchange);
    exchange.forEachKey(
        KeyUpdate.CHANNEL,
        (key, updates) -> {
          byte[] row = block.read(shard.get(keys, key)).apply(updates).changedRow();
          if (row != null && row.length == 0) {
            shard.delete(keys, key);
          } else if (row != null) {
            shard.put(keys, key, row);
          }
          if (pairing && block.listed() > 1) {
            pairs.probe(key);
          }
        });
    counters.add(CounterNames.PAIRS, pairs.made);
  }

  /** Makes the pairs of the block that was read last. */
  private static final class Pairing {
    private final RoundContext context;
    private final BlockingIndexRow block;
    private final Exchange exchange;

    /** The candidates of the next message. */
    private final long[] centers = new long[BlockingIndexRow.MAX_LISTED];

    private final byte[] evidence = new byte[centers.length];
    private int count;
    private long made;

    Pairing(RoundContext context, BlockingIndexRow block, Exchange exchange) {
      this.context = context;
      this.block = block;
      this.exchange = exchange;
    }

    void probe(long key) {
      for (int place = 0; place < block.listed(); place++) {
        if (block.probe(place) != null) {
          pair(key, place);
        }
      }
    }

    private void pair(long key, int prober) {
      KeyUpdate ours = block.probe(prober);
      for (int other : others(key, ours)) {
        KeyUpdate theirs = block.probe(other);
        if (other == prober
            || (theirs != null && ours.centerHash() == theirs.centerHash())
            || (other > prober && !ours.seeksSmaller())) {
          continue;
        }
        if (other < prober || (ours.rank() == block.rank(other) && theirs == null)) {
          add(prober, other);
        } else if (theirs == null || block.holders() > BlockingIndexRow.MAX_LISTED) {
          // In a small block, two entities that both probe are paired once, by the later one.
          int first = count;
          add(other, prober);
          send(key, other, first);
        }
      }
      send(key, prober, 0);
    }

    private void add(int satellite, int center) {
      if (block.holders() <= MAX_HOLDERS_IF_MISMATCHED
          || EntitySignature.mismatches(block.signature(satellite), block.signature(center)) == 0) {
        centers[count] = block.entity(center);
        evidence[count++] = PairEvidence.of(block, satellite, center, context.pairsStrictly());
      }
    }

    /** Sends the satellite the candidates from the first on, and forgets those. */
    private void send(long key, int satellite, int first) {
      if (count > first) {
        new CandidatePairs(
                key,
                block.holders(),
                Arrays.copyOfRange(centers, first, count),
                Arrays.copyOfRange(evidence, first, count))
            .send(block.entity(satellite), exchange);
        made += count - first;
        count = first;
      }
    }

    /** The places of the block's members that the probing entity is paired with. */
    private int[] others(long key, KeyUpdate prober) {
      if (block.holders() <= BlockingIndexRow.MAX_LISTED) {
        return FIRST_PLACES[block.listed()];
      }
      if (block.holders() > HOT_BLOCK_SIZE) {
        boolean isLikeFirst = block.signature(0) == prober.signature();
        return FIRST_PLACES[Math.max(block.veryLarge(), isLikeFirst ? 1 : 0)];
      }
      int largest = Math.min(BlockingIndexRow.LARGEST_TO_PAIR, block.listed());
      int[] others = Arrays.copyOf(FIRST_PLACES[largest], largest + OTHERS_TO_PAIR);
      long seed = context.seed(key ^ prober.entity());
      for (int draw = 0; draw < OTHERS_TO_PAIR; draw++) {
        others[largest + draw] = Math.floorMod(Hashes.of(seed, draw), block.listed());
      }
      return others;
    }
  }
}
