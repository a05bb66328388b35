package coref.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.inference.schema.IndexTables;
import coref.model.features.NameWords;
import coref.model.mentions.Mention;
import coref.query.names.LetterPairs;
import coref.query.names.SearchName;
import coref.query.names.TypeBit;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Every name that a mention has, under each of its {@link NameIndexKey}s, for finding similar
 * names. A row has a line for each name under its key: the name's other words, and after a tab how
 * many orders of its words lead here, if more than one. A name goes with its last mention.
 */
public final class FuzzyNameIndex {

  /** The most rows that one scan reads. Past it, variants of a very common name go unseen. */
  private static final int MAX_SCANNED = 2048;

  /** The same for names with the right consonants and other vowels, which are dearer to score. */
  private static final int MAX_SCANNED_BY_SOUND = 256;

  /** The same when a list is screened, which asks for thousands of names at once. */
  private static final int MAX_SCREENED = 256;

  private FuzzyNameIndex() {}

  /** A name's other words, and a number of orders of its words. */
  record Entry(String rest, long orders) {
    static final Channel<Entry> CHANNEL =
        Channel.of(
            "indexed_names",
            (it, out) -> out.string(it.rest).signed(it.orders),
            in -> new Entry(in.string(), in.signed()));
  }

  /**
   * Adds to the count of a name whose words are in this order. It is listed while that is positive.
   */
  static void send(
      SearchName name, Mention.Type type, int change, Sharding sharding, Exchange exchange) {
    for (NameIndexKey indexKey : NameIndexKey.keysToIndex(name, sharding)) {
      Entry entry = new Entry(indexKey.rest(name), change);
      for (int place : indexKey.prefixes(name, type)) {
        exchange.send(Entry.CHANNEL, indexKey.partOf(place).key(place, name.key(type)), entry);
      }
    }
  }

  static void receive(Shard shard, Exchange exchange) {
    exchange.forEachKey(
        Entry.CHANNEL,
        (key, changes) -> {
          Map<String, Long> counts = new TreeMap<>();
          byte[] row = shard.get(IndexTables.FUZZY_NAMES, key);
          Stream.concat(row == null ? Stream.empty() : decode(row).stream(), changes.stream())
              .forEach(entry -> counts.merge(entry.rest, entry.orders, Long::sum));
          counts.values().removeIf(orders -> orders <= 0);
          if (counts.isEmpty()) {
            shard.delete(IndexTables.FUZZY_NAMES, key);
          } else {
            shard.put(IndexTables.FUZZY_NAMES, key, encode(counts));
          }
        });
  }

  private static byte[] encode(Map<String, Long> counts) {
    StringJoiner lines = new StringJoiner("\n");
    counts.forEach((rest, orders) -> lines.add(orders == 1 ? rest : rest + '\t' + orders));
    return lines.toString().getBytes(UTF_8);
  }

  private static List<Entry> decode(byte[] row) {
    List<Entry> entries = new ArrayList<>(1);
    for (String line : new String(row, UTF_8).split("\n", -1)) {
      int tab = line.indexOf('\t');
      entries.add(
          tab < 0
              ? new Entry(line, 1)
              : new Entry(line.substring(0, tab), Long.parseLong(line.substring(tab + 1))));
    }
    return entries;
  }

  /** The names under the anchor that are like this one: the keys of their lists, with scores. */
  public static Long2IntMap findSimilar(
      RowReader rows, NameIndexKey indexKey, SearchName name, Set<Mention.Type> types) {
    SimilarNameFinder finder =
        new SimilarNameFinder(rows, indexKey, name, types, new Long2IntOpenHashMap());
    indexKey.rangesLike(name).forEach(finder::scan);
    // A typo may be anywhere in a word, so try the whole anchor. Most are short enough for that.
    List<String> partners = indexKey.otherWords(name);
    List<String> like = partners.stream().flatMap(it -> NameWords.synonyms(it).stream()).toList();
    if (indexKey.isSound()) {
      finder.scan(NameIndexKey.PrefixRange.everywhere(List.of()), MAX_SCANNED_BY_SOUND);
    } else if (!like.isEmpty() && !finder.scan(NameIndexKey.PrefixRange.everywhere(like))) {
      partners.forEach(partner -> NameIndexKey.rangesOfTypos(partner).forEach(finder::scan));
    }
    return finder.scores;
  }

