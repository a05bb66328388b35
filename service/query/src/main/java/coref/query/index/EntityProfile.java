package coref.query.index;

import coref.dataflow.Exchange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.query.names.NameSpelling;
import coref.query.names.NameSpellings;
import coref.query.names.TypeBit;
import coref.query.postings.TermFilter;
import coref.query.sources.EntitySources;
import coref.query.terms.TermCounts;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What the query index knows of an entity, in one short row at its home: what a list of results
 * shows, and the {@link TermCounts} by which a search is narrowed.
 *
 * <p>Spellings and values are counted by their hashes, and only those that are shown are kept as
 * text, beside the {@link NameSpellings}. Another one takes over if it has the higher count when a
 * mention brings it or, of those, when mentions leave. Different texts may share a hash, so each
 * that is shown has a count of its own, and goes when no mention is known to have it any more.
 */
public final class EntityProfile {

  private static final int OVERFLOWED = 2;
  private static final int INCOMPLETE = 4;
  private static final int HAS_SOURCES = 8;
  private static final int FLAGS = 4;

  private final long entity;
  private final TermCounts terms;
  private final NameSpellings spellings = new NameSpellings();
  private List<PreviewAttribute> previewAttributes;
  private final EntitySources sources;
  private long size;
  private int storedBytes;

  /** Empty if all the mentions that had it have left, and none has joined since. */
  private NameSpelling shown;

  /** How many mentions are known to have that spelling. */
  private long shownHolders;

  /** Whether it has lost a shown attribute, of which mentions that stayed may have a value too. */
  private boolean incomplete;

  /** Its size is 0 if the id is retired or unknown. */
  public EntityProfile(RowReader rows, long entity) {
    this.entity = entity;
    this.terms = new TermCounts(rows, entity);
    this.sources = new EntitySources(entity);
    byte[] row = rows.get(IndexTables.PROFILES, entity);
    if (row == null) {
      previewAttributes = new ArrayList<>();
      return;
    }
    ByteReader in = new ByteReader(row);
    long header = in.varint();
    size = header >>> FLAGS;
    incomplete = (header & INCOMPLETE) != 0;
    shown = new NameSpelling(TypeBit.in(header), in.string());
    shownHolders = in.varint();
    previewAttributes = PreviewAttribute.read(in);
    spellings.readFrom(in, shown.text());
    if ((header & HAS_SOURCES) != 0) {
      sources.readFrom(in);
    }
    terms.readFrom(in, (header & OVERFLOWED) != 0);
    storedBytes = row.length;
  }

  /** For the term indexes of its names, so many of which have long lists. */
  EntityTerms allTerms(int names) {
    return terms.hasOverflowed()
        ? EntityTerms.unknown(entity)
        : EntityTerms.of(entity, terms.inline(), names);
  }

  /** The size of the entity whose profile this row is. */
  public static long sizeIn(byte[] row) {
    return new ByteReader(row).varint() >>> FLAGS;
  }

  /** The same as {@link #size}, without decoding the rest. */
  public static long sizeOf(RowReader rows, long entity) {
    byte[] row = rows.get(IndexTables.PROFILES, entity);
    return row == null ? 0 : sizeIn(row);
  }

  public long size() {
    return size;
  }

  /** How its mentions write its other names, as far as there is room. */
  public List<String> otherSpellings() {
    return spellings.texts().stream().filter(text -> !text.equals(shown.text())).toList();
  }

  public boolean hasAll(TermFilter wanted) {
    return wanted.conditions().stream().allMatch(it -> it.count(terms::count) > 0);
  }

  /** A mention that repeats a value counts twice, but no count exceeds the entity's size. */
  public long[] countsOf(TermFilter wanted) {
    return wanted.conditions().stream()
        .mapToLong(it -> Math.min(size, it.count(terms::count)))
        .toArray();
  }

  /** The name may be empty, and attributes missing: see {@link EntityPreview#completedBy}. */
  public EntityPreview preview() {
    Map<String, String> attrs = PreviewAttribute.toMap(previewAttributes);
    return new EntityPreview(
        EntityIds.format(entity),
        shown.type(),
        shown.text(),
        size,
        attrs,
        sources.counted(this::countOf),
        incomplete);
  }

  private long countOf(String source) {
    return terms.count(AttributeTerms.ofSource(source));
  }

  /**
   * Applies the contributions, and writes the profile.
   *
   * @param longLists those of its names, which are sent its new terms. One that the entity joins
   *     now gets all its terms a stage later
   */
  void update(
      Shard shard, List<ProfileDelta> contributions, LongList longLists, Exchange exchange) {
    PreviewAttribute.resolveTerms(previewAttributes, terms.entries());
    List<String> newSources = newSources(contributions);
    LongList newTerms = longLists.isEmpty() ? null : new LongArrayList();
    for (ProfileDelta mentions : contributions) {
      size += mentions.mentions();
      terms.add(AttributeTerms.ofSpelling(mentions.spelling()), mentions.mentions());
      for (int i = 0; i < mentions.terms().length; i++) {
        if (newTerms != null && mentions.count(i) > 0) {
          terms.collectMissing(mentions.terms()[i], newTerms);
        }
        terms.add(mentions.terms()[i], mentions.count(i));
      }
    }
    updateSources(shard, contributions, newSources);
    if (size > 0) {
      List<PreviewAttribute> before = List.copyOf(previewAttributes);
      dropUnheld(contributions);
      chooseShown(contributions);
      countSpellings(contributions);
      if (contributions.stream().anyMatch(mentions -> mentions.mentions() < 0)) {
        spellings.forEach(this::showIfBetter);
      }
      incomplete |= PreviewAttribute.showsLess(previewAttributes, before);
      if (newTerms != null) {
        EntityTerms.of(entity, newTerms, longLists.size())
            .send(EntityTerms.GAINED, longLists, exchange);
      }
    }
    save(shard);
  }

