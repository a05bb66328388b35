package coref.store.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Table;
import coref.model.Hashes;
import coref.model.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What the directory knows of an entity, kept at its home, while one epoch changes it. It counts
 * its mentions' terms and spellings, so a mention can leave at the cost of joining, and no other
 * mention is read.
 *
 * <p>It is a {@link Card} and one {@link Multiset}: the terms, and then the spellings, of which
 * those of one name are neighbours.
 */
final class EntityProfile {
  static final Table TABLE = new Table(33, "profiles", Table.Kind.PACKED);

  private static final int FEW_SPELLINGS = 64;
  private static final long SPELLINGS = Terms.LIMIT;
  private static final int NAME_BITS = 24;
  private static final int TEXT_BITS = 23;

  /** One of the entity's names, and what this epoch did to it. */
  static final class Name {
    final SearchName words;
    final Mention.Type type;
    final boolean wasHeld;

    /** The orders of its words that the name index may not know yet. */
    final List<SearchName> newOrders = new ArrayList<>(0);

    boolean isHeld = true;

    private Name(SearchName words, Mention.Type type, boolean wasHeld) {
      this.words = words;
      this.type = type;
      this.wasHeld = wasHeld;
    }
  }

  private final long entity;
  private final Multiset multiset;
  private final Card old;
  private final List<Highlight> highlights;
  private final Long2ObjectMap<Name> names = new Long2ObjectLinkedOpenHashMap<>(2);
  private final LongList usedSpellings = new LongArrayList(2);
  private final LongList newTerms = new LongArrayList();
  private long size;
  private int tier;
  private boolean anyLeft;

  EntityProfile(Rows rows, long entity) {
    this.entity = entity;
    this.multiset = new Multiset(rows, TABLE, entity);
    this.old = multiset.isEmpty() ? null : Card.of(rows, entity);
    this.highlights = new ArrayList<>(old == null ? List.of() : old.highlights());
    this.size = old == null ? 0 : old.size();
    this.tier = old == null ? 0 : old.tier();
  }

  static boolean hasAll(Rows rows, long entity, long[] terms) {
    Multiset multiset = terms.length == 0 ? null : new Multiset(rows, TABLE, entity);
    for (long term : terms) {
      if (multiset.count(term) == 0) {
        return false;
      }
    }
    return true;
  }

  /** As the epoch found it, or null. */
  Card oldCard() {
    return old;
  }

  long size() {
    return size;
  }

  /** As of the last {@link #save}. */
  int tier() {
    return tier;
  }

  boolean hasFewSpellings() {
    return spellingItems().size() < FEW_SPELLINGS;
  }

  byte[] digest() {
    LongList terms = new LongArrayList();
    multiset.scan(
        0,
        (item, count, payload) ->
            item < SPELLINGS && terms.add(item) && terms.size() <= Digest.MOST_TERMS);
    return Digest.of(terms);
  }

  /** The digest of the terms that it has gained, or null without any. */
  byte[] newTerms() {
    return newTerms.isEmpty() ? null : Digest.of(newTerms);
  }

  /** The names of which a spelling has come or gone. */
  Collection<Name> changedNames() {
    return names.values();
  }

  /** Those, and all others that it has. */
  Collection<Name> allNames() {
    if (old != null) {
      multiset.scan(
          SPELLINGS,
          (item, count, payload) -> {
            SearchName words = SearchName.of(new String(payload, UTF_8));
            Mention.Type type = TypeBit.in(item);
            names.computeIfAbsent(words.key(type), (long key) -> new Name(words, type, true));
            return true;
          });
    }
    return names.values();
  }

  void add(Contribution mentions) {
    mentions.spellings().forEach(this::add);
    for (Long2IntMap.Entry term : Long2IntMaps.fastIterable(mentions.terms())) {
      int amount = term.getIntValue();
      anyLeft |= amount < 0;
      if (multiset.add(term.getLongKey(), amount, Multiset.NO_PAYLOAD) == amount && amount > 0) {
        newTerms.add(term.getLongKey());
      }
    }
    mentions.highlights().forEach(highlight -> highlight.compete(highlights, multiset::count));
  }

