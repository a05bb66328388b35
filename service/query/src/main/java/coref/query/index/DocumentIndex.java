package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingTables;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Leads from a filing to the handles of its mentions. Lists of the same kind lead from a mention's
 * id to the mentions that state a relation about it, and from a relation's id to those that state
 * it. None changes when mentions move.
 *
 * <p>A feed may give one {@code doc} to all its mentions, which no shard could take. So a list
 * stops growing at {@link #MAX_MENTIONS}, and is then marked as incomplete.
 */
public final class DocumentIndex {
  public static final int MAX_MENTIONS = 1 << 21;

  static final Channel<Posting> DELTAS =
      Channel.of("document_deltas", Posting::writeChange, Posting::readChange);

  /** The least that a shard may send for one filing, however many shards there are. */
  private static final int MIN_SHARE = 128;

  /** Many sources give a filing the id of its mention. */
  private static final long RELATIONS_SALT = 1;

  private static final long HOLDERS_SALT = 2;

  private final Exchange exchange;
  private final int share;
  private final Long2IntOpenHashMap added = new Long2IntOpenHashMap();

  /** The sender of one task. */
  DocumentIndex(Exchange exchange, Sharding sharding) {
    this.exchange = exchange;
    this.share = Math.max(MIN_SHARE, MAX_MENTIONS / sharding.shards());
  }

  public static long keyOf(String doc) {
    return Sharding.key(Hashes.of(doc));
  }

  /** It lies on the shard of the mention with this id, whether or not that is stored. */
  public static long keyOfRelationsTo(String id) {
    return Sharding.colocatedKey(ShardLookup.keyOf(id), Hashes.of(Hashes.of(id), RELATIONS_SALT));
  }

  public static long keyOfHoldersOf(String relation) {
    return Sharding.key(Hashes.of(Hashes.of(relation), HOLDERS_SALT));
  }

  /** Reports that a mention's body has changed. Either is null if it had none, or has none. */
  void send(long handle, Mention before, Mention after) {
    LongSet old = listsOf(before);
    LongSet now = listsOf(after);
    for (long list : old) {
      if (!now.contains(list)) {
        send(list, new Posting(handle, -1));
      }
    }
    for (long list : now) {
      int earlier = old.contains(list) ? Integer.MAX_VALUE : added.addTo(list, 1);
      if (earlier <= share) {
        // A change of 0 says that mentions are left out.
        send(list, new Posting(handle, earlier < share ? 1 : 0));
      }
    }
  }

  private static LongSet listsOf(Mention mention) {
    if (mention == null) {
      return LongSet.of();
    }
    LongSet filing = mention.hasFiling() ? LongSet.of(keyOf(mention.doc())) : LongSet.of();
    if (!RelationJson.isStatedBy(mention)) {
      return filing;
    }
    LongSet lists = new LongLinkedOpenHashSet(filing);
    for (Relation relation : RelationJson.of(mention)) {
      lists.add(keyOfRelationsTo(relation.other()));
      if (relation.id() != null) {
        lists.add(keyOfHoldersOf(relation.id()));
      }
    }
    return lists;
  }

  private void send(long list, Posting change) {
    exchange.send(DELTAS, list, change);
  }

  static void receive(Shard shard, Exchange exchange) {
    exchange.forEachKey(
        DELTAS,
        (key, changes) ->
            update(shard, new PostingList(shard, PostingTables.DOCUMENTS, key), changes));
  }

  private static void update(Shard shard, PostingList list, List<Posting> changes) {
    List<Posting> taken = new ArrayList<>(changes.size());
    long size = list.size();
    for (Posting change : changes) {
      boolean leaves = change.mentions() < 0;
      if (leaves
          ? list.mentionsOf(change.member()) > 0
          : change.mentions() > 0 && size < MAX_MENTIONS) {
        taken.add(change);
        size += change.mentions();
      } else if (!leaves) {
        list.mark();
      }
    }
    list.update(shard, taken);
  }
}
