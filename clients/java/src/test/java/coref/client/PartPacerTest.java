package coref.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients of unequal speeds and a distributor, which take turns in one thread. */
final class PartPacerTest {
  private static final int PARTS = 1000;

  /** Each part has one mention of each name. */
  private static final int NAMES = 512;

  private static final int EPOCHS = 16;
  private static final int TICKS_PER_EPOCH = 60;
  private static final int QUIET_TICKS = 3;

  /** The names of the mentions in each cut. */
  private final List<List<Integer>> cuts = new ArrayList<>();

  private final Multiset<Integer> sentInTick = HashMultiset.create();
  private List<Integer> waiting = new ArrayList<>();
  private long published;
  private long takenUp;
  private int tick;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void allMentionsOfANameMeetInOneEpoch(long seed) throws Exception {
    load(PARTS, seed);
    assertThat(takenUp).isEqualTo(PARTS * NAMES);
    assertThat(cuts).hasSize(EPOCHS);
    assertThat(cuts.stream().mapToInt(cut -> new HashSet<>(cut).size()).sum()).isEqualTo(NAMES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500, 800, 999})
  void thePartsThatAreLeftFinishInFewEpochs(int alive) throws Exception {
    load(alive, alive);
    assertThat(takenUp).isEqualTo(alive * (long) NAMES);
    assertThat(cuts).hasSizeLessThanOrEqualTo(2 * EPOCHS);
  }

  @Test
  void afterTheFirstEpochTheMentionsComeEvenlyOverAThirdOfEach() throws Exception {
    load(PARTS, 1);

    int evenShare = PARTS * NAMES / EPOCHS / (TICKS_PER_EPOCH / 3);
    assertThat(sentInTick.entrySet())
        .filteredOn(sent -> sent.getElement() > 2 * TICKS_PER_EPOCH)
        .isNotEmpty()
        .allMatch(sent -> sent.getCount() < 2 * evenShare);
  }

  private void load(int parts, long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    List<Client> clients =
        Stream.generate(() -> new Client(random.nextInt(1, 20))).limit(parts).toList();
    int busy = 0;
    int quiet = 0;
    for (tick = 0; tick < 5 * EPOCHS * TICKS_PER_EPOCH; tick++) {
      int before = waiting.size();
      for (Client client : clients) {
        client.tick();
      }
      quiet = waiting.size() == before ? quiet + 1 : 0;
      boolean ended = busy > 0 && --busy == 0;
      published += ended ? 1 : 0;
      if (busy == 0 && !waiting.isEmpty() && (ended || quiet >= QUIET_TICKS)) {
        cuts.add(waiting);
        takenUp += waiting.size();
        waiting = new ArrayList<>();
        busy = TICKS_PER_EPOCH;
      }
    }
  }

  private final class Client implements PartPacer.Service {
    private final InterruptedException endOfTurn = new InterruptedException();

    private final PartPacer pacer = new PartPacer(this, () -> tick * 1_000_000_000L);
    private final int speed;
    private int next;
    private long epochOfLastSent;

    Client(int speed) {
      this.speed = speed;
    }

    void tick() throws Exception {
      for (int sent = 0; sent < speed && next < NAMES; sent++) {
        try {
          while (!pacer.allows((next + 0.5) / NAMES)) {
            pacer.advance();
          }
        } catch (InterruptedException paused) {
          return;
        }
        if (pacer.nanosUntilDue((next + 0.5) / NAMES) > 0) {
          return;
        }
        sentInTick.add(tick);
        waiting.add(next++);
        epochOfLastSent = cuts.size() + 1L;
      }
    }

    @Override
    public PartPacer.Progress progress() {
      return new PartPacer.Progress(published, (double) takenUp / PARTS / NAMES, 1.0 / EPOCHS);
    }

    @Override
    public boolean lacksSent(long epoch) {
      return epoch < epochOfLastSent;
    }

    @Override
    public void pause() throws InterruptedException {
      throw endOfTurn;
    }
  }
}