  private void add(Spelling spelling, int amount) {
    SearchName words = SearchName.of(spelling.text());
    long key = words.key(spelling.type());
    long item = itemOf(spelling, key);
    long count = multiset.count(item);
    if (count == 0 || count + amount == 0) {
      List<List<String>> held = spellingsOf(key);
      Name name =
          names.computeIfAbsent(
              key, (long absent) -> new Name(words, spelling.type(), !held.isEmpty()));
      name.isHeld = count + amount > 0 || held.size() > (count == 0 ? 0 : 1);
      if (count == 0
          && (held.isEmpty() || (Anchor.heedsOrder(words) && !held.contains(words.words())))) {
        name.newOrders.add(words);
      }
    }
    size += amount;
    multiset.add(item, amount, spelling.text().getBytes(UTF_8));
    usedSpellings.add(item);
  }

  private static long itemOf(Spelling spelling, long name) {
    long text = Hashes.of(spelling.text()) << 1 | TypeBit.of(spelling.type());
    return firstItemOf(name) + (text & ((1L << TEXT_BITS) - 1));
  }

  private static long firstItemOf(long name) {
    return SPELLINGS + ((name & ((1L << NAME_BITS) - 1)) << TEXT_BITS);
  }

  /** The words of a few of the name's spellings: enough to tell whether one is its last. */
  private List<List<String>> spellingsOf(long name) {
    List<List<String>> held = new ArrayList<>(0);
    long first = firstItemOf(name);
    multiset.scan(
        first,
        (item, count, payload) -> {
          if (item >= first + (1L << TEXT_BITS)) {
            return false;
          }
          SearchName words = SearchName.of(new String(payload, UTF_8));
          return words.key(TypeBit.in(item)) != name
              || (held.add(words.words()) && held.size() < 8);
        });
    return held;
  }

  /** Settles what is shown, and writes what changed. Returns the card, or null if it is gone. */
  Card save(Shard shard) {
    tier = Namesake.tier(size, tier);
    multiset.save(shard);
    if (size == 0) {
      shard.delete(Card.TABLE, entity);
      return null;
    }
    if (anyLeft) {
      highlights.removeIf(highlight -> multiset.count(highlight.term()) == 0);
    }
    highlights.sort(Highlight.ORDER);
    List<Highlight> shown = highlights.subList(0, Math.min(highlights.size(), Highlight.SHOWN));
    Card card = new Card(size, tier, mostUsed(), shown);
    shard.put(Card.TABLE, entity, card.toRow());
    return card;
  }

  private LongList spellingItems() {
    LongList items = new LongArrayList();
    multiset.scan(
        SPELLINGS, (item, count, payload) -> items.add(item) && items.size() < FEW_SPELLINGS);
    return items;
  }

  /**
   * Exact among a few spellings. Among many, only one that was just used can overtake the one that
   * is shown.
   */
  private Spelling mostUsed() {
    LongList items = spellingItems();
    if (items.size() == FEW_SPELLINGS) {
      items.addAll(usedSpellings);
      if (old != null) {
        items.add(itemOf(old.name(), SearchName.of(old.name().text()).key(old.name().type())));
      }
    }
    long best = items.getLong(0);
    for (int i = 1; i < items.size(); i++) {
      long item = items.getLong(i);
      long lead = multiset.count(item) - multiset.count(best);
      if (lead > 0 || (lead == 0 && isFuller(item, best))) {
        best = item;
      }
    }
    return new Spelling(TypeBit.in(best), new String(multiset.payload(best), UTF_8));
  }

  /** Between spellings that are used equally often, the longer says more. */
  private boolean isFuller(long item, long rival) {
    int lead = multiset.payload(item).length - multiset.payload(rival).length;
    return lead > 0 || (lead == 0 && item < rival);
  }
}
