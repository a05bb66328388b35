package coref.inference.rounds;

import coref.inference.rounds.Postings.Posting;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import coref.model.Hashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Brings the key index up to date, and pairs each changed entity with others that share a key. The
 * smaller entity of a pair is told, since it is the one that would travel.
 *
 * <p>A probe makes a bounded number of pairs however many hold its key: with all of a small block,
 * with the largest and a few others of a crowded one, and in a hot one only with very large
 * entities.
 *
 * @param pairing whether a round may follow
 */
record Probe(Context context, boolean pairing) implements Stage {
  private static final int HOT = 512;
  private static final int LARGEST = 2;
  private static final int OTHERS = 4;
  private static final int VERY_LARGE = Postings.rank(64);

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    Table keys = context.tables().keys();
    long[] pairs = {0};
    mail.byKey(
        Channels.POSTINGS,
        Posting::read,
        (key, news) -> {
          byte[] stored = shard.get(keys, key);
          Block block = Block.of(stored, news);
          byte[] row = block.toRow();
          if (row.length == 0 && stored != null) {
            shard.delete(keys, key);
          } else if (row.length > 0 && !Arrays.equals(row, stored)) {
            shard.put(keys, key, row);
          }
          for (int i = 0; pairing && block.listed().size() > 1 && i < block.listed().size(); i++) {
            if (block.listed().get(i).probes(block.holders())) {
              pairs[0] += pair(key, block, i, mail);
            }
          }
        });
    tally.add(Counts.PAIRS, pairs[0]);
  }

  /** Returns how many pairs it made. */
  private int pair(long key, Block block, int prober, Mail mail) {
    Posting ours = block.listed().get(prober);
    LongArrayList hosts = new LongArrayList();
    int visitors = 0;
    for (int other : others(key, block, prober)) {
      Posting theirs = block.listed().get(other);
      boolean probes = theirs.probes(block.holders());
      if (other == prober || (probes && ours.company() == theirs.company())) {
        continue;
      }
      if (other < prober || (ours.rank() == theirs.rank() && !probes)) {
        hosts.add(theirs.entity());
      } else if (!probes || block.holders() > Block.CAP) {
        // In a small block two probers are paired once, by the later.
        new Pair(key, block.holders(), new long[] {ours.entity()}).send(theirs.entity(), mail);
        visitors++;
      }
    }
    if (!hosts.isEmpty()) {
      new Pair(key, block.holders(), hosts.toLongArray()).send(ours.entity(), mail);
    }
    return hosts.size() + visitors;
  }

  /** The places in the block that the prober looks at. */
  private IntList others(long key, Block block, int prober) {
    List<Posting> listed = block.listed();
    IntList others = new IntArrayList();
    boolean small = block.holders() <= Block.CAP;
    for (int other = 0; other < listed.size() && (small || other < LARGEST); other++) {
      if (block.holders() <= HOT || listed.get(other).rank() >= VERY_LARGE) {
        others.add(other);
      }
    }
    if (!small && block.holders() <= HOT) {
      long seed = context.seed(key ^ listed.get(prober).entity());
      for (int draw = 0; draw < OTHERS; draw++) {
        others.add(Math.floorMod(Hashes.of(seed, draw), listed.size()));
      }
    }
    return others;
  }
}
