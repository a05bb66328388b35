package coref.inference.stages.admission;

import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.ConflictCause;
import coref.inference.schema.ErasedId;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Numbers the parties of one filing, line after line. The first line numbers them by their places.
 * In any other, a party keeps its number wherever it stands, and a new party gets one that was
 * never in use. A higher revision withdraws the parties that it leaves out. See
 * journal/parties-of-a-filing.md.
 */
final class FilingRoster {
  /**
   * The further field of a withdrawal that makes its mention a conflict too. It has the {@link
   * BodyFingerprint} of the body that was sent in its place.
   */
  static final String REPLACED_BY = "replaced_by";

  private final String filing;
  private final NavigableMap<Integer, PartySlot> slots = new TreeMap<>();

  /** The highest revision that had no party to number. */
  private long emptiedIn = Withdrawal.NO_REVISION;

  FilingRoster(String filing, Collection<PartySlot> inUse) {
    this.filing = filing;
    for (PartySlot slot : inUse) {
      if (slot.number() == PartyId.EMPTY_LIST) {
        emptiedIn = slot.firstKept();
      } else if (slot.number() != PartyId.GAP_NOTE) {
        slots.put(slot.number(), slot);
      }
    }
  }

  /**
   * Gives the parties under their ids, and the withdrawals.
   *
   * @param line parties of one revision, by their places. It may be only a part of a line
   */
  void add(NavigableMap<Integer, Mention> line, Consumer<Mention> out) {
    Mention first = line.firstEntry().getValue();
    long revision = first.revision();
    if (PartyId.isEmptyList(first)) {
      omitAll(revision, out);
      return;
    }
    int mark = PartyId.markOf(first);
    boolean isWhole = line.size() == Math.abs(mark);
    NavigableMap<Integer, Integer> numbers =
        new PartyMatching(filing, line, isWhole, slots).numbers();
    // It may be another source's filing under the same id.
    boolean hasOnlyStrangers =
        numbers.isEmpty() && isWhole && (first.load() == 0 || first.guarded());
    long latest = mark > 0 ? Math.max(latestRevision(), emptiedIn) : Withdrawal.NO_REVISION;
    boolean isOutdated = revision < latest;
    Set<Integer> taken = new HashSet<>(numbers.values());
    // An outdated line may name an erased party otherwise, and none of its new parties is served.
    boolean dropsNewParties =
        isOutdated
            && slots.values().stream()
                .filter(slot -> slot.erased() != null)
                .anyMatch(slot -> slot.fingerprint() == null || !taken.contains(slot.number()));
    boolean isHighest =
        slots.values().stream()
            .allMatch(it -> it.body() == null || it.body().revision() <= revision);
    line.forEach(
        (place, party) -> {
          PartySlot there = slots.get(place);
          boolean competes = isOutdated ? hasOnlyStrangers : isWhole || revision == 0;
          boolean staysInPlace =
              there == null
                  || (competes && there.isListed() && there.body().revision() >= revision);
          if (!numbers.containsKey(place) && staysInPlace && taken.add(place)) {
            numbers.put(place, place);
          }
        });
    boolean isOtherLine = isWhole && mark > 0 && !isOutdated && differsUnnoticed(line, numbers);
    int unused =
        1 + Math.max(slots.isEmpty() ? 0 : slots.lastKey(), taken.stream().reduce(0, Math::max));
    for (var party : line.entrySet()) {
      int number = numbers.getOrDefault(party.getKey(), unused);
      boolean isNew = !slots.containsKey(number);
      if (isNew && dropsNewParties) {
        continue;
      }
      unused = Math.max(unused, number + 1);
      taken.add(number);
      if (isNew || isWorthSending(party.getValue(), slots.get(number), isHighest)) {
        send(number, party.getValue(), out);
      }
      if (isNew && isOutdated) {
        omit(slots.get(number), latest, null, out);
      }
    }
    for (PartySlot slot : List.copyOf(slots.values())) {
      if (mark > 0 && !taken.contains(slot.number()) && isOlder(slot, revision)) {
        omit(
            slot,
            revision,
            hasOnlyStrangers && slot.isListed() ? line.get(slot.number()) : null,
            out);
      }
    }
    // A piece of a line shows only how many parties the whole has.
    if (isOtherLine
        || (!isWhole
            && mark > 0
            && !isOutdated
            && !PartyId.isBesideNumberedParty(first)
            && servedIn(revision).count() > mark)) {
      reportOtherLine(line, out);
    }
    PartyId.noteOfGap(filing, slots.navigableKeySet()).ifPresent(out);
  }

