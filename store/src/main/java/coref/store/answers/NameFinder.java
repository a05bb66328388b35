package coref.store.answers;

import coref.inference.rows.Ids;
import coref.inference.stage.Rows;
import coref.model.Mention;
import coref.store.answers.NamesLike.Match;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * A shard's work for {@link NamesLike}. It looks for the very name, then for those that differ by
 * whole words, then for the rest, and stops as soon as nothing that is left could get on the page.
 */
final class NameFinder {
  /** A matching entry, which is a signpost until it is needed. */
  private static final class Found {
    static final Comparator<Found> BEST_FIRST =
        Comparator.comparingInt((Found found) -> -found.score)
            .thenComparingInt(found -> -found.tier());

    final Mention.Type type;
    final SearchName name;
    final int score;
    NameEntry entry;

    Found(Mention.Type type, SearchName name, int score, NameEntry entry) {
      this.type = type;
      this.name = name;
      this.score = score;
      this.entry = entry;
    }

    int tier() {
      return entry.isSignpost() ? 0 : entry.largest().get(0).tier();
    }
  }

  private final Rows rows;
  private final NamesLike question;
  private final Anchor anchor;
  private final Long2ObjectMap<Found> byName = new Long2ObjectLinkedOpenHashMap<>();

  /** The score at which {@link #best} last had enough entities. */
  private int enoughAt = SearchName.NO_MATCH;

  NameFinder(Rows rows, NamesLike question) {
    this.rows = rows;
    this.question = question;
    this.anchor = question.anchor();
  }

  List<Match> run() {
    findSame();
    List<Found> best = best();
    if (enoughAt < SearchName.EXACT) {
      Set<Anchor.Range> ranges = anchor.rangesLike(question.name());
      ranges.stream().filter(Anchor.Range::close).forEach(this::scan);
      best = best();
      if (enoughAt <= SearchName.ONE_TYPO) {
        ranges.stream().filter(range -> !range.close()).forEach(this::scan);
        best = best();
      }
    }
    return best.stream().map(this::match).toList();
  }

  private void findSame() {
    SearchName name = question.name();
    if (!name.words().contains(anchor.text())) {
      return;
    }
    for (Mention.Type type : question.types()) {
      long home = anchor.home(name, type);
      NameEntry entry = NameIndex.get(rows, home, anchor.rest(name));
      if (entry != null && !entry.isSignpost()) {
        byName.put(name.key(type), new Found(type, name, SearchName.EXACT, entry));
      }
    }
  }

  private void scan(Anchor.Range range) {
    NameIndex.scan(
        rows,
        anchor,
        range,
        question.types(),
        (row, entry) -> {
          SearchName other = anchor.name(entry.rest());
          int score = question.name().score(other);
          if (score != SearchName.NO_MATCH && score >= enoughAt) {
            long key = other.key(TypeBit.in(row));
            Found known = byName.get(key);
            if (Anchor.isKeyOf(row, key) && (known == null || known.entry.isSignpost())) {
              byName.put(key, new Found(TypeBit.in(row), other, score, entry));
            }
          }
        });
  }

  /** The best names, as far as a later one could have an entity that belongs on the page. */
  private List<Found> best() {
    List<Found> sorted = new ArrayList<>(byName.values());
    sorted.sort(Found.BEST_FIRST);
    List<Found> best = new ArrayList<>();
    LongSet entities = new LongOpenHashSet();
    int equals = 0;
    for (Found found : sorted) {
      boolean enough = !question.narrowed() && entities.size() >= question.limit();
      if (best.size() == NamesLike.MOST_NAMES
          || (enough && (found.score < enoughAt || equals >= question.limit()))) {
        break;
      }
      if (!follow(found)) {
        continue;
      }
      equals = best.isEmpty() || best.get(best.size() - 1).score > found.score ? 1 : equals + 1;
      best.add(found);
      found.entry.largest().forEach(namesake -> entities.add(namesake.entity()));
      if (!question.narrowed() && entities.size() >= question.limit()) {
        enoughAt = found.score;
      }
    }
    return best;
  }

  /** False if it was the signpost of another anchor, with the same bits all through. */
  private boolean follow(Found found) {
    if (found.entry.isSignpost()) {
      NameEntry home = NameIndex.get(rows, anchor.home(found.name, found.type), found.entry.rest());
      found.entry = home == null ? found.entry : home;
    }
    return !found.entry.isSignpost();
  }

  private Match match(Found found) {
    List<Namesake> largest = found.entry.largest();
    boolean more = found.entry.isLong() && largest.size() == NameEntry.LISTED;
    long list = more ? anchor.first(found.name).list(found.name, found.type) : Ids.NONE;
    return new Match(found.name.key(found.type), found.score, largest, list);
  }
}
