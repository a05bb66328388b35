package coref.inference.stages.idle;

import coref.common.ThreadPools;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.Hashes;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.idle.ScoreBlocksStage.BlockMember;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The map side of a self-join on one slice of the blocking keys. Every entity that holds such a key
 * sends the key's shard one of its units that holds it, drawn anew in each pass.
 *
 * <p>A block that would overload that shard is divided by a MinHash of each member's values. So the
 * more alike two members are, the likelier they are compared, and each pass is another chance. If
 * that is not enough the block is divided at random.
 */
record ScanBlockingKeysStage(RoundContext context, Slice slice) implements Stage {
  /** The bits of a short key that do not decide its shard, so that all shards share each slice. */
  private static final long SLICE_MASK = (1L << 23) - 1;

  /**
   * A larger collapsed unit sends no summary, which it would repeat for each of hundreds of keys.
   */
  private static final int MAX_SUMMARIZED = 32;

  /** The holders of one key may take this fraction of the receiving task's memory. */
  private static final int KEYS_PER_TASK = 32;

  /** For a holder in a list, besides its summary. */
  private static final int MEMBER_BYTES = 48;

  @Override
  public Channels channels() {
    return new Channels().sends(BlockMember.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = context.model();
    List<BlockMember> holders = new ArrayList<>();
    shard.scan(
        context.tables().entities(),
        (id, row) -> {
          ThreadPools.checkInterrupted();
          collect(context.entity(id, row, model), holders, exchange);
          return true;
        });
    long hot = 1 + context.settings().taskBytes() / KEYS_PER_TASK / shard.sharding().shards();
    long[] addresses = holders.stream().mapToLong(BlockMember::key).toArray();
    Long2LongMap bytes = bytesByAddress(holders, addresses);
    for (int i = 0; i < addresses.length; i++) {
      if (bytes.get(addresses[i]) > hot && holders.get(i).isSummarized()) {
        addresses[i] = byMinHash(holders.get(i), model);
      }
    }
    bytes = bytesByAddress(holders, addresses);
    for (int i = 0; i < addresses.length; i++) {
      long pieces = Long.highestOneBit(1 + 2 * (bytes.get(addresses[i]) / hot));
      long piece = context.seed(holders.get(i).entity()) & (pieces - 1);
      long address = piece == 0 ? addresses[i] : Hashes.of(addresses[i], piece);
      exchange.send(BlockMember.CHANNEL, Sharding.key(address), holders.get(i));
    }
  }

  private static Long2LongMap bytesByAddress(List<BlockMember> holders, long[] addresses) {
    Long2LongOpenHashMap bytes = new Long2LongOpenHashMap(addresses.length);
    for (int i = 0; i < addresses.length; i++) {
      bytes.addTo(addresses[i], MEMBER_BYTES + holders.get(i).summary().length);
    }
    return bytes;
  }

  private void collect(StoredEntity entity, List<BlockMember> holders, Exchange exchange) {
    List<MoveUnit> units = entity.units();
    LongSet taken = new LongOpenHashSet(4);
    int first = Math.floorMod(context.seed(entity.id()), units.size());
    for (int i = 0; i < units.size(); i++) {
      MoveUnit unit = units.get((first + i) % units.size());
      byte[] summary = null;
      for (long key : keysOf(unit)) {
        if (isInSlice(key) && taken.add(key)) {
          if (summary == null) {
            summary = unit.size() > MAX_SUMMARIZED ? new byte[0] : MoveUnit.pack(unit.summary());
            exchange.budget().reserve(summary.length);
          }
          exchange.budget().reserve(MEMBER_BYTES);
          holders.add(new BlockMember(key, entity.id(), entity.size(), summary));
        }
      }
    }
  }

  private static long[] keysOf(MoveUnit unit) {
    long[] listed = unit.keys();
    long[] coarse = unit.size() > MAX_SUMMARIZED ? new long[0] : unit.summary().coarseKeys();
    long[] keys = Arrays.copyOf(listed, listed.length + coarse.length);
    for (int i = 0; i < coarse.length; i++) {
      keys[listed.length + i] = Sharding.shortKey(coarse[i]);
    }
    return keys;
  }

  private boolean isInSlice(long key) {
    long place = key >>> Sharding.SHORT_KEY_ZEROS & SLICE_MASK;
    return slice.first(SLICE_MASK) <= place && place <= slice.last(SLICE_MASK);
  }

  private long byMinHash(BlockMember member, Model model) {
    long seed = context.seed(member.key());
    long least = Long.MAX_VALUE;
    for (int value : model.read(new ByteReader(member.summary())).valueHashes()) {
      least = Math.min(least, Hashes.of(seed, value));
    }
    return Hashes.of(seed, least);
  }
}
