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
import coref.query.index.NameIndexKey.PrefixRange;
import coref.query.names.LetterPairs;
import coref.query.names.SearchName;
import coref.query.names.SoundFilter;
import coref.query.names.TypeBit;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Every name that a mention has, under each of its {@link NameAnchors}, for finding similar names.
 * A row has a line for each name under its key: the name's other words, and after a tab how many
 * orders of its words lead here, if more than one. A name goes with its last mention.
 */
public final class FuzzyNameIndex {

  /** A word with at most so many rows is read whole, which spares the probes for typos. */
  private static final int MAX_BROWSED = 2048;

  /** The same for a sound, whose rows are dearer to score. */
  private static final int MAX_BROWSED_BY_SOUND = 96;

  /** The most rows of a range among which the nearest names are sought. */
  private static final int MAX_COMPARED = 256;

  /**
   * The keys of the lists of some names, with their scores.
   *
   * @param complete false if a range had more rows than could be read
   */
  public record Similar(Long2IntMap scores, boolean complete) {}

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
    NameAnchors.forEachPlace(
        name,
        type,
        sharding,
        (anchor, place) ->
            exchange.send(
                Entry.CHANNEL,
                anchor.key(place, name.key(type)),
                new Entry(anchor.rest(name), change)));
  }

  static void receive(Shard shard, Exchange exchange) {
    exchange.forEachKey(
        Entry.CHANNEL,
        (key, changes) -> {
          Map<String, Long> counts = new TreeMap<>();
          byte[] row = shard.get(IndexTables.FUZZY_NAMES, key);
          if (row != null) {
            changes.addAll(decode(row));
          }
          for (Entry entry : changes) {
            counts.merge(entry.rest, entry.orders, Long::sum);
          }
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
    String lines = new String(row, UTF_8);
    for (int from = 0, to; from <= lines.length(); from = to + 1) {
      to = lines.indexOf('\n', from);
      to = to < 0 ? lines.length() : to;
      String line = lines.substring(from, to);
      int tab = line.indexOf('\t');
      entries.add(
          tab < 0
              ? new Entry(line, 1)
              : new Entry(line.substring(0, tab), Long.parseLong(line.substring(tab + 1))));
    }
    return entries;
  }

  /** The names under the anchor that are like this one. It reads {@code most} rows of a range. */
  public static Similar findSimilar(
      RowReader rows, NameIndexKey anchor, SearchName name, Set<Mention.Type> types, int most) {
    SimilarNameFinder finder =
        new SimilarNameFinder(
            rows,
            anchor,
            name,
            types,
            new Long2IntOpenHashMap(),
            anchor.isSound() ? new SoundFilter(name, anchor.isSoundOfPair()) : null);
    boolean complete = anchor.isSound() ? finder.readSound(most) : finder.readLetters(most);
    return new Similar(finder.scores, complete);
  }

  /**
   * The names under the anchor whose other words have the most pairs of letters in common with this
   * one's, however unlike they are. Under a common word, only those that have a like partner.
   */
  public static List<SearchName> findNearest(
      RowReader rows, NameIndexKey indexKey, SearchName name, Set<Mention.Type> types, int most) {
    record Near(long key, String rest, double dice) {}
    LetterPairs sought = LetterPairs.of(indexKey.rest(name));
    List<Near> found = new ArrayList<>();
    RowReader.Visitor collector =
        (key, row) -> {
          if (types.contains(TypeBit.in(key))) {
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
    if (!scan(rows, indexKey, PrefixRange.everywhere(List.of()), MAX_COMPARED, collector)) {
      NameAnchors.rangesLike(indexKey, name)
          .forEach(range -> scan(rows, indexKey, range, MAX_COMPARED, collector));
    }
    found.sort(Comparator.comparingDouble(near -> -near.dice));
    Map<Long, SearchName> nearest = new LinkedHashMap<>();
    for (int i = 0; i < found.size() && nearest.size() < most; i++) {
      SearchName other = indexKey.name(found.get(i).rest);
      Mention.Type type = TypeBit.in(found.get(i).key);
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
      PrefixRange range,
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

  /** {@code bySound} is null unless the anchor is a sound. */
  private record SimilarNameFinder(
      RowReader rows,
      NameIndexKey indexKey,
      SearchName name,
      Set<Mention.Type> types,
      Long2IntMap scores,
      SoundFilter bySound) {
    /** Returns whether it read all that it had to, as the next methods do. */
    boolean readLetters(int most) {
      // A typo may be anywhere in a word, so try the whole anchor. Most are short enough for that.
      List<String> partners = NameAnchors.partners(indexKey, name);
      List<String> like = partners.stream().flatMap(it -> NameWords.synonyms(it).stream()).toList();
      boolean browsed = like.isEmpty() || scan(PrefixRange.everywhere(like), MAX_BROWSED);
      boolean complete = scan(NameAnchors.rangesLike(indexKey, name), most);
      if (!browsed) {
        for (String partner : partners) {
          complete &= scan(NameIndexKey.rangesOfTypos(partner), most);
        }
      }
      return complete;
    }

    boolean readSound(int mostOfLetters) {
      // Its rows are dearer, so only a search that has to look further than usual reads as many.
      int most = mostOfLetters > MAX_BROWSED ? mostOfLetters : mostOfLetters / 4;
      // The ranges of a query of two words leave nothing out.
      boolean browses = !indexKey.isSoundOfPair() || name.tellingWords().size() > 2;
      if ((browses && scan(PrefixRange.everywhere(List.of()), MAX_BROWSED_BY_SOUND))
          || scan(NameAnchors.rangesLike(indexKey, name), most)) {
        return true;
      }
      scan(NameAnchors.rangesOfSyllables(indexKey, name), most);
      return false;
    }

    private boolean scan(Collection<PrefixRange> ranges, int most) {
      boolean complete = true;
      for (PrefixRange range : ranges) {
        complete &= scan(range, most);
      }
      return complete;
    }

    private boolean scan(PrefixRange range, int most) {
      Predicate<byte[]> mayAccept = range.rowFilter();
      return FuzzyNameIndex.scan(
          rows,
          indexKey,
          range,
          most,
          (key, row) -> {
            if (types.contains(TypeBit.in(key)) && mayAccept.test(row)) {
              for (Entry entry : decode(row)) {
                score(key, entry.rest, range);
              }
            }
            return true;
          });
    }

    private void score(long key, String rest, PrefixRange range) {
      if (range.accepts(rest)) {
        SearchName other = indexKey.name(rest);
        Mention.Type type = TypeBit.in(key);
        boolean mayMatch = bySound == null || bySound.mayMatch(other);
        int score = mayMatch ? name.score(other, type, bySound != null) : SearchName.NO_MATCH;
        if (score != SearchName.NO_MATCH && NameIndexKey.isKeyOf(key, other.key(type))) {
          scores.mergeInt(NamePostingList.keyOf(other, type), score, Math::max);
        }
      }
    }
  }
}
