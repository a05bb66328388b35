package coref.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.RowReader;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.schema.IndexTables;
import coref.inference.schema.MessageChannels;
import coref.model.codec.ByteReader;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Set;

/**
 * Every name that a mention has had, under each of its {@link NameIndexKey}s, for finding similar
 * names. A row is the name's other words.
 *
 * <p>It is append-only, with blind writes: writing a known name again costs less than looking for
 * it, and compaction drops the repeats. A name that no mention has any more leads to an empty
 * {@link NamePostingList}.
 */
public final class FuzzyNameIndex {

  /** The most rows that one scan reads. Past it, variants of a very common name go unseen. */
  private static final int MAX_SCANNED = 2048;

  private FuzzyNameIndex() {}

  static void send(SearchName name, Mention.Type type, Sharding sharding, Exchange exchange) {
    for (NameIndexKey indexKey : NameIndexKey.keysToIndex(name, sharding)) {
      byte[] rest = indexKey.rest(name).getBytes(UTF_8);
      for (int place : indexKey.prefixes(name)) {
        exchange
            .send(MessageChannels.INDEXED_NAMES, indexKey.key(place, name.key(type)))
            .bytes(rest);
      }
    }
  }

  static void receive(Shard shard, Exchange exchange) {
    exchange.forEachKey(
        MessageChannels.INDEXED_NAMES,
        ByteReader::bytes,
        (key, rests) -> shard.put(IndexTables.FUZZY_NAMES, key, rests.get(0)));
  }

  /** The names under the anchor that are like this one: the keys of their lists, with scores. */
  public static Long2IntMap findSimilar(
      RowReader rows, NameIndexKey indexKey, SearchName name, Set<Mention.Type> types) {
    SimilarNameFinder finder =
        new SimilarNameFinder(rows, indexKey, name, types, new Long2IntOpenHashMap());
    indexKey.rangesLike(name).forEach(finder::scan);
    // A typo may be anywhere in a word, so try the whole anchor. Most are short enough for that.
    List<String> partners = indexKey.otherWords(name);
    if (!partners.isEmpty() && !finder.scan(NameIndexKey.PrefixRange.everywhere(partners))) {
      partners.forEach(partner -> NameIndexKey.rangesOfTypos(partner).forEach(finder::scan));
    }
    return finder.scores;
  }

  private record SimilarNameFinder(
      RowReader rows,
      NameIndexKey indexKey,
      SearchName name,
      Set<Mention.Type> types,
      Long2IntMap scores) {
    /** Returns whether it read the whole range. */
    boolean scan(NameIndexKey.PrefixRange range) {
      int[] seen = {0};
      rows.scan(
          IndexTables.FUZZY_NAMES,
          indexKey.key(range.first(), 0),
          indexKey.key(range.last(), -1),
          (key, row) -> {
            if (types.contains(TypeBit.in(key))) {
              score(key, new String(row, UTF_8), range);
            }
            return ++seen[0] < MAX_SCANNED;
          });
      return seen[0] < MAX_SCANNED;
    }

    private void score(long key, String rest, NameIndexKey.PrefixRange range) {
      if (range.accepts(rest)) {
        SearchName other = indexKey.name(rest);
        int score = name.score(other);
        Mention.Type type = TypeBit.in(key);
        if (score != SearchName.NO_MATCH && NameIndexKey.isKeyOf(key, other.key(type))) {
          scores.put(NamePostingList.keyOf(other, type), score);
        }
      }
    }
  }
}
