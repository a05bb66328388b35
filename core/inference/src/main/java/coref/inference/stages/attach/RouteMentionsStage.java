package coref.inference.stages.attach;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.blocking.Candidate;
import coref.inference.blocking.CandidatePairs;
import coref.inference.schema.InferenceTables;
import coref.inference.superentities.NewMention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Gives each new mention to exactly one owner: the old entity that stands out by the votes of its
 * keys and by its signature, or else the home of its name. Nothing is scored for that, since the
 * owner has to compute the exact gain anyway. See journal/straight-to-the-owner.md.
 */
public record RouteMentionsStage() implements Stage {
  /** More than the vote of any one key. */
  private static final double MIN_VOTES = 0.75;

  /** With less than so many times the votes of the next, the first round has to choose. */
  private static final double MIN_LEAD = 1.3;

  /** A rival with so many votes is looked at again, even if the owner has all of their keys. */
  private static final double STRONG_RIVAL_VOTES = 1.1;

  private static final int KEYS_PER_RIVAL = 2;

  private static final Comparator<Candidate> MOST_PROMISING_FIRST =
      Comparator.comparingDouble(Candidate::promise).reversed();

  @Override
  public Channels channels() {
    return new Channels()
        .reads(LookUpKeysStage.ANSWERS)
        .sends(Attachment.CHANNEL, NewMention.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LongSet attached = new LongOpenHashSet();
    exchange.forEachKey(
        LookUpKeysStage.ANSWERS,
        (ticket, answers) -> {
          List<Candidate> best = Candidate.best(answers);
          best.sort(MOST_PROMISING_FIRST);
          if (hasClearWinner(best)) {
            PendingMention mention =
                PendingMention.of(shard.get(InferenceTables.PENDING_MENTIONS, ticket));
            exchange.send(
                Attachment.CHANNEL, best.get(0).entity(), attachment(mention, best, answers));
            attached.add(ticket);
          }
        });
    shard.scan(
        InferenceTables.PENDING_MENTIONS,
        (ticket, row) -> {
          if (!attached.contains(ticket)) {
            PendingMention waiting = PendingMention.of(row);
            new NewMention(waiting.handle(), waiting.summary()).send(waiting.home(), exchange);
          }
          return true;
        });
    shard.clear(InferenceTables.PENDING_MENTIONS);
  }

  private static boolean hasClearWinner(List<Candidate> best) {
    return !best.isEmpty()
        && best.get(0).promise() >= MIN_VOTES
        && (best.size() == 1 || best.get(0).promise() >= MIN_LEAD * best.get(1).promise());
  }

  private static Attachment attachment(
      PendingMention mention, List<Candidate> best, List<CandidatePairs> answers) {
    Candidate owner = best.get(0);
    long[] keys = mention.keys();
    BitSet listed = new BitSet(keys.length);
    for (CandidatePairs answer : answers) {
      listed.set((int) answer.key(), answer.indexOf(owner.entity()) >= 0);
    }
    long[] newKeys = new long[keys.length - listed.cardinality()];
    for (int i = 0, place = -1; i < newKeys.length; i++) {
      place = listed.nextClearBit(place + 1);
      newKeys[i] = keys[place];
    }
    LongList rivalKeys = new LongArrayList(0);
    for (Candidate rival : best.subList(1, best.size())) {
      addKeysOf(rival, keys, listed, rivalKeys);
    }
    return new Attachment(
        mention.handle(),
        mention.summary(),
        (float) owner.weight(),
        newKeys,
        rivalKeys.toLongArray());
  }

  /**
   * Under a key that lists them both, the owner and the rival have been paired before. So it is the
   * other keys that make the rival worth another look.
   */
  private static void addKeysOf(Candidate rival, long[] keys, BitSet listed, LongList rivalKeys) {
    int fresh = 0;
    long[] places = rival.keys();
    for (int i = 0; i < places.length; i++) {
      int place = (int) places[i];
      boolean wanted =
          (!listed.get(place) && fresh++ < KEYS_PER_RIVAL)
              || (i < KEYS_PER_RIVAL && rival.weight() >= STRONG_RIVAL_VOTES);
      if (wanted && !rivalKeys.contains(keys[place])) {
        rivalKeys.add(keys[place]);
      }
    }
  }
}
