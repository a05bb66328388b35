package coref.inference.stages.attach;

import coref.dataflow.Exchange;
import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.superentities.NewMention;
import coref.inference.superentities.RandomPlacementStage;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the shard at which each new mention is first sampled, unless it joins an old entity:
 * normally that of its name's key.
 *
 * <p>Ids fall on shards at random, so each shard's mentions are a fair sample of the epoch's, and a
 * shard can detect a hot name by counting its own. A hot name is divided by a further key, and at
 * random if that key is hot too. It gets few and large pieces, and not one for each key: that key
 * may be unique to each mention, and no round pairs thousands of lone mentions. Shards may judge
 * differently, which is harmless: the rounds merge entities that were formed apart.
 */
final class HomeShards {
  /** A group is hot if it is larger than this and than a fiftieth of a shard's share. */
  static final int GROUP = 4096;

  private final List<NewMention> newMentions;
  private final long[] homes;
  private final boolean[] hot;

  HomeShards(List<NewMention> newMentions, RoundContext context, Sharding sharding) {
    this.newMentions = newMentions;
    this.homes = new long[newMentions.size()];
    this.hot = new boolean[newMentions.size()];
    if (context.settings().placement() == InferenceSettings.PlacementStrategy.RANDOM) {
      Arrays.setAll(
          homes,
          i -> RandomPlacementStage.randomOwner(newMentions.get(i).handle(), context, sharding));
    } else {
      chooseByName(sharding.shards());
    }
  }

  long of(int index) {
    return homes[index];
  }

  /** Whether its name and its further key are both hot, as those of a very large entity are. */
  boolean isHot(int index) {
    return hot[index];
  }

  void sendAll(Exchange exchange) {
    for (int i = 0; i < homes.length; i++) {
      newMentions.get(i).send(homes[i], exchange);
    }
  }

  private void chooseByName(int shards) {
    Arrays.setAll(homes, i -> newMentions.get(i).nameKey());
    long share = Math.max(GROUP, homes.length / 50);
    long limit = Math.max(4, share / shards);
    Long2IntOpenHashMap names = count(homes);
    long[] narrow = new long[homes.length];
    Arrays.setAll(narrow, i -> Hashes.of(homes[i], newMentions.get(i).secondaryKey()));
    Long2IntOpenHashMap narrowed = count(narrow);
    for (int i = 0; i < homes.length; i++) {
      NewMention mention = newMentions.get(i);
      long ofName = names.get(homes[i]);
      long ofBoth = narrowed.get(narrow[i]);
      hot[i] = ofBoth > limit;
      if (hot[i]) {
        long pieces = 2 * Long.highestOneBit(Math.max(1, ofBoth * shards / share));
        homes[i] = Hashes.of(narrow[i], mention.handle() % pieces);
      } else if (ofName > limit) {
        homes[i] = Hashes.of(homes[i], Math.floorMod(narrow[i], pieces(ofName * shards, share)));
      }
      homes[i] = Sharding.key(homes[i]);
    }
  }

  /**
   * Enough that none has more than a share. It is a power of eight, so that shards mostly agree
   * although their counts differ.
   */
  private static long pieces(long mentions, long share) {
    long pieces = 8;
    while (pieces * share < mentions) {
      pieces *= 8;
    }
    return pieces;
  }

  private static Long2IntOpenHashMap count(long[] keys) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap(keys.length);
    for (long key : keys) {
      counts.addTo(key, 1);
    }
    return counts;
  }
}