  /**
   * Whether the line leaves out or changes a party of its own revision, and yet none of its parties
   * makes a conflict under the id of its place, which is where a receipt looks.
   */
  private boolean differsUnnoticed(
      NavigableMap<Integer, Mention> line, Map<Integer, Integer> numbers) {
    Mention first = line.firstEntry().getValue();
    Map<Integer, Integer> places = new HashMap<>();
    numbers.forEach((place, number) -> places.put(number, place));
    boolean differs = false;
    for (PartySlot slot : servedIn(first.revision()).toList()) {
      Integer place = places.get(slot.number());
      if (place == null) {
        differs |= !PartyId.isBesideNumberedParty(first);
      } else if (first.load() == 0 && isRival(line.get(place), slot.body())) {
        if (place == slot.number()) {
          return false;
        }
        differs = true;
      }
    }
    return differs;
  }

  private Stream<PartySlot> servedIn(long revision) {
    return slots.values().stream()
        .filter(
            slot -> slot.isListed() && !slot.isWithdrawn() && slot.body().revision() == revision);
  }

  private static boolean isRival(Mention party, Mention stored) {
    return BodyFingerprint.of(party.withIds(stored.id(), party.doc()))
        != BodyFingerprint.of(stored);
  }

  /** The withdrawal covers no revision. It only has admission list the conflict. */
  private void reportOtherLine(NavigableMap<Integer, Mention> line, Consumer<Mention> out) {
    line.keySet().stream()
        .filter(place -> slots.containsKey(place) && slots.get(place).body() != null)
        .findFirst()
        .map(line::get)
        .ifPresent(
            party ->
                out.accept(
                    withdrawal(
                        party.id(),
                        Withdrawal.NO_REVISION,
                        Map.of(ConflictCause.OTHER_LINE, ConflictCause.otherLineOf(party)))));
  }

  /** The revision is noted, since a lower one may still arrive. */
  private void omitAll(long revision, Consumer<Mention> out) {
    for (PartySlot slot : List.copyOf(slots.values())) {
      if (isOlder(slot, revision)) {
        omit(slot, revision, /* stranger= */ null, out);
      }
    }
    emptiedIn = Math.max(emptiedIn, revision);
    String id = new PartyId(filing, PartyId.EMPTY_LIST).format();
    out.accept(Mention.withdrawal(id, revision - 1, Mention.LAST_TICKET));
  }

  private static boolean isOlder(PartySlot slot, long revision) {
    return slot.body() != null && slot.body().revision() < revision && slot.firstKept() < revision;
  }

  /** Notes an erasure that admission will apply before the next line. */
  void erase(int number) {
    PartySlot slot = slots.get(number);
    if (slot == null || slot.erased() == null) {
      ErasedId erased =
          new ErasedId(new PartyId(filing, number).format())
              .named(slot == null ? null : slot.body());
      slots.put(number, new PartySlot(number, null, Withdrawal.NO_REVISION, false, erased));
    }
  }

  /**
   * Versions before 0.4.0 numbered each revision by place. So a number may have had another party
   * in a lower revision, and a body of that revision must neither give an erasure its fingerprint,
   * nor make a conflict if it says nothing new.
   */
  private static boolean isWorthSending(Mention party, PartySlot slot, boolean isHighest) {
    if (slot.body() == null) {
      return isHighest || slot.erased() == null || slot.fingerprint() != null;
    }
    return party.revision() >= slot.body().revision()
        || party.id().equals(slot.body().id())
        || !PartyMatching.contentOf(party).equals(PartyMatching.contentOf(slot.body()));
  }

  /** The revision of the whole filing. A single party may have been given a higher one. */
  private long latestRevision() {
    return slots.values().stream()
        .filter(PartySlot::isListed)
        .mapToLong(slot -> slot.body().revision())
        .min()
        .orElseGet(
            () ->
                slots.values().stream()
                    .filter(slot -> slot.fingerprint() != null)
                    .mapToLong(slot -> slot.erased().revision())
                    .max()
                    .orElse(Withdrawal.NO_REVISION));
  }

  private void send(int number, Mention party, Consumer<Mention> out) {
    Mention numbered =
        party.without(PartyId.MARK).withIds(new PartyId(filing, number).format(), party.doc());
    put(number, numbered);
    out.accept(numbered);
  }

  /** Notes a body that admission will store before the next line. */
  void put(int number, Mention numbered) {
    PartySlot known = slots.get(number);
    slots.put(
        number,
        known == null
            ? new PartySlot(number, numbered, Withdrawal.NO_REVISION, false, null)
            : known.with(numbered));
  }

  /** {@code stranger} is null unless the party is to be listed as a conflict. */
  private void omit(PartySlot slot, long revision, Mention stranger, Consumer<Mention> out) {
    slots.put(slot.number(), slot.omittedBy(revision));
    Map<String, String> cause =
        stranger == null
            ? Map.of()
            : Map.of(REPLACED_BY, Long.toString(BodyFingerprint.of(stranger)));
    out.accept(withdrawal(new PartyId(filing, slot.number()).format(), revision - 1, cause));
  }

  private static Mention withdrawal(String id, long upToRevision, Map<String, String> cause) {
    return new Mention(id, null, Mention.Type.PERSON, "", Map.of(), null, upToRevision, cause)
        .withTicket(Mention.LAST_TICKET);
  }
}
