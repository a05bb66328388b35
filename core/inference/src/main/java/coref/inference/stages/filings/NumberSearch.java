package coref.inference.stages.filings;

import static coref.inference.stages.filings.NumberNotes.ALWAYS_ASKED;
import static coref.inference.stages.filings.NumberNotes.ASKED_AHEAD;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Chooses, round after round, which numbers of a filing to ask for. It follows each run of numbers
 * in use to its end, and the {@link NumberNotes} to each run that begins after a gap. No number is
 * asked for twice, and how many are asked for depends on how many are in use, not on how high they
 * are.
 */
public final class NumberSearch {
  /** A run that goes on is followed so many times as far as it has come. */
  private static final int GROWTH = 3;

  /** Ascending. */
  private int[] asked = {};

  /** The numbers for the next round, which then count as asked. None if all slots are known. */
  public int[] next(List<SentParty> parties, List<PartySlot> found, List<SentParty> plain) {
    IntSet wanted = new IntOpenHashSet();
    IntConsumer want =
        number -> {
          if (!wasAsked(number)) {
            wanted.add(number);
          }
        };
    if (asked.length == 0) {
      IntStream.rangeClosed(NumberNotes.ROOT, ALWAYS_ASKED).forEach(want);
      // That leaves room for a few parties that have left.
      parties.stream()
          .mapToInt(party -> party.id().number())
          .forEach(place -> IntStream.range(place, place + ALWAYS_ASKED).forEach(want));
    }
    found.stream().filter(it -> it.number() < 0).forEach(it -> NumberNotes.forEachChild(it, want));
    followRuns(
        IntStream.concat(
                found.stream().mapToInt(PartySlot::number).filter(number -> number > 0),
                plain.stream().mapToInt(party -> party.id().number()))
            .sorted()
            .toArray(),
        want);
    int[] next = wanted.intStream().sorted().toArray();
    asked = IntStream.concat(Arrays.stream(asked), Arrays.stream(next)).sorted().toArray();
    return next;
  }

  private void followRuns(int[] inUse, IntConsumer want) {
    int first = 0;
    for (int i = 0; i < inUse.length; i++) {
      int number = inUse[i];
      boolean endsRun = i == inUse.length - 1 || inUse[i + 1] > number + ASKED_AHEAD;
      if (!IntStream.rangeClosed(number + 1, number + ASKED_AHEAD).allMatch(this::wasAsked)) {
        int ahead = ASKED_AHEAD + (endsRun ? GROWTH * (number - inUse[first]) : 0);
        IntStream.rangeClosed(number + 1, number + ahead).forEach(want);
      }
      first = endsRun ? i + 1 : first;
    }
  }

  private boolean wasAsked(int number) {
    return Arrays.binarySearch(asked, number) >= 0;
  }

  /** About what it takes in memory. */
  public long bytes() {
    return 128 + (long) Integer.BYTES * asked.length;
  }

  public void writeTo(ByteWriter out) {
    out.varint(asked.length);
    for (int i = 0; i < asked.length; i++) {
      out.signed((long) asked[i] - (i == 0 ? 0 : asked[i - 1]));
    }
  }

  public static NumberSearch readFrom(ByteReader in) {
    NumberSearch search = new NumberSearch();
    search.asked = new int[in.count()];
    for (int i = 0; i < search.asked.length; i++) {
      search.asked[i] = (int) in.signed() + (i == 0 ? 0 : search.asked[i - 1]);
    }
    return search;
  }
}
