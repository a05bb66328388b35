package coref.inference.stages.filings;

import coref.dataflow.codec.Hashes;
import coref.inference.schema.PartyFingerprint;
import coref.inference.stages.filings.PartySlots.Index;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds the parties of one line of a filing among the numbers that the filing has in use. The
 * surest rule goes first. A doubtful party is left unmatched: a new number loses no body, whereas a
 * wrong one would put a stranger under the decisions on that number. An erased party is known by
 * its exact name alone.
 */
final class PartyMatching {
  /** Bounds the time for a party, by each rule. */
  private static final int MAX_COMPARISONS = 64;

  private static final BiPredicate<Mention, PartySlot> ANY = (party, slot) -> true;

  private final String filing;
  private final PartySlots slots;
  private final boolean isWhole;
  private final Set<Integer> absent;
  private final boolean isPast;
  private final NavigableMap<Integer, Mention> unmatched;
  private final NavigableMap<Integer, Integer> numbers = new TreeMap<>();
  private final Set<Integer> taken = new HashSet<>();
  private final Set<Integer> erasedByNameAlone = new HashSet<>();
  private final boolean lacksErasedParty;

  /**
   * @param line the parties by their places
   * @param absent the numbers of erased parties that the line is known not to have
   * @param isPast whether version 0.4.0 has numbered the line
   */
  PartyMatching(
      String filing,
      NavigableMap<Integer, Mention> line,
      boolean isWhole,
      PartySlots slots,
      Set<Integer> absent,
      boolean isPast) {
    this.filing = filing;
    this.slots = slots;
    this.isWhole = isWhole;
    this.absent = absent;
    this.isPast = isPast;
    unmatched = new TreeMap<>(line);
    long revision = line.firstEntry().getValue().revision();
    // The first line of a filing may come in pieces, and may name a party twice.
    Map<Integer, Mention> furtherPieces = new TreeMap<>();
    if (!isWhole && slots.areAllOf(revision)) {
      furtherPieces.putAll(line);
      furtherPieces.keySet().removeIf(place -> slots.get(place) != null);
      furtherPieces.keySet().forEach(unmatched::remove);
    }
    // A party that is named twice may have a withdrawn number too, which a repeat must not take.
    match(
        Index.CONTENT_IN_REVISION, party -> Hashes.of(PartySlots.contentOf(party), revision), ANY);
    if (isWhole && isRepeat()) {
      List.copyOf(unmatched.keySet()).forEach(place -> pair(place, slots.get(place)));
    }
    match(Index.CONTENT, PartySlots::contentOf, ANY);
    // An erased party that has not changed must not pass for a namesake that has.
    match(Index.FINGERPRINT, party -> PartyFingerprint.of(filing, party).bits(), ANY);
    if (!isPast) {
      match(
          Index.NAME,
          PartySlots::nameOf,
          (party, slot) -> keepsAttributes(party, slot) && isCorrection(party, slot));
    }
    match(Index.NAME, PartySlots::nameOf, this::isCorrection);
    unmatched.putAll(furtherPieces);
    match(Index.ERASED_NAME, party -> PartyFingerprint.of(filing, party).nameBits(), ANY);
    furtherPieces.keySet().forEach(unmatched::remove);
    for (Index parties : List.of(Index.LISTED_TYPE, Index.FORMER_TYPE)) {
      match(
          parties,
          party -> party.type().ordinal(),
          (party, slot) ->
              mayCorrect(party, slot) && PartyComparison.isRespelled(party, slot.body()));
    }
    if (isPast) {
      new PastErasureGuesses(filing, slots, line).addTo(numbers);
    } else {
      line.forEach(this::unpairIfStoredNamesakeIsMissing);
    }
    long accountedFor =
        Stream.concat(numbers.values().stream(), absent.stream())
            .filter(slots.erased()::contains)
            .distinct()
            .count();
    lacksErasedParty = accountedFor < slots.erased().size();
  }

  /** For the place of each party that was found, its number. */
  NavigableMap<Integer, Integer> numbers() {
    return numbers;
  }

  /** Whether a party that was not found may be an erased one: under another name, or once more. */
  boolean mayBeErased(Mention party) {
    if (slots.erased().isEmpty()) {
      return false;
    }
    PartyFingerprint fingerprint = PartyFingerprint.of(filing, party);
    return lacksErasedParty
        || slots.find(Index.FINGERPRINT, fingerprint.bits()).hasNext()
        || erasedByNameAlone.contains(fingerprint.nameBits());
  }

