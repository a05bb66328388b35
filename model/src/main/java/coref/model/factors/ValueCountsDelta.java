package coref.model.factors;

import static coref.model.factors.ValueCounts.MOST_LEADERS;

import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;

/**
 * Works out what a slot would be after a change, without touching it or allocating. Its rows are
 * the slot's contenders, then the other values that the change touches. If the leaders change, any
 * value may be explained differently, and all of them become rows.
 */
final class ValueCountsDelta {
  private final ComparisonCache memo;
  private DisagreementCosts noise;

  private WeightedValue[] values = new WeightedValue[16];
  private long[] before = new long[16];
  private long[] after = new long[16];
  private int[] links = new int[16];
  private boolean[] leads = new boolean[16];
  private int rows;

  /** So many rows are the slot's first values, in their places. */
  private int copied;

  /** The leaders' rows. */
  private final int[] ranked = new int[MOST_LEADERS];

  private final int[] options = new int[MOST_LEADERS];
  private int leaders;

  long total;
  long terms;
  long dissent;
  long unrelated;

  ValueCountsDelta(ComparisonCache memo) {
    this.memo = memo;
  }

  /** The slot's score if the other's values were added (sign 1) or taken away (sign -1). */
  long score(SingleValuedFactor slot, SingleValuedFactor other, int sign) {
    noise = slot.noise;
    total = slot.mentions() + sign * other.mentions();
    long needed = ValueCounts.needed(total);
    count(slot, other, sign, slot.contenders(needed));
    rank(needed);
    int unchanged = 0;
    while (unchanged < Math.min(leaders, slot.leaders()) && ranked[unchanged] == unchanged) {
      unchanged++;
    }
    boolean anew = unchanged != leaders || leaders != slot.leaders();
    if (anew && copied < slot.distinct()) {
      count(slot, other, sign, slot.distinct());
      rank(needed);
    }
    long rivalry = 0;
    for (int rank = 0; rank < leaders; rank++) {
      int row = ranked[rank];
      leads[row] = true;
      links[row] =
          rank < unchanged ? links[row] : rank == 0 ? ValueComparison.NONE : explain(row, rank);
      rivalry += noise.rivalry(links[row], after[row], total);
    }
    addUp(slot, anew);
    return terms - rivalry - noise.discord(unrelated);
  }

  private void count(SingleValuedFactor slot, SingleValuedFactor other, int sign, int first) {
    reserve(first + other.distinct());
    rows = 0;
    for (copied = 0; copied < first; copied++) {
      addRow(slot.value(copied), slot.count(copied), slot.link(copied));
    }
    for (int i = 0; i < other.distinct(); i++) {
      int row = slot.find(other.value(i));
      if (row < 0) {
        row = addRow(other.value(i), 0, ValueComparison.NONE);
      } else if (row >= copied) {
        row = addRow(other.value(i), slot.count(row), slot.link(row));
      }
      after[row] += sign * other.count(i);
    }
  }

  private void rank(long needed) {
    leaders = 0;
    for (int row = 0; row < rows; row++) {
      if (after[row] > needed && (leaders < MOST_LEADERS || outranks(row, ranked[leaders - 1]))) {
        int at = leaders < MOST_LEADERS ? leaders++ : leaders - 1;
        for (; at > 0 && outranks(row, ranked[at - 1]); at--) {
          ranked[at] = ranked[at - 1];
        }
        ranked[at] = row;
      }
    }
  }

  private boolean outranks(int row, int other) {
    return ValueCounts.compareRanks(values[row], after[row], values[other], after[other]) < 0;
  }

  private void addUp(SingleValuedFactor slot, boolean anew) {
    terms = anew ? 0 : slot.terms();
    dissent = anew ? 0 : slot.dissent();
    unrelated = anew ? 0 : slot.unrelated();
    for (int row = 0; row < rows; row++) {
      long counted = anew ? 0 : before[row];
      if (after[row] != counted) {
        if (counted == 0 && !leads[row]) {
          links[row] = explain(row, leaders);
        }
        terms += noise.term(values[row], links[row], after[row]);
        terms -= noise.term(values[row], links[row], counted);
        dissent += ValueComparison.dissents(links[row]) ? after[row] - counted : 0;
        unrelated += ValueComparison.isUnrelated(links[row]) ? after[row] - counted : 0;
      }
    }
  }

  /** A row's best link to one of the first few leaders. */
  private int explain(int row, int few) {
    for (int rank = 0; rank < few; rank++) {
      int link = memo.compare(values[row], values[ranked[rank]], noise);
      if (ValueComparison.relation(link) == ComparisonLevel.PART
          && ValueComparison.evidence(link) >= values[row].weight
          && !ValueComparison.dissents(links[ranked[rank]])) {
        return link; // None can do better.
      }
      options[rank] = link;
    }
    int best = ValueComparison.CONFLICT;
    long most = Long.MIN_VALUE;
    for (int rank = 0; rank < few; rank++) {
      int link = ValueComparison.after(options[rank], links[ranked[rank]]);
      long score = noise.score(link);
      if (score > most
          && !(ValueComparison.relation(link) == ComparisonLevel.REFINEMENT
              && isTaken(rank, few))) {
        best = link;
        most = score;
      }
    }
    return best;
  }

  /** Whether a rival fits a vague leader too: "J. Smith" may be John or Jane, but not both. */
  private boolean isTaken(int vague, int few) {
    for (int rank = 0; rank < few; rank++) {
      if (ValueComparison.relation(options[rank]).isRivalry()) {
        int link = memo.compare(values[ranked[rank]], values[ranked[vague]], noise);
        if (!ValueComparison.relation(link).isNoise()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Makes the change that was last worked out, in the ballot of that slot. */
  void commit(ValueCounts ballot) {
    long bar = ValueCounts.needed(total) / 2;
    ballot.bar = copied == ballot.distinct ? bar : Math.max(bar, ballot.bar);
    for (int row = copied; row < rows; row++) {
      ballot.bring(values[row], row);
    }
    int position = 0;
    for (int rank = 0; rank < leaders; rank++) {
      put(ranked[rank], ballot, position++);
    }
    ballot.leaders = leaders;
    for (int row = 0; row < rows; row++) {
      if (!leads[row] && after[row] > ballot.bar) {
        put(row, ballot, position++);
      }
    }
    ballot.contenders = position;
    for (int row = 0; row < rows; row++) {
      if (after[row] == 0) {
        ballot.forget(values[row]);
      } else if (after[row] <= ballot.bar) {
        put(row, ballot, position++);
      }
    }
    ballot.closeGap(position, rows);
  }

  private void put(int row, ValueCounts ballot, int position) {
    ballot.set(position, values[row], after[row], links[row]);
  }

  private int addRow(WeightedValue value, long count, int link) {
    values[rows] = value;
    before[rows] = count;
    after[rows] = count;
    links[rows] = link;
    leads[rows] = false;
    return rows++;
  }

  /** Also gives back the room that a giant took, and the values that it would keep alive. */
  private void reserve(int size) {
    if (size > values.length || values.length > 64L * size + 4096) {
      values = new WeightedValue[2 * size];
      before = new long[2 * size];
      after = new long[2 * size];
      links = new int[2 * size];
      leads = new boolean[2 * size];
    }
  }
}
