package coref.inference.stages.filings;

import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.PartyFingerprint;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.FilingJson;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.PartyId;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The numbers that a filing has in use, indexed so that no question about one line has to visit the
 * filing's former parties.
 */
final class PartySlots {
  /** What a slot is found by. */
  enum Index {
    /** {@link #contentOf} its body, with the body's revision. */
    CONTENT_IN_REVISION,
    CONTENT,
    /** {@link #nameOf} its body. */
    NAME,
    /** The bits of an erased party's fingerprint. */
    FINGERPRINT,
    ERASED_NAME,
    /** The ordinal of the type of a party that {@link PartySlot#isListed}. */
    LISTED_TYPE,
    /** The same for a party that a revision has left out. */
    FORMER_TYPE,
    LISTED_REVISION,
    /** The revision of a listed party that no request has withdrawn. */
    SERVED_REVISION,
    REVISION
  }

  private record Entry(long key, int number) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return key == other.key
          ? Integer.compare(number, other.number)
          : Long.compare(key, other.key);
    }
  }

  /** With the hashes of its body, if it has one. */
  private record Indexed(PartySlot slot, long content, long name) {}

  private final NavigableMap<Integer, Indexed> byNumber = new TreeMap<>();
  private final Map<Index, NavigableSet<Entry>> indexes = new EnumMap<>(Index.class);
  private final Set<Integer> erased = new HashSet<>();
  private long highestErasedRevision = Withdrawal.NO_REVISION;

  /** Null if the number is not in use. */
  PartySlot get(int number) {
    Indexed found = byNumber.get(number);
    return found == null ? null : found.slot;
  }

  /** Adds the slot, or replaces the one of its number. */
  void put(PartySlot slot) {
    Indexed before = byNumber.get(slot.number());
    Mention body = slot.body();
    Indexed after;
    if (body == null) {
      after = new Indexed(slot, 0, 0);
    } else if (before != null && body.equals(before.slot.body())) {
      after = new Indexed(slot, before.content, before.name);
    } else {
      after = new Indexed(slot, contentOf(body), nameOf(body));
    }
    if (before != null) {
      forEachKey(before, (index, key) -> entries(index).remove(new Entry(key, slot.number())));
    }
    forEachKey(after, (index, key) -> entries(index).add(new Entry(key, slot.number())));
    byNumber.put(slot.number(), after);
    if (slot.erased() != null) {
      erased.add(slot.number());
    }
    if (slot.fingerprint() != null) {
      highestErasedRevision = Math.max(highestErasedRevision, slot.erased().revision());
    }
  }

  private static void forEachKey(Indexed indexed, BiConsumer<Index, Long> keys) {
    PartySlot slot = indexed.slot;
    PartyFingerprint fingerprint = slot.fingerprint();
    if (fingerprint != null) {
      keys.accept(Index.FINGERPRINT, (long) fingerprint.bits());
      keys.accept(Index.ERASED_NAME, (long) fingerprint.nameBits());
    }
    if (slot.body() == null) {
      return;
    }
    long revision = slot.body().revision();
    keys.accept(Index.CONTENT_IN_REVISION, Hashes.of(indexed.content, revision));
    keys.accept(Index.CONTENT, indexed.content);
    keys.accept(Index.NAME, indexed.name);
    keys.accept(Index.REVISION, revision);
    keys.accept(
        slot.isListed() ? Index.LISTED_TYPE : Index.FORMER_TYPE,
        (long) slot.body().type().ordinal());
    if (slot.isListed()) {
      keys.accept(Index.LISTED_REVISION, revision);
      if (!slot.isWithdrawn()) {
        keys.accept(Index.SERVED_REVISION, revision);
      }
    }
  }

  private NavigableSet<Entry> entries(Index index) {
    return indexes.computeIfAbsent(index, absent -> new TreeSet<>());
  }

  private NavigableSet<Entry> entries(Index index, long key) {
    return entries(index).subSet(new Entry(key, 0), true, new Entry(key, Integer.MAX_VALUE), true);
  }

  boolean isEmpty(Index index) {
    return entries(index).isEmpty();
  }

  boolean has(Index index, long key, int number) {
    return entries(index).contains(new Entry(key, number));
  }

  /** Ascending by number, except that the latest former parties come first. */
  Iterator<PartySlot> find(Index index, long key) {
    NavigableSet<Entry> found = entries(index, key);
    Iterator<Entry> entries =
        index == Index.FORMER_TYPE ? found.descendingIterator() : found.iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public PartySlot next() {
        return get(entries.next().number);
      }
    };
  }

  boolean anyMatch(Index index, long key, Predicate<PartySlot> test) {
    return entries(index, key).stream().anyMatch(entry -> test.test(get(entry.number)));
  }

  /** The listed parties whose revisions are lower than this one. */
  List<PartySlot> listedBefore(long revision) {
    return entries(Index.LISTED_REVISION).headSet(new Entry(revision, 0)).stream()
        .map(entry -> get(entry.number))
        .toList();
  }

  /** Whether no body has another revision. */
  boolean areAllOf(long revision) {
    NavigableSet<Entry> all = entries(Index.REVISION);
    return all.isEmpty() || (all.first().key == revision && all.last().key == revision);
  }

  /** The revision of the whole filing. A single party may have been given a higher one. */
  long latestRevision() {
    NavigableSet<Entry> listed = entries(Index.LISTED_REVISION);
    return listed.isEmpty() ? highestErasedRevision : listed.first().key;
  }

  /** The numbers of the erased parties. */
  Set<Integer> erased() {
    return Collections.unmodifiableSet(erased);
  }

  /** 0 if none is in use. */
  int highestNumber() {
    return byNumber.isEmpty() ? 0 : byNumber.lastKey();
  }

  /** The next lower number that has a body, or else 0. It does not look past one that has none. */
  int storedBefore(int number) {
    Map.Entry<Integer, Indexed> lower = byNumber.lowerEntry(number);
    return lower == null || lower.getValue().slot.body() == null ? 0 : lower.getKey();
  }

  /** A hash of what a body says of its party, without what it has from the filing. */
  static long contentOf(Mention body) {
    Map<String, String> own = new HashMap<>(body.extra());
    own.keySet().removeIf(key -> key.equals(FilingJson.OTHER_FIELDS) || Mention.isDateField(key));
    Mention content =
        new Mention("", null, body.type(), body.name(), body.attrs(), body.context(), 0, own);
    ByteWriter row = new ByteWriter();
    MentionJson.withoutLayout(content).writeTo(row);
    return Hashes.of(row.toBytes());
  }

  static long nameOf(Mention body) {
    return Hashes.of(PartyId.plainName(body.name()));
  }
}
