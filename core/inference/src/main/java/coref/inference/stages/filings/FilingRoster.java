package coref.inference.stages.filings;

import static java.util.stream.Collectors.toSet;

import coref.inference.schema.BodyFingerprint;
import coref.inference.schema.ConflictCause;
import coref.inference.schema.ErasedId;
import coref.inference.schema.Withdrawal;
import coref.inference.stages.filings.PartySlots.Index;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.model.mentions.WithheldParties;
import coref.model.mentions.WithheldParties.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Numbers the parties of one filing, line after line. The first line numbers them by their places.
 * In any other:
 *
 * <table>
 *   <caption>What becomes of a party</caption>
 *   <tr><td>It matches a stored one<td>It keeps that number, wherever it stands
 *   <tr><td>It has the name of an erased one<td>It stays erased
 *   <tr><td>It matches nobody, and every erased one is matched<td>It gets an unused number
 *   <tr><td>It matches nobody, and an erased one is not matched<td>It is {@linkplain
 *       WithheldParties withheld}
 *   <tr><td>A whole line of a higher revision leaves it out<td>It is withdrawn
 * </table>
 *
 * <p>A piece of a line may add and correct parties, but withdraws none. The work for a line grows
 * with that line and with the parties that it withdraws. See journal/parties-of-a-filing.md.
 */
public final class FilingRoster {
  /**
   * The further field of a withdrawal that makes its mention a conflict too. It has the {@link
   * BodyFingerprint} of the body that was sent in its place.
   */
  public static final String REPLACED_BY = "replaced_by";

  private final String filing;
  private final BiPredicate<Mention, Mention> beats;
  private final PartySlots slots = new PartySlots();
  private final Set<Integer> erasedOnceStored = new HashSet<>();
  private final Set<Integer> erasedLater = new HashSet<>();

  /** The highest revision that was noted under {@link PartyId#EMPTY_LIST}. */
  private long noted = Withdrawal.NO_REVISION;

  /** All numbers below this one are in use. */
  private int lowestUnused = 1;

  /**
   * @param beats whether admission ranks one body above another of its revision
   */
  public FilingRoster(
      String filing, Collection<PartySlot> inUse, BiPredicate<Mention, Mention> beats) {
    this.beats = beats;
    this.filing = filing;
    for (PartySlot slot : inUse) {
      if (slot.number() == PartyId.EMPTY_LIST) {
        noted = Math.max(noted, slot.firstKept());
      } else if (slot.number() > 0) {
        slots.put(slot);
      }
    }
  }

  /**
   * Gives the parties under their ids, and the withdrawals.
   *
   * @param line parties of one revision, by their places. It may be only a piece of a line
   * @param isPast whether it is replayed, and version 0.4.0 has numbered it
   */
  public void add(NavigableMap<Integer, Mention> line, boolean isPast, Consumer<Mention> out) {
    Mention first = line.firstEntry().getValue();
    if (PartyId.isEmptyList(first)) {
      slots.listedBefore(first.revision()).forEach(it -> omit(it, first.revision(), null, out));
      note(first.revision(), out);
    } else {
      new Line(line, isPast, out).admit();
    }
  }

  /** One line, while it is numbered. */
  private final class Line {
    private final NavigableMap<Integer, Mention> parties;
    private final Consumer<Mention> out;
    private final Mention first;
    private final long revision;
    private final boolean isWhole;
    private final boolean isPast;
    private final long latest;
    private final boolean isOutdated;

    /** Whether it says which parties the filing has now. */
    private final boolean isCurrent;

    private final PartyMatching matching;

    /** By place. */
    private final NavigableMap<Integer, Integer> numbers;

    private final Set<Integer> taken;

    /** It may then be another source's filing under the same id. */
    private final boolean hasOnlyStrangers;

    Line(NavigableMap<Integer, Mention> line, boolean isPast, Consumer<Mention> out) {
      this.isPast = isPast;
      this.parties = new TreeMap<>(line);
      this.out = out;
      first = line.firstEntry().getValue();
      revision = first.revision();
      int mark = PartyId.markOf(first);
      isWhole = line.size() == Math.abs(mark);
      latest = mark > 0 ? Math.max(slots.latestRevision(), noted) : Withdrawal.NO_REVISION;
      isOutdated = revision < latest;
      isCurrent = isWhole && mark > 0 && !isOutdated;
      matching = new PartyMatching(filing, line, isWhole, slots, absentFrom(revision), isPast);
      numbers = matching.numbers();
      taken = new HashSet<>(numbers.values());
      hasOnlyStrangers = numbers.isEmpty() && isWhole && (first.load() == 0 || first.guarded());
    }

