package coref.inference.rounds;

import coref.inference.rounds.Postings.Posting;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import coref.model.Hashes;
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
    Postings.receive(mail)
        .drain(
            (key, news) -> {
              byte[] stored = shard.get(keys, key);
              Block block = Block.of(stored, news);
              byte[] row = block.toRow();
              if (block.holders() == 0) {
                shard.delete(keys, key);
              } else if (!Arrays.equals(row, stored)) {
                shard.put(keys, key, row);
              }
              for (int i = 0; pairing && i < block.listed().size(); i++) {
                pairs[0] +=
                    block.listed().get(i).probes(block.holders()) ? pair(key, block, i, mail) : 0;
              }
            });
    tally.add(Counts.PAIRS, pairs[0]);
  }

  private int pair(long key, Block block, int prober, Mail mail) {
    List<Posting> listed = block.listed();
    int pairs = 0;
    if (block.holders() <= Block.CAP) {
      for (int other = 0; other < listed.size(); other++) {
        // Two probers are paired once, by the later.
        if (other < prober || !listed.get(other).probes(block.holders())) {
          pairs += pair(key, block, prober, other, mail);
        }
      }
      return pairs;
    }
    for (int other = 0; other < Math.min(LARGEST, listed.size()); other++) {
      if (block.holders() <= HOT || listed.get(other).rank() >= VERY_LARGE) {
        pairs += pair(key, block, prober, other, mail);
      }
    }
    long seed = context.seed(key ^ listed.get(prober).entity());
    for (int draw = 0; draw < OTHERS && block.holders() <= HOT; draw++) {
      pairs += pair(key, block, prober, Math.floorMod(Hashes.of(seed, draw), listed.size()), mail);
    }
    return pairs;
  }

  private static int pair(long key, Block block, int prober, int other, Mail mail) {
    Posting ours = block.listed().get(prober);
    Posting theirs = block.listed().get(other);
    if (prober == other || (theirs.probes(block.holders()) && ours.company() == theirs.company())) {
      return 0;
    }
    boolean oursTravels =
        other < prober || (ours.rank() == theirs.rank() && !theirs.probes(block.holders()));
    Pair pair = new Pair((oursTravels ? theirs : ours).entity(), key, block.holders());
    pair.send((oursTravels ? ours : theirs).entity(), mail);
    return 1;
  }
}
