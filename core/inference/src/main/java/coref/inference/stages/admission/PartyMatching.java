package coref.inference.stages.admission;

import coref.inference.schema.PartyFingerprint;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.FilingJson;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the parties of one line of a filing among the numbers that the filing has in use. The
 * surest rule goes first. A doubtful party is left unmatched: a new number loses no body, whereas a
 * wrong one would put a stranger under the decisions on that number.
 */
final class PartyMatching {
  /** Bounds the time for a long filing in which every party has changed. */
  private static final int MAX_COMPARISONS = 64;

  private static final int MAX_ERASED_IN_A_ROW = 3;

  private final boolean isWhole;
  private final NavigableMap<Integer, Mention> parties;
  private final NavigableMap<Integer, PartySlot> free;
  private final NavigableMap<Integer, Integer> numbers = new TreeMap<>();

  /** Both are by their numbers, which for the parties are their places in the line. */
  PartyMatching(
      String filing,
      NavigableMap<Integer, Mention> line,
      boolean isWhole,
      NavigableMap<Integer, PartySlot> slots) {
    this.isWhole = isWhole;
    parties = new TreeMap<>(line);
    free = new TreeMap<>(slots);
    long revision = line.firstEntry().getValue().revision();
    // The first line of a filing may come in pieces, and may name a party twice.
    boolean isPieceOfFirstLine =
        !isWhole
            && slots.values().stream()
                .allMatch(it -> it.body() == null || it.body().revision() == revision);
    if (isPieceOfFirstLine) {
      parties.keySet().retainAll(slots.keySet());
    }
    // A party that is named twice may have a withdrawn number too, which a repeat must not take.
    match(
        slot ->
            slot.body() == null || slot.body().revision() != revision
                ? null
                : contentOf(slot.body()),
        PartyMatching::contentOf,
        (party, slot) -> true);
    match(
        slot -> slot.body() == null ? null : contentOf(slot.body()),
        PartyMatching::contentOf,
        (party, slot) -> true);
    // An erased party that has not changed must not pass for a namesake that has.
    match(
        PartySlot::fingerprint, party -> PartyFingerprint.of(filing, party), (party, slot) -> true);
    match(
        slot -> slot.body() == null ? null : PartyId.plainName(slot.body().name()),
        party -> PartyId.plainName(party.name()),
        (party, slot) ->
            mayCorrect(party, slot) && !PartyComparison.areStrangers(party, slot.body()));
    Map<Integer, Mention> furtherPieces = new TreeMap<>(isPieceOfFirstLine ? line : Map.of());
    furtherPieces.keySet().removeAll(slots.keySet());
    parties.putAll(furtherPieces);
    match(
        slot -> slot.fingerprint() == null ? null : slot.fingerprint().nameBits(),
        party -> PartyFingerprint.of(filing, party).nameBits(),
        (party, slot) -> true);
    parties.keySet().removeAll(furtherPieces.keySet());
    match(
        slot -> slot.body() == null ? null : slot.body().type(),
        Mention::type,
        (party, slot) ->
            mayCorrect(party, slot) && PartyComparison.isRespelled(party, slot.body()));
    matchBetweenNeighbours(
        slot -> slot.fingerprint() != null,
        (party, slot) -> slot.fingerprint().fitsRespelling(filing, party));
    // An erasure by an earlier version has kept no fingerprint, so the place alone decides.
    matchBetweenNeighbours(
        slot -> slot.body() == null && slot.fingerprint() == null, (party, slot) -> true);
  }

  /** For the place of each party that was found, its number. */
  NavigableMap<Integer, Integer> numbers() {
    return numbers;
  }

  /**
   * Another body of the same revision is a conflict. Only a whole line can show that it has moved.
   */
  private boolean mayCorrect(Mention party, PartySlot slot) {
    return isWhole
        || slot.body().revision() != party.revision()
        || slot.body().id().equals(party.id());
  }

  /** Pairs those that have one key and pass the test. Parties that have not moved choose first. */
  private void match(
      Function<PartySlot, Object> keyOfSlot,
      Function<Mention, Object> keyOfParty,
      BiPredicate<Mention, PartySlot> test) {
    if (parties.isEmpty() || free.isEmpty()) {
      return;
    }
    Map<Object, Set<PartySlot>> byKey = new HashMap<>();
    free.values()
        .forEach(
            slot ->
                byKey
                    .computeIfAbsent(keyOfSlot.apply(slot), key -> new LinkedHashSet<>())
                    .add(slot));
    for (boolean inPlace : List.of(true, false)) {
      for (int place : new ArrayList<>(parties.keySet())) {
        Mention party = parties.get(place);
        Set<PartySlot> alike = byKey.getOrDefault(keyOfParty.apply(party), new LinkedHashSet<>());
        (inPlace ? Stream.ofNullable(free.get(place)).filter(alike::contains) : alike.stream())
            .limit(MAX_COMPARISONS)
            .filter(slot -> test.test(party, slot))
            .findFirst()
            .ifPresent(
                slot -> {
                  alike.remove(slot);
                  pair(place, slot.number());
                });
      }
    }
  }

  /** Pairs a party that is otherwise new with a slot that lies between the same neighbours. */
  private void matchBetweenNeighbours(
      Predicate<PartySlot> isCandidate, BiPredicate<Mention, PartySlot> test) {
    TreeSet<Integer> candidates = new TreeSet<>();
    free.values().stream().filter(isCandidate).forEach(slot -> candidates.add(slot.number()));
    for (int place : new ArrayList<>(parties.keySet())) {
      Map.Entry<Integer, Integer> previous = numbers.lowerEntry(place);
      Map.Entry<Integer, Integer> next = numbers.higherEntry(place);
      int after = previous == null ? 0 : previous.getValue();
      int before = next == null ? Integer.MAX_VALUE : next.getValue();
      Stream.concat(
              Stream.of(place).filter(candidates::contains),
              candidates.tailSet(after, false).stream().limit(MAX_ERASED_IN_A_ROW))
          .filter(number -> after < number && number < before)
          .filter(number -> test.test(parties.get(place), free.get(number)))
          .findFirst()
          .ifPresent(
              number -> {
                candidates.remove(number);
                pair(place, number);
              });
    }
  }

  private void pair(int place, int number) {
    numbers.put(place, number);
    parties.remove(place);
    free.remove(number);
  }

  /** What a body says of its party, without what it has from the filing. */
  static Mention contentOf(Mention body) {
    Map<String, String> own = new HashMap<>(MentionJson.withoutLayout(body).extra());
    own.keySet().removeIf(key -> key.equals(FilingJson.OTHER_FIELDS) || Mention.isDateField(key));
    return new Mention("", null, body.type(), body.name(), body.attrs(), body.context(), 0, own);
  }
}