    void admit() {
      if (!isPast || isOutdated) {
        withholdDoubtful();
      }
      keepPlaces();
      boolean isOtherLine = isCurrent && differsUnnoticed();
      giveUnusedNumbers();
      numbers.forEach((place, number) -> send(parties.get(place), number));
      if (isCurrent) {
        omitOthers();
      }
      if (isOtherLine) {
        reportOtherLine();
      }
    }

    private void withholdDoubtful() {
      List<Integer> doubtful =
          parties.keySet().stream()
              .filter(it -> !numbers.containsKey(it) && matching.mayBeErased(parties.get(it)))
              .toList();
      withhold(doubtful, Reason.MAY_BE_ERASED);
    }

    private void withhold(List<Integer> places, Reason reason) {
      places.forEach(parties::remove);
      // A party that only an outdated line has would not be served, whoever it is.
      if (!places.isEmpty() && (!isOutdated || hasOnlyStrangers)) {
        WithheldParties.report(first, places, reason).forEach(out);
      }
    }

    /** A new party takes the number of its place if that is free, or competes for it. */
    private void keepPlaces() {
      boolean competes = isOutdated ? hasOnlyStrangers : isWhole || revision == 0;
      for (int place : parties.keySet()) {
        PartySlot there = slots.get(place);
        boolean staysInPlace =
            there == null
                || (there.body() == null && there.erased() == null)
                || (competes && there.isListed() && there.body().revision() >= revision);
        if (!numbers.containsKey(place) && staysInPlace && taken.add(place)) {
          numbers.put(place, place);
        }
      }
    }

    /** After the highest number, and once there is no room left there, in the gaps. */
    private void giveUnusedNumbers() {
      int highest = taken.stream().reduce(slots.highestNumber(), Math::max);
      List<Integer> withoutNumber = new ArrayList<>();
      for (int place : parties.keySet()) {
        if (!numbers.containsKey(place)) {
          int number = highest < PartyId.MAX_NUMBER || isPast ? ++highest : firstGap();
          if (number > PartyId.MAX_NUMBER && !isPast) {
            withoutNumber.add(place);
          } else {
            numbers.put(place, number);
            taken.add(number);
          }
        }
      }
      withhold(withoutNumber, Reason.NO_NUMBER_LEFT);
    }

    private int firstGap() {
      while (slots.get(lowestUnused) != null || taken.contains(lowestUnused)) {
        lowestUnused++;
      }
      return lowestUnused;
    }

    private void send(Mention party, int number) {
      PartyId id = new PartyId(filing, number);
      PartySlot slot = slots.get(number);
      if (slot == null || (slot.body() == null && slot.erased() == null)) {
        NumberNotes.ofGap(id, slots.storedBefore(number)).forEach(out);
      }
      if (slot == null || slot.body() == null || saysAnything(party, slot.body())) {
        Mention numbered = party.without(PartyId.MARK).withIds(id.format(), party.doc());
        // As in admission, a later command's body replaces a withdrawn one. In 0.4.0 it did not.
        if (!isPast && slot != null && slot.isReplacedBy(numbered)) {
          slots.put(new PartySlot(number, null, slot.firstKept(), false, null));
        }
        put(number, numbered);
        out.accept(numbered);
      } else if (party.load() > 0 || party.ticket() > 0) {
        // The command still brings the party back, if an earlier one has withdrawn it.
        out.accept(slot.body().withTicket(Math.max(party.load(), party.ticket())));
      }
      PartySlot sent = slots.get(number);
      if (isOutdated && sent.isListed() && sent.body().revision() < latest) {
        omit(sent, latest, null, out);
      }
    }

    private void omitOthers() {
      for (PartySlot slot : slots.listedBefore(revision)) {
        omit(slot, revision, hasOnlyStrangers ? parties.get(slot.number()) : null, out);
      }
      // A late line of a lower revision must bring back none of the former parties.
      if (!slots.isEmpty(Index.FORMER_TYPE) || slots.latestRevision() != revision) {
        note(revision, out);
      }
    }