  /**
   * The names under the anchor whose other words have the most pairs of letters in common with this
   * one's, however unlike they are. Under a common word, only those that have a like partner.
   */
  public static List<SearchName> findNearest(
      RowReader rows, NameIndexKey indexKey, SearchName name, Mention.Type type, int most) {
    record Near(long key, String rest, double dice) {}
    LetterPairs sought = LetterPairs.of(indexKey.rest(name));
    List<Near> found = new ArrayList<>();
    RowReader.Visitor collector =
        (key, row) -> {
          if (TypeBit.in(key) == type) {
            decode(row)
                .forEach(
                    entry ->
                        found.add(
                            new Near(
                                key,
                                entry.rest,
                                entry.rest.isEmpty()
                                    ? 1
                                    : sought.dice(LetterPairs.of(entry.rest)))));
          }
          return true;
        };
    if (!scan(
        rows, indexKey, NameIndexKey.PrefixRange.everywhere(List.of()), MAX_SCREENED, collector)) {
      indexKey
          .rangesLike(name)
          .forEach(range -> scan(rows, indexKey, range, MAX_SCREENED, collector));
    }
    found.sort(Comparator.comparingDouble(near -> -near.dice));
    Map<Long, SearchName> nearest = new LinkedHashMap<>();
    for (int i = 0; i < found.size() && nearest.size() < most; i++) {
      SearchName other = indexKey.name(found.get(i).rest);
      if (NameIndexKey.isKeyOf(found.get(i).key, other.key(type))) {
        nearest.putIfAbsent(other.key(type), other);
      }
    }
    return List.copyOf(nearest.values());
  }

  /** Returns whether it read the whole range. */
  private static boolean scan(
      RowReader rows,
      NameIndexKey indexKey,
      NameIndexKey.PrefixRange range,
      int mostOfEachPart,
      RowReader.Visitor visitor) {
    if (!indexKey.has(range)) {
      return true;
    }
    int most = indexKey.shareOf(range, mostOfEachPart);
    int[] seen = {0};
    rows.scan(
        IndexTables.FUZZY_NAMES,
        indexKey.key(range.first(), 0),
        indexKey.key(range.last(), -1),
        (key, row) -> visitor.visit(key, row) && ++seen[0] < most);
    return seen[0] < most;
  }

  private record SimilarNameFinder(
      RowReader rows,
      NameIndexKey indexKey,
      SearchName name,
      Set<Mention.Type> types,
      Long2IntMap scores) {
    /** Returns whether it read the whole range. */
    boolean scan(NameIndexKey.PrefixRange range) {
      return scan(range, MAX_SCANNED);
    }

    boolean scan(NameIndexKey.PrefixRange range, int most) {
      return FuzzyNameIndex.scan(
          rows,
          indexKey,
          range,
          most,
          (key, row) -> {
            if (types.contains(TypeBit.in(key)) && range.mayAccept(row)) {
              decode(row).forEach(entry -> score(key, entry.rest, range));
            }
            return true;
          });
    }

    private void score(long key, String rest, NameIndexKey.PrefixRange range) {
      if (range.accepts(rest)) {
        SearchName other = indexKey.name(rest);
        int score = name.score(other, indexKey.isSound());
        Mention.Type type = TypeBit.in(key);
        if (score != SearchName.NO_MATCH && NameIndexKey.isKeyOf(key, other.key(type))) {
          scores.mergeInt(NamePostingList.keyOf(other, type), score, Math::max);
        }
      }
    }
  }
}
