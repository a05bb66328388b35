package coref.inference.stages.filings;

import coref.model.mentions.FilingBoundaries;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** Puts the parties that one pass has of a filing together as lines, and those in order. */
public final class FilingLines {
  /** A replay follows the order of the first epochs. */
  private static final Comparator<SentParty> BY_VERSION =
      Comparator.comparingLong(SentParty::epoch)
          .thenComparing(it -> it.body().isTombstone())
          .thenComparing(it -> it.body().isWithdrawal())
          .thenComparingLong(SentParty::turn)
          .thenComparing(SentParty::isPlain)
          // The longest first, so that a shorter one of its revision is seen to leave somebody out.
          .thenComparingInt(it -> it.isPlain() ? 0 : -PartyId.markOf(it.body()));

  private static final Comparator<SentParty> BY_BYTES =
      Comparator.comparing(SentParty::row, Arrays::compareUnsigned);

  private FilingLines() {}

  /**
   * @param parties in the order in which they were read
   * @param out takes what is to be admitted, with its epoch
   */
  public static void number(
      FilingRoster roster,
      List<SentParty> parties,
      List<SentParty> plain,
      ObjLongConsumer<Mention> out) {
    Map<SentParty, List<SentParty>> byVersion = new TreeMap<>(BY_VERSION);
    Stream.concat(parties.stream(), afterTheirLines(plain, parties))
        .forEach(party -> byVersion.computeIfAbsent(party, absent -> new ArrayList<>()).add(party));
    Map<Long, List<Integer>> erasuresByEpoch = new HashMap<>();
    for (SentParty party : parties) {
      if (party.body().isTombstone()) {
        roster.expectErasure(party.id().number());
        erasuresByEpoch
            .computeIfAbsent(party.epoch(), absent -> new ArrayList<>())
            .add(party.id().number());
      }
    }
    // Version 0.4.0 numbered all lines of an epoch before it erased.
    parties.stream().filter(SentParty::isPast).forEach(it -> erasuresByEpoch.remove(it.epoch()));
    byVersion.forEach(
        (first, version) -> {
          Optional.ofNullable(erasuresByEpoch.remove(first.epoch()))
              .ifPresent(numbers -> numbers.forEach(roster::eraseOnceStored));
          if (first.body().isTombstone()) {
            version.forEach(erased -> roster.erase(erased.id().number()));
          } else if (first.body().isWithdrawal()) {
            version.forEach(one -> roster.withdraw(one.id().number(), one.body()));
          } else if (first.isPlain()) {
            version.sort(BY_BYTES);
            version.forEach(one -> roster.put(one.id().number(), one.body()));
          } else {
            for (List<SentParty> line : linesOf(version)) {
              roster.add(
                  byPlace(line), first.isPast(), mention -> out.accept(mention, first.epoch()));
            }
          }
        });
  }

  /**
   * A plain mention that may have come in one of the lines is no earlier state of the filing, even
   * if it has a lower revision. Version 0.4.0 showed it to no line of its epoch.
   */
  private static Stream<SentParty> afterTheirLines(List<SentParty> plain, List<SentParty> parties) {
    if (plain.isEmpty()) {
      return Stream.empty();
    }
    Map<Long, NavigableSet<Long>> turnsByEpoch = new HashMap<>();
    for (SentParty party : parties) {
      if (!party.body().isTombstone() && PartyId.isBesideNumberedParty(party.body())) {
        turnsByEpoch
            .computeIfAbsent(party.epoch(), absent -> new TreeSet<>())
            .add(party.isPast() ? Long.MAX_VALUE : party.turn());
      }
    }
    return plain.stream()
        .map(
            one ->
                Optional.ofNullable(turnsByEpoch.get(one.epoch()))
                    .map(turns -> turns.ceiling(one.turn()))
                    .map(one::inTurn)
                    .orElse(one));
  }

  /** The lines that have come whole, each once, and then what the pieces of others come to. */
  private static List<List<SentParty>> linesOf(List<SentParty> version) {
    int size = Math.max(1, Math.abs(PartyId.markOf(version.get(0).body())));
    List<List<SentParty>> runs = new ArrayList<>();
    FilingBoundaries boundaries = new FilingBoundaries();
    for (SentParty party : version) {
      if (!boundaries.continuesLine(party.body())) {
        runs.add(new ArrayList<>());
      }
      runs.get(runs.size() - 1).add(party);
    }
    Set<List<SentParty>> whole = new TreeSet<>(FilingLines::compare);
    Set<SentParty> pieces = new TreeSet<>(BY_BYTES);
    for (List<SentParty> run : runs) {
      if (run.size() == size) {
        whole.add(run);
      } else {
        pieces.addAll(run);
      }
    }
    List<List<SentParty>> lines = new ArrayList<>(whole);
    lines.addAll(joined(pieces));
    return lines;
  }

  private static int compare(List<SentParty> one, List<SentParty> other) {
    return Arrays.compare(one.toArray(SentParty[]::new), other.toArray(SentParty[]::new), BY_BYTES);
  }

  /** A place may have several bodies. The n-th of each place make a line. */
  private static List<List<SentParty>> joined(Set<SentParty> pieces) {
    List<List<SentParty>> lines = new ArrayList<>();
    Map<Integer, Integer> bodiesByPlace = new HashMap<>();
    for (SentParty party : pieces) {
      int line = bodiesByPlace.merge(party.id().number(), 1, Integer::sum) - 1;
      if (line == lines.size()) {
        lines.add(new ArrayList<>());
      }
      lines.get(line).add(party);
    }
    return lines;
  }

  private static NavigableMap<Integer, Mention> byPlace(List<SentParty> line) {
    NavigableMap<Integer, Mention> parties = new TreeMap<>();
    line.forEach(party -> parties.put(party.id().number(), party.body()));
    return parties;
  }
}