    /**
     * Whether the line leaves out or changes a party of its own revision, and yet none of its
     * parties makes a conflict under the id of its place, which is where a receipt looks.
     */
    private boolean differsUnnoticed() {
      boolean differs =
          !PartyId.isBesideNumberedParty(first)
              && slots.anyMatch(
                  Index.SERVED_REVISION, revision, it -> !taken.contains(it.number()));
      for (Map.Entry<Integer, Integer> party : numbers.entrySet()) {
        int number = party.getValue();
        if (first.load() == 0
            && slots.has(Index.SERVED_REVISION, revision, number)
            && isRival(parties.get(party.getKey()), slots.get(number).body())) {
          if (party.getKey() == number) {
            return false;
          }
          differs = true;
        }
      }
      return differs;
    }

    /** The withdrawal covers no revision. It only has admission list the conflict. */
    private void reportOtherLine() {
      parties.keySet().stream()
          .filter(place -> slots.get(place) != null && slots.get(place).body() != null)
          .findFirst()
          .map(parties::get)
          .ifPresent(
              party ->
                  out.accept(
                      withdrawal(
                          party.id(),
                          Withdrawal.NO_REVISION,
                          Map.of(ConflictCause.OTHER_LINE, ConflictCause.otherLineOf(party)))));
    }
  }

  private static boolean isRival(Mention party, Mention stored) {
    return BodyFingerprint.of(party.withIds(stored.id(), party.doc()))
        != BodyFingerprint.of(stored);
  }

  /**
   * Versions before 0.4.0 numbered each revision by place. So a number may have had another party
   * in a lower revision, and a body of that revision must make no conflict if it says nothing new.
   */
  private static boolean saysAnything(Mention party, Mention stored) {
    return party.revision() >= stored.revision()
        || party.id().equals(stored.id())
        || PartySlots.contentOf(party) != PartySlots.contentOf(stored);
  }

  /**
   * Notes an erasure that a replay has after some of its lines. A salvage replays them on rows that
   * may have it already.
   */
  void expectErasure(int number) {
    PartySlot slot = slots.get(number);
    if (slot != null && slot.fingerprint() != null) {
      erasedLater.add(number);
    }
  }

  /** A party that was erased later is not in a line of a higher revision than its last body. */
  private Set<Integer> absentFrom(long revision) {
    return erasedLater.stream()
        .filter(number -> slots.get(number).erased().revision() < revision)
        .collect(toSet());
  }

  /**
   * Notes an erasure of the epoch whose lines follow. It may have come before any of them but the
   * one that has brought the party.
   */
  void eraseOnceStored(int number) {
    PartySlot slot = slots.get(number);
    if (slot != null && (slot.body() != null || slot.erased() != null)) {
      erase(number);
    } else {
      erasedOnceStored.add(number);
    }
  }

  /** Notes an erasure that admission will apply before the next line. */
  void erase(int number) {
    erasedLater.remove(number);
    erasedOnceStored.remove(number);
    PartySlot slot = slots.get(number);
    if (slot == null || slot.erased() == null) {
      ErasedId erased =
          new ErasedId(new PartyId(filing, number).format())
              .named(slot == null ? null : slot.body());
      slots.put(new PartySlot(number, null, Withdrawal.NO_REVISION, false, erased));
    }
  }

  /** Notes a sender's withdrawal that admission will apply before the next line. */
  void withdraw(int number, Mention withdrawal) {
    PartySlot slot = slots.get(number);
    if (withdrawal.revision() != Withdrawal.NO_REVISION
        && (slot == null || slot.erased() == null)) {
      slots.put(
          (slot == null ? new PartySlot(number, null, Withdrawal.NO_REVISION, false, null) : slot)
              .withdrawnBy(withdrawal));
    }
  }

  /** Notes a body that admission will store before the next line. */
  void put(int number, Mention numbered) {
    PartySlot known = slots.get(number);
    slots.put(
        known == null
            ? new PartySlot(number, numbered, Withdrawal.NO_REVISION, false, null)
            : known.with(numbered, beats));
    if (erasedOnceStored.contains(number)) {
      erase(number);
    }
  }

  private void note(long revision, Consumer<Mention> out) {
    if (revision > noted) {
      noted = revision;
      String id =
          slots.highestNumber() == 0
              ? PartyId.anonymousNoteOf(filing)
              : new PartyId(filing, PartyId.EMPTY_LIST).format();
      out.accept(Mention.withdrawal(id, revision - 1, Mention.LAST_TICKET));
    }
  }

  /** {@code stranger} is null unless the party is to be listed as a conflict. */
  private void omit(PartySlot slot, long revision, Mention stranger, Consumer<Mention> out) {
    slots.put(slot.omittedBy(revision));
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