  /** A party with an erased one's name may as well be a namesake whom the line otherwise lacks. */
  private void unpairIfStoredNamesakeIsMissing(int place, Mention party) {
    Integer number = numbers.get(place);
    if (number != null
        && slots.get(number).erased() != null
        && new Candidates(slots.find(Index.NAME, PartySlots.nameOf(party)))
            .first(
                slot ->
                    (slot.isListed() || isByNameAlone(party))
                        && !PartyComparison.areStrangers(party, slot.body()))
            .isPresent()) {
      numbers.remove(place);
    }
  }

  /**
   * Whether this is the stored line again, whose other places are erased without a fingerprint.
   * Versions before 0.4.0 kept none, and numbered by place.
   */
  private boolean isRepeat() {
    if (numbers.isEmpty() || !unmatched.keySet().stream().allMatch(this::isErasedUnnamed)) {
      return false;
    }
    long revision = slots.get(numbers.firstEntry().getValue()).body().revision();
    return revision == slots.latestRevision()
        && numbers.entrySet().stream().allMatch(it -> it.getKey().equals(it.getValue()))
        && !slots.anyMatch(Index.LISTED_REVISION, revision, it -> !taken.contains(it.number()));
  }

  private boolean isErasedUnnamed(int number) {
    PartySlot slot = slots.get(number);
    return slot != null && slot.erased() != null && slot.fingerprint() == null;
  }

  private boolean isByNameAlone(Mention party) {
    return erasedByNameAlone.contains(PartyFingerprint.of(filing, party).nameBits());
  }

  private static boolean keepsAttributes(Mention party, PartySlot slot) {
    return !slot.body().attrs().isEmpty()
        && slot.body().attrs().entrySet().stream()
            .allMatch(it -> it.getValue().equals(party.attrs().get(it.getKey())));
  }

  private boolean isCorrection(Mention party, PartySlot slot) {
    return mayCorrect(party, slot) && !PartyComparison.areStrangers(party, slot.body());
  }

  /**
   * Another body of the same revision is a conflict. Only a whole line can show that it has moved.
   */
  private boolean mayCorrect(Mention party, PartySlot slot) {
    return (isWhole
            || slot.body().revision() != party.revision()
            || slot.body().id().equals(party.id()))
        && (isPast || !hasErasedNamesakeInDoubt(slot.body()));
  }

  /** What looks like a correction of this body may then be the erased party's. */
  private boolean hasErasedNamesakeInDoubt(Mention stored) {
    if (slots.erased().isEmpty()) {
      return false;
    }
    int name = PartyFingerprint.of(filing, stored).nameBits();
    return erasedByNameAlone.contains(name)
        || new Candidates(slots.find(Index.ERASED_NAME, name))
            .first(erased -> !absent.contains(erased.number()))
            .isPresent();
  }

  /** Pairs those that have one key and pass the test. Parties that have not moved choose first. */
  private void match(
      Index index, ToLongFunction<Mention> keyOf, BiPredicate<Mention, PartySlot> test) {
    if (slots.isEmpty(index)) {
      return;
    }
    Map<Integer, Long> keysOfMoved = new TreeMap<>();
    for (int place : List.copyOf(unmatched.keySet())) {
      Mention party = unmatched.get(place);
      long key = keyOf.applyAsLong(party);
      if (!taken.contains(place)
          && slots.has(index, key, place)
          && test.test(party, slots.get(place))) {
        pair(place, slots.get(place));
      } else {
        keysOfMoved.put(place, key);
      }
    }
    Map<Long, Candidates> byKey = new HashMap<>();
    keysOfMoved.forEach(
        (place, key) ->
            byKey
                .computeIfAbsent(key, absent -> new Candidates(slots.find(index, key)))
                .first(slot -> test.test(unmatched.get(place), slot))
                .ifPresent(slot -> pair(place, slot)));
  }

  private void pair(int place, PartySlot slot) {
    numbers.put(place, slot.number());
    taken.add(slot.number());
    Mention party = unmatched.remove(place);
    if (slot.fingerprint() != null
        && !slot.fingerprint().equals(PartyFingerprint.of(filing, party))) {
      erasedByNameAlone.add(slot.fingerprint().nameBits());
    }
  }

  /** The first slots of one key that no party has taken. */
  private final class Candidates {
    private final List<PartySlot> window = new ArrayList<>();
    private final Iterator<PartySlot> rest;

    Candidates(Iterator<PartySlot> all) {
      rest = all;
    }

    Optional<PartySlot> first(Predicate<PartySlot> test) {
      window.removeIf(slot -> taken.contains(slot.number()));
      while (window.size() < MAX_COMPARISONS && rest.hasNext()) {
        PartySlot slot = rest.next();
        if (!taken.contains(slot.number())) {
          window.add(slot);
        }
      }
      return window.stream().filter(test).findFirst();
    }
  }
}