  /** Call it before the terms are added. */
  private List<String> newSources(List<ProfileDelta> contributions) {
    List<String> names = List.of();
    for (ProfileDelta mentions : contributions) {
      for (String name : mentions.sources()) {
        if (sources.lacks(name, this::hasSource)) {
          names = names.isEmpty() ? new ArrayList<>() : names;
          names.add(name);
        }
      }
    }
    return names;
  }

  private boolean hasSource(String name) {
    return countOf(name) > 0;
  }

  private void updateSources(Shard shard, List<ProfileDelta> contributions, List<String> added) {
    boolean anyLeft = false;
    for (ProfileDelta mentions : contributions) {
      anyLeft |= mentions.mentions() < 0 || mentions.counts() != null;
    }
    if (!added.isEmpty() || (anyLeft && !sources.isEmpty())) {
      sources.update(shard, added, this::hasSource);
    }
  }

  private void dropUnheld(List<ProfileDelta> contributions) {
    Long2LongMap withdrawn = null;
    for (ProfileDelta mentions : contributions) {
      if (mentions.withdrawn().length > 0) {
        withdrawn = withdrawn == null ? new Long2LongOpenHashMap() : withdrawn;
        mentions.addWithdrawnTo(withdrawn);
      }
      shownHolders += mentions.spelling().equals(shown) ? Math.min(0, mentions.mentions()) : 0;
    }
    if (withdrawn != null) {
      Long2LongMap byText = withdrawn;
      previewAttributes.replaceAll(
          one -> one.withHolders(one.holders() - byText.get(one.textHash())));
      previewAttributes.removeIf(one -> one.holders() <= 0);
    }
    if (shown != null && shownHolders <= 0) {
      shown = new NameSpelling(shown.type(), "");
      shownHolders = 0;
    }
  }

  private void countSpellings(List<ProfileDelta> contributions) {
    for (ProfileDelta delta : contributions) {
      if (delta.mentions() < 0) {
        spellings.remove(delta.spelling().text(), -delta.mentions());
      }
    }
    for (ProfileDelta delta : contributions) {
      if (delta.mentions() > 0) {
        spellings.add(delta.nameTag(), delta.spelling().text(), delta.mentions());
      }
    }
  }

  private void chooseShown(List<ProfileDelta> contributions) {
    for (ProfileDelta mentions : contributions) {
      if (mentions.mentions() > 0 && isBetter(mentions.spelling())) {
        shown = mentions.spelling();
        shownHolders = 0;
      }
      shownHolders += mentions.spelling().equals(shown) ? Math.max(0, mentions.mentions()) : 0;
      mentions
          .previewAttributes()
          .forEach(previewAttribute -> previewAttribute.offer(previewAttributes, terms::count));
    }
    previewAttributes.sort(PreviewAttribute.ORDER);
    previewAttributes =
        previewAttributes.subList(0, Math.min(previewAttributes.size(), PreviewAttribute.SHOWN));
  }

  private void showIfBetter(String text, long holders) {
    NameSpelling rival = new NameSpelling(shown.type(), text);
    if (isBetter(rival)) {
      shown = rival;
      shownHolders = holders;
    }
  }

  /** Between spellings that are used equally often, the longer says more. */
  private boolean isBetter(NameSpelling rival) {
    if (shown == null || rival.equals(shown)) {
      return shown == null;
    }
    long count = terms.count(AttributeTerms.ofSpelling(rival));
    long lead =
        shown.text().isEmpty() ? count : count - terms.count(AttributeTerms.ofSpelling(shown));
    if (lead != 0 || count == 0) {
      return lead > 0;
    }
    int longer = rival.text().length() - shown.text().length();
    return longer > 0 || (longer == 0 && rival.text().compareTo(shown.text()) > 0);
  }

  private void save(Shard shard) {
    ByteWriter row = new ByteWriter(storedBytes + 256);
    terms.compact();
    if (size > 0) {
      row.varint(
          size << FLAGS
              | (sources.isEmpty() ? 0 : HAS_SOURCES)
              | (incomplete ? INCOMPLETE : 0)
              | (terms.hasOverflowed() ? OVERFLOWED : 0)
              | TypeBit.of(shown.type()));
      row.string(shown.text()).varint(shownHolders);
      PreviewAttribute.write(previewAttributes, terms.entries(), terms.size(), row);
      spellings.writeTo(row, shown.text());
      if (!sources.isEmpty()) {
        sources.writeTo(row);
      }
    }
    terms.save(shard, row);
    if (size > 0) {
      shard.put(IndexTables.PROFILES, entity, row.toBytes());
    } else {
      shard.delete(IndexTables.PROFILES, entity);
    }
  }
}
