package coref.store.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.inference.rows.Ids;
import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import coref.model.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What queries know of an entity, kept at its home. It counts its mentions' terms and spellings, so
 * a mention can leave at the cost of joining, and no other mention is read.
 *
 * <p>It is one {@link Multiset}: a header whose count is the size, then the terms, then the
 * spellings.
 */
final class Profile {
  static final Table TABLE = new Table(33, "profiles", Table.Kind.PACKED);

  /** An entity with more terms or spellings than this has no digest. */
  private static final int DIGEST_TERMS = 128;

  private static final int FEW_SPELLINGS = 32;
  private static final long HEADER = 0;
  private static final long SPELLINGS = Terms.LIMIT;
  private static final long SPELLING_HASH = (1L << 46) - 1;

  /** A name as it was written. A revision may change the type of an entity's only mention. */
  record Spelling(Mention.Type type, String text) {
    private long item() {
      return SPELLINGS + ((Hashes.of(text) & SPELLING_HASH) << 1 | TypeBit.of(type));
    }

    private static Spelling of(long item, byte[] payload) {
      return new Spelling(TypeBit.in(item), new String(payload, UTF_8));
    }
  }

  private final long entity;
  private final Multiset multiset;
  private final List<Highlight> highlights = new ArrayList<>();
  private long size;
  private int tier;
  private boolean anyLeft;

  /** The item of the spelling that is shown, or 0 if it is the first. */
  private long shown;

  Profile(Rows rows, long entity) {
    this.entity = entity;
    this.multiset = new Multiset(rows, TABLE, entity);
    if (!multiset.isEmpty()) {
      size = multiset.count(HEADER);
      ByteReader in = new ByteReader(multiset.payload(HEADER));
      tier = in.count();
      shown = in.varint();
      highlights.addAll(Highlight.read(in));
    }
  }

  boolean hasAll(long[] terms) {
    for (long term : terms) {
      if (multiset.count(term) == 0) {
        return false;
      }
    }
    return true;
  }

  Entity describe() {
    Spelling name = spellings(shown, 1).get(0);
    Map<String, String> attrs = new LinkedHashMap<>();
    highlights.forEach(highlight -> attrs.put(highlight.key(), highlight.value()));
    return new Entity(Ids.format(entity), name.type, name.text, size, attrs);
  }

  long size() {
    return size;
  }

  /** The size in coarse steps, as of the last {@link #save}. */
  int tier() {
    return tier;
  }

  /** The digest of its terms, or none if it would be long or repeated under many names. */
  byte[] digest() {
    LongList terms = new LongArrayList();
    int[] spellings = {0};
    multiset.scan(
        HEADER + 1,
        (item, count, payload) ->
            item < SPELLINGS
                ? terms.add(item) && terms.size() <= DIGEST_TERMS
                : ++spellings[0] <= FEW_SPELLINGS);
    boolean few = terms.size() <= DIGEST_TERMS && spellings[0] <= FEW_SPELLINGS;
    return few ? Terms.digest(terms) : Terms.NO_DIGEST;
  }

  boolean has(Spelling spelling) {
    return multiset.count(spelling.item()) > 0;
  }

  List<Spelling> spellings() {
    return spellings(SPELLINGS, Integer.MAX_VALUE);
  }

  private List<Spelling> spellings(long first, int most) {
    List<Spelling> spellings = new ArrayList<>();
    multiset.scan(
        Math.max(first, SPELLINGS),
        (item, count, payload) ->
            spellings.add(Spelling.of(item, payload)) && spellings.size() < most);
    return spellings;
  }

  void add(Contribution mentions) {
    mentions
        .spellings()
        .forEach(
            (spelling, amount) -> {
              size += amount;
              multiset.add(spelling.item(), amount, spelling.text.getBytes(UTF_8));
            });
    for (Long2IntMap.Entry term : Long2IntMaps.fastIterable(mentions.terms())) {
      anyLeft |= term.getIntValue() < 0;
      multiset.add(term.getLongKey(), term.getIntValue(), Multiset.NO_PAYLOAD);
    }
    mentions.highlights().forEach(highlight -> highlight.compete(highlights, multiset::count));
  }

  /**
   * Settles what is shown, and writes what changed.
   *
   * @param touched the spellings of the mentions that joined or left
   */
  void save(Shard shard, Collection<Spelling> touched) {
    if (anyLeft) {
      highlights.removeIf(highlight -> multiset.count(highlight.term()) == 0);
    }
    highlights.sort(Highlight.ORDER);
    tier = Namesakes.tier(size, tier);
    ByteWriter header = new ByteWriter().varint(tier).varint(mostUsed(touched));
    Highlight.write(highlights.subList(0, Math.min(highlights.size(), Highlight.SHOWN)), header);
    multiset.add(HEADER, size - multiset.count(HEADER), header.toBytes());
    multiset.save(shard);
  }

  /**
   * Exact among a few spellings. Among many, only one that was just used can overtake the one that
   * is shown.
   */
  private long mostUsed(Collection<Spelling> touched) {
    LongList items = new LongArrayList();
    multiset.scan(
        SPELLINGS, (item, count, payload) -> items.add(item) && items.size() < FEW_SPELLINGS);
    if (items.size() <= 1) {
      return 0;
    }
    touched.forEach(spelling -> items.add(spelling.item()));
    items.add(Math.max(shown, SPELLINGS));
    long best = items.getLong(0);
    for (long item : items) {
      long lead = multiset.count(item) - multiset.count(best);
      if (lead > 0 || (lead == 0 && isFuller(item, best))) {
        best = item;
      }
    }
    return best;
  }

  /** Between spellings that are used equally often, the longer says more. */
  private boolean isFuller(long item, long rival) {
    int lead = multiset.payload(item).length - multiset.payload(rival).length;
    return lead > 0 || (lead == 0 && item < rival);
  }
}
