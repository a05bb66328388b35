package coref.coordination.register;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Visits every state of a small model of the registers: four machines, of which three vote, and two
 * commits, either of which replaces a voter. A value is the number of commits that it has. Any step
 * may be put off for ever, which covers pauses, lost messages and writers that die.
 *
 * <p>Rounds change no register, since those may load, catch up and restart at any time anyway. So
 * following one round at a time is enough.
 */
class RegisterModelTest {
  enum Bug {
    NONE,
    /** A register confirms a write and restarts, before the writer has heard its majority. */
    RESTART_COPIES_THE_OTHER_REGISTERS,
    RESTART_READS_ITS_OWN_DISK,
    READER_TAKES_THE_NEWEST_OF_A_MAJORITY,
    REGISTER_IGNORES_A_CHANGE_OF_VOTERS,
    SLOW_LOAD_REPLACES_A_NEWER_VALUE
  }

  private static final int MACHINES = 4;
  private static final int QUORUM = 2;
  private static final int COMMITS = 2;
  private static final int SLOW_LOADER = 1;
  private static final int NOTHING = 7;

  // A state is 19 fields of three bits. The first four kinds have one field for each machine.
  private static final int HELD = 0;
  private static final int LOADING = 4;
  private static final int ACCEPTED_CHANGE = 8;
  private static final int ANSWER = 12;
  private static final int COMMITTED = 16;
  private static final int CONFIRMED = 17;
  private static final int WENT_BACK = 18;

  private final LongSet seen = new LongOpenHashSet();
  private final LongArrayFIFOQueue unvisited = new LongArrayFIFOQueue();
  private Bug bug;
  private int changeOfVoters;

  @ParameterizedTest
  @EnumSource
  void onlyAPlantedBugLetsARoundFindLessThanAnEarlierOne(Bug planted) {
    bug = planted;
    assertThat(canGoBack(1) || canGoBack(2)).isEqualTo(bug != Bug.NONE);
    if (bug == Bug.NONE) {
      assertThat(seen.longStream().anyMatch(it -> get(it, CONFIRMED) == COMMITS)).isTrue();
    }
  }

  private boolean canGoBack(int change) {
    changeOfVoters = change;
    seen.clear();
    reach(clear(clear(clear(0, HELD), LOADING), ANSWER));
    while (!unvisited.isEmpty()) {
      long state = unvisited.dequeueLong();
      if (get(state, WENT_BACK) == 1) {
        return true;
      }
      commit(state);
      endRound(state);
      for (int machine = 0; machine < MACHINES; machine++) {
        load(state, machine);
        restart(state, machine);
        answerOrCatchUp(state, machine);
      }
    }
    return false;
  }

  /** A voter that has restarted has forgotten its acceptance, but cannot load before the commit. */
  private void commit(long state) {
    int next = get(state, COMMITTED) + 1;
    if (next == changeOfVoters) {
      for (int first = 0; first < 3; first++) {
        long accepted =
            with(with(state, ACCEPTED_CHANGE + first, 1), ACCEPTED_CHANGE + (first + 1) % 3, 1);
        reach(with(accepted, COMMITTED, next));
      }
    } else if (next <= COMMITS) {
      reach(with(state, COMMITTED, next));
    }
  }

  /** Only one machine's loads take time, which keeps the states few. */
  private void load(long state, int machine) {
    int loaded = get(state, LOADING + machine);
    int held = get(state, HELD + machine);
    if (machine != SLOW_LOADER) {
      reach(with(state, HELD + machine, get(state, COMMITTED)));
    } else if (loaded == NOTHING) {
      reach(with(state, LOADING + machine, get(state, COMMITTED)));
    } else {
      boolean takes =
          held == NOTHING || loaded > held || bug == Bug.SLOW_LOAD_REPLACES_A_NEWER_VALUE;
      reach(with(with(state, LOADING + machine, NOTHING), HELD + machine, takes ? loaded : held));
    }
  }

  private void restart(long state, int machine) {
    long empty = with(with(state, LOADING + machine, NOTHING), ACCEPTED_CHANGE + machine, 0);
    reach(with(empty, HELD + machine, bug == Bug.RESTART_READS_ITS_OWN_DISK ? 0 : NOTHING));
    if (bug == Bug.RESTART_COPIES_THE_OTHER_REGISTERS
        && machine < 3
        && get(state, COMMITTED) < changeOfVoters) {
      int newest =
          Math.max(get(state, HELD + (machine + 1) % 3), get(state, HELD + (machine + 2) % 3));
      reach(with(empty, HELD + machine, newest));
    }
  }

  private void answerOrCatchUp(long state, int machine) {
    int held = get(state, HELD + machine);
    if (held == NOTHING) {
      return;
    }
    // Any committed value may be on its way from another register.
    for (int newer = held + 1; newer <= get(state, COMMITTED); newer++) {
      reach(with(state, HELD + machine, newer));
    }
    if (held >= changeOfVoters
        || get(state, ACCEPTED_CHANGE + machine) == 0
        || bug == Bug.REGISTER_IGNORES_A_CHANGE_OF_VOTERS) {
      reach(with(state, ANSWER + machine, held));
    }
  }

  private void endRound(long state) {
    for (int value = 0; value <= COMMITS; value++) {
      int firstVoter = value < changeOfVoters ? 0 : 1;
      int same = 0;
      int older = 0;
      for (int voter = firstVoter; voter < firstVoter + 3; voter++) {
        same += get(state, ANSWER + voter) == value ? 1 : 0;
        older += get(state, ANSWER + voter) < value ? 1 : 0;
      }
      boolean countsOlder = bug == Bug.READER_TAKES_THE_NEWEST_OF_A_MAJORITY && same > 0;
      if (same + (countsOlder ? older : 0) >= QUORUM) {
        long next = with(clear(state, ANSWER), CONFIRMED, value);
        reach(with(next, WENT_BACK, value < get(state, CONFIRMED) ? 1 : 0));
      }
    }
  }

  private void reach(long state) {
    if (seen.add(state)) {
      unvisited.enqueue(state);
    }
  }

  private static long clear(long state, int fields) {
    return state | (07777L << (3 * fields));
  }

  private static int get(long state, int field) {
    return (int) (state >>> (3 * field)) & 7;
  }

  private static long with(long state, int field, int value) {
    return (state & ~(7L << (3 * field))) | ((long) value << (3 * field));
  }
}
