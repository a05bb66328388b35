package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.rounds.MatchHolders.Holder;
import coref.inference.rows.Resolution.Slice;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteReader;
import coref.model.Hashes;
import coref.model.Model;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The map side of a self-join on one slice of the blocking keys. Every entity that holds such a key
 * sends the key's shard one of its parts that holds it, drawn anew in each pass.
 *
 * <p>The holders of a key that would overload that shard are divided by a min-hash of their values.
 * So the more alike two of them are, the likelier they meet, and each pass is another chance.
 */
record ScanKeys(Context context, Slice slice) implements Stage {
  /** The bits of a short key that do not decide its shard, so that all shards share each slice. */
  private static final long SLICED = (1L << 23) - 1;

  /** A larger sealed part sends no summary, which it would repeat for each of hundreds of keys. */
  private static final int MAX_SUMMARIZED = 32;

  /** The holders of one key may take this fraction of the receiving task's memory. */
  private static final int KEYS_IN_A_TASK = 32;

  /** For a holder in a list, besides its summary. */
  private static final int HOLDER_BYTES = 48;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    List<Holder> holders = new ArrayList<>();
    shard.scan(
        context.tables().entities(),
        (id, row) -> {
          IdleSearch.checkInterrupted();
          collect(context.entity(id, row, model), holders, mail);
          return true;
        });
    Long2IntOpenHashMap bytes = new Long2IntOpenHashMap();
    holders.forEach(holder -> bytes.addTo(holder.key(), holder.summary().length));
    long hot = context.settings().taskBytes() / KEYS_IN_A_TASK / shard.sharding().shards();
    for (Holder holder : holders) {
      boolean divided = bytes.get(holder.key()) > hot && holder.isSummarized();
      holder.send(divided ? byMinHash(holder, model) : holder.key(), mail);
    }
  }

  private void collect(StoredEntity entity, List<Holder> holders, Mail mail) {
    List<Part> parts = entity.parts();
    LongSet taken = new LongOpenHashSet(4);
    int first = Math.floorMod(context.seed(entity.id()), parts.size());
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get((first + i) % parts.size());
      byte[] summary = null;
      for (long key : part.keys()) {
        if (isInSlice(key) && taken.add(key)) {
          if (summary == null) {
            summary = part.size() > MAX_SUMMARIZED ? new byte[0] : Part.pack(part.summary());
            mail.budget().reserve(summary.length);
          }
          mail.budget().reserve(HOLDER_BYTES);
          holders.add(new Holder(key, entity.id(), entity.size(), summary));
        }
      }
    }
  }

  private boolean isInSlice(long key) {
    long place = key >>> Sharding.SHORT_KEY_ZEROS & SLICED;
    return slice.first(SLICED) <= place && place <= slice.last(SLICED);
  }

  private long byMinHash(Holder holder, Model model) {
    long seed = context.seed(holder.key());
    long least = Long.MAX_VALUE;
    for (int value : model.read(new ByteReader(holder.summary())).valueHashes()) {
      least = Math.min(least, Hashes.of(seed, value));
    }
    return Sharding.key(Hashes.of(seed, least));
  }
}
