package coref.inference.stages.admission;

import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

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

  FilingRoster(String filing, Collection<PartySlot> inUse) {
    this.filing = filing;
    inUse.forEach(slot -> slots.put(slot.number(), slot));
  }

  /**
   * Gives the parties under their ids, and the withdrawals.
   *
   * @param line parties of one revision, by their places. It may be only a part of a line
   */
  void add(NavigableMap<Integer, Mention> line, Consumer<Mention> out) {
    Mention first = line.firstEntry().getValue();
    long revision = first.revision();
    int mark = Integer.parseInt(first.extra().get(PartyId.MARK));
    boolean isWhole = line.size() == Math.abs(mark);
    NavigableMap<Integer, Integer> numbers = new PartyMatching(filing, line, slots).numbers();
    // It may be another source's filing under the same id.
    boolean hasOnlyStrangers =
        numbers.isEmpty() && isWhole && (first.load() == 0 || first.guarded());
    long latest = mark > 0 ? latestRevision() : Withdrawal.NO_REVISION;
    boolean isOutdated = revision < latest;
    Set<Integer> taken = new HashSet<>(numbers.values());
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
    int unused =
        1 + Math.max(slots.isEmpty() ? 0 : slots.lastKey(), taken.stream().reduce(0, Math::max));
    for (var party : line.entrySet()) {
      int number = numbers.containsKey(party.getKey()) ? numbers.get(party.getKey()) : unused++;
      taken.add(number);
      boolean isNew = !slots.containsKey(number);
      send(number, party.getValue(), out);
      if (isNew && isOutdated) {
        omit(slots.get(number), latest, null, out);
      }
    }
    for (PartySlot slot : List.copyOf(slots.values())) {
      if (mark > 0
          && !taken.contains(slot.number())
          && slot.body() != null
          && slot.body().revision() < revision
          && slot.firstKept() < revision) {
        omit(
            slot,
            revision,
            hasOnlyStrangers && slot.isListed() ? line.get(slot.number()) : null,
            out);
      }
    }
  }

  /** The revision of the whole filing. A single party may have been given a higher one. */
  private long latestRevision() {
    return slots.values().stream()
        .filter(PartySlot::isListed)
        .mapToLong(slot -> slot.body().revision())
        .min()
        .orElse(Withdrawal.NO_REVISION);
  }

  private void send(int number, Mention party, Consumer<Mention> out) {
    Mention numbered =
        party.without(PartyId.MARK).withIds(new PartyId(filing, number).format(), party.doc());
    PartySlot known = slots.get(number);
    slots.put(
        number,
        known == null
            ? new PartySlot(number, numbered, Withdrawal.NO_REVISION, PartyId.UNKNOWN_NAME)
            : known.with(numbered));
    out.accept(numbered);
  }

  /** {@code stranger} is null unless the party is to be listed as a conflict. */
  private void omit(PartySlot slot, long revision, Mention stranger, Consumer<Mention> out) {
    slots.put(slot.number(), slot.omittedBy(revision));
    Map<String, String> cause =
        stranger == null
            ? Map.of()
            : Map.of(REPLACED_BY, Long.toString(BodyFingerprint.of(stranger)));
    String id = new PartyId(filing, slot.number()).format();
    out.accept(
        new Mention(id, null, Mention.Type.PERSON, "", Map.of(), null, revision - 1, cause)
            .withTicket(Mention.LAST_TICKET));
  }
}
