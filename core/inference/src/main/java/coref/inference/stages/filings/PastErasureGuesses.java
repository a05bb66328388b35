package coref.inference.stages.filings;

import coref.inference.schema.PartyFingerprint;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which unmatched parties of a line version 0.4.0 took for erased ones. It served all others, so a
 * replay of its epochs has to repeat its guesses, or it would lose those. No other pass uses this.
 */
record PastErasureGuesses(String filing, PartySlots slots, NavigableMap<Integer, Mention> line) {
  private static final int MAX_ERASED_IN_A_ROW = 3;
  private static final int MAX_LENGTH = 127;
  private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz ";

  /** Adds them to the numbers that were found, which are by place. */
  void addTo(NavigableMap<Integer, Integer> numbers) {
    pairBetweenNeighbours(numbers, slot -> slot.fingerprint() != null, this::fitsRespelling);
    pairBetweenNeighbours(numbers, slot -> slot.fingerprint() == null, (party, slot) -> true);
  }

  private void pairBetweenNeighbours(
      NavigableMap<Integer, Integer> numbers,
      Predicate<PartySlot> isCandidate,
      BiPredicate<Mention, PartySlot> test) {
    TreeSet<Integer> candidates = new TreeSet<>(slots.erased());
    numbers.values().forEach(candidates::remove);
    candidates.removeIf(number -> !isCandidate.test(slots.get(number)));
    for (int place : line.keySet()) {
      Map.Entry<Integer, Integer> previous = numbers.lowerEntry(place);
      Map.Entry<Integer, Integer> next = numbers.higherEntry(place);
      int after = previous == null ? 0 : previous.getValue();
      int before = next == null ? Integer.MAX_VALUE : next.getValue();
      Stream.concat(
              Stream.of(place).filter(candidates::contains),
              candidates.tailSet(after, false).stream().limit(MAX_ERASED_IN_A_ROW))
          .filter(number -> !numbers.containsKey(place) && after < number && number < before)
          .filter(number -> test.test(line.get(place), slots.get(number)))
          .findFirst()
          .ifPresent(
              number -> {
                candidates.remove(number);
                numbers.put(place, number);
              });
    }
  }

  /** Whether its name is the erased one with a typo, or with a word or an initial more or less. */
  private boolean fitsRespelling(Mention party, PartySlot erased) {
    String name = String.join(" ", PartyId.plainWords(party.name()));
    int wanted = erased.fingerprint().nameBits();
    return name.length() < MAX_LENGTH
        && spellingsOf(name)
            .map(other -> named(party, other))
            .filter(other -> PartyFingerprint.of(filing, other).nameBits() == wanted)
            .anyMatch(other -> PartyComparison.isRespelled(other, named(party, name)));
  }

  private static Stream<String> spellingsOf(String name) {
    List<String> spellings = new ArrayList<>();
    int[] letters = (LETTERS + name).codePoints().distinct().toArray();
    for (int at = 0; at <= name.length(); at++) {
      String head = name.substring(0, at);
      String tail = name.substring(at);
      String rest = tail.isEmpty() ? "" : tail.substring(1);
      boolean beginsWord = at == 0 || head.endsWith(" ");
      spellings.add(head + rest);
      if (!rest.isEmpty()) {
        spellings.add(head + rest.charAt(0) + tail.charAt(0) + rest.substring(1));
      }
      if (beginsWord) {
        spellings.add(head + (tail.contains(" ") ? tail.substring(tail.indexOf(' ') + 1) : ""));
      }
      for (int codePoint : letters) {
        String letter = Character.toString(codePoint);
        spellings.add(head + letter + tail);
        spellings.add(head + letter + rest);
        if (beginsWord) {
          spellings.add(head + letter + " " + tail);
        }
      }
    }
    return spellings.stream().filter(it -> !it.isBlank());
  }

  private static Mention named(Mention party, String name) {
    return new Mention(party.id(), null, party.type(), name, Map.of(), null, 0, Map.of());
  }
}
