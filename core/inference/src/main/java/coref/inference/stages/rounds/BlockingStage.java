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
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.updates.EntityUpdates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Blocking: updates the blocking index, and pairs each changed entity with others that share a key.
 * Each pair is sent to its smaller entity, since that is the one that would move.
 *
 * <p>A probe makes a bounded number of pairs however large the block is: with all of a small block,
 * with the largest and a few others of a crowded one, and in a hot one only with very large
 * entities.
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
    long[] pairs = {0};
    exchange.forEachKey(
        KeyUpdate.CHANNEL,
        (key, updates) -> {
          byte[] stored = shard.get(keys, key);
          BlockingIndexRow block = BlockingIndexRow.of(stored, updates);
          byte[] row = block.toRow();
          if (row.length == 0 && stored != null) {
            shard.delete(keys, key);
          } else if (row.length > 0 && !Arrays.equals(row, stored)) {
            shard.put(keys, key, row);
          }
          for (int i = 0; pairing && block.listed().size() > 1 && i < block.listed().size(); i++) {
            if (block.listed().get(i).probes(block.size())) {
              pairs[0] += pair(key, block, i, exchange);
            }
          }
        });
    counters.add(CounterNames.PAIRS, pairs[0]);
  }

  /** Returns how many pairs it made. */
  private int pair(long key, BlockingIndexRow block, int prober, Exchange exchange) {
    KeyUpdate ours = block.listed().get(prober);
    List<KeyUpdate> centers = new ArrayList<>(Math.min(prober + 1, BlockingIndexRow.MAX_LISTED));
    int satellites = 0;
    for (int other : others(key, block, ours)) {
      KeyUpdate theirs = block.listed().get(other);
      boolean probes = theirs.probes(block.size());
      if (other == prober
          || (probes && ours.centerHash() == theirs.centerHash())
          || (other > prober && !ours.seeksSmaller())) {
        continue;
      }
      if (other < prober || (ours.rank() == theirs.rank() && !probes)) {
        centers.add(theirs);
      } else if (!probes || block.size() > BlockingIndexRow.MAX_LISTED) {
        // In a small block, two entities that both probe are paired once, by the later one.
        satellites += send(key, block.size(), theirs, List.of(ours), exchange);
      }
    }
    return satellites + send(key, block.size(), ours, centers, exchange);
  }

  /** Sends the satellite its candidate centers. Returns their number. */
  private int send(
      long key, long holders, KeyUpdate satellite, List<KeyUpdate> centers, Exchange exchange) {
    long[] candidates = new long[centers.size()];
    byte[] mismatches = new byte[centers.size()];
    boolean strict = context.pairsStrictly();
    int count = 0;
    for (KeyUpdate center : centers) {
      if (holders <= MAX_HOLDERS_IF_MISMATCHED || !satellite.surelyDiffers(center)) {
        candidates[count] = center.entity();
        mismatches[count++] = (byte) satellite.mismatches(center, strict);
      }
    }
    if (count > 0) {
      new CandidatePairs(
              key, holders, Arrays.copyOf(candidates, count), Arrays.copyOf(mismatches, count))
          .send(satellite.entity(), exchange);
    }
    return count;
  }

  /** The indexes of the block's members that the probing entity is paired with. */
  private int[] others(long key, BlockingIndexRow block, KeyUpdate prober) {
    List<KeyUpdate> listed = block.listed();
    if (block.size() <= BlockingIndexRow.MAX_LISTED) {
      return FIRST_PLACES[listed.size()];
    }
    if (block.size() > HOT_BLOCK_SIZE) {
      return FIRST_PLACES[block.veryLarge()];
    }
    int largest = Math.min(BlockingIndexRow.LARGEST_TO_PAIR, listed.size());
    int[] others = Arrays.copyOf(FIRST_PLACES[largest], largest + OTHERS_TO_PAIR);
    long seed = context.seed(key ^ prober.entity());
    for (int draw = 0; draw < OTHERS_TO_PAIR; draw++) {
      others[largest + draw] = Math.floorMod(Hashes.of(seed, draw), listed.size());
    }
    return others;
  }
}
