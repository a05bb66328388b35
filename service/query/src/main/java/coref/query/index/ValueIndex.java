package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.query.names.TypeBit;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingTables;
import coref.query.postings.SizeIndex;
import coref.query.terms.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * Leads from an identifier, a phone number, an e-mail address or an address to the entities that
 * have it. A value has a list for each type. In a large cluster it has several, so that the holders
 * of a very common value do not all burden one shard.
 */
public final class ValueIndex {
  static final Channel<Posting> DELTAS =
      Channel.of("value_deltas", Posting::writeChange, Posting::readChange);

  private ValueIndex() {}

  /** The keys of a value's lists. No entity is on two of them. */
  public static List<Long> listsOf(long term, Set<Mention.Type> types, Sharding sharding) {
    List<Long> lists = new ArrayList<>();
    for (int part = 0; part < sharding.keyParts(); part++) {
      for (Mention.Type type : types) {
        lists.add(keyOf(term, type, part));
      }
    }
    return lists;
  }

  private static long keyOf(long term, Mention.Type type, long part) {
    return (Sharding.key(Hashes.of(term, part)) & ~1L) | TypeBit.of(type);
  }

  /** Gives what the delta changes on each list, with the list's key. */
  static void forEachChange(
      long entity, ProfileDelta delta, Sharding sharding, ObjLongConsumer<Posting> changes) {
    for (int i = 0; i < delta.terms().length; i++) {
      if (Terms.isSearchable(delta.terms()[i]) && delta.count(i) != 0) {
        long part = ListPlace.positionOf(entity) % sharding.keyParts();
        long list =
            keyOf(AttributeTerms.listedUnder(delta.terms()[i]), delta.spelling().type(), part);
        changes.accept(new Posting(entity, delta.count(i)), list);
      }
    }
  }

  static void receive(Shard shard, Exchange exchange, Counters counters) {
    exchange.forEachKey(
        DELTAS,
        (key, changes) ->
            SizeIndex.update(
                new PostingList(shard, PostingTables.VALUES, key),
                changes,
                shard,
                exchange,
                counters));
  }
}
