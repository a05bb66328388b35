package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PrecomputationsTest {
  private static final long FREE = 10_000;

  private final AtomicLong free = new AtomicLong(FREE);
  private final Precomputations cache = new Precomputations(free, FREE / 2);

  private record Inverse() implements Precomputations.Computation {
    @Override
    public Precomputations.RowFunction open() {
      return (key, row) -> new byte[] {(byte) (100 / row[0])};
    }
  }

  private record Negation() implements Precomputations.Computation {
    @Override
    public Precomputations.RowFunction open() {
      return (key, row) -> new byte[] {(byte) -row[0]};
    }
  }

  @Test
  void aResultIsFoundOnlyForTheVeryRowThatWasOffered() {
    cache.schedule(new Inverse());
    cache.offer(1, new byte[] {4});
    cache.offer(2, new byte[] {5});
    computeAll();

    assertThat(cache.take(Inverse.class, 1, new byte[] {4})).startsWith(25);
    assertThat(cache.take(Inverse.class, 2, new byte[] {6})).isNull();
    assertThat(free).hasValue(FREE);
  }

  @Test
  void whatWasScheduledFirstIsComputedFirst() {
    cache.schedule(new Inverse());
    cache.schedule(new Negation());
    cache.offer(1, new byte[] {4});
    cache.offer(2, new byte[] {5});
    cache.computeNext();
    cache.computeNext();

    assertThat(cache.take(Inverse.class, 2, new byte[] {5})).startsWith(20);
    assertThat(cache.take(Negation.class, 1, new byte[] {4})).isNull();
  }

  @Test
  void aRowThatFailsIsLeftToItsStage() {
    cache.schedule(new Inverse());
    cache.offer(1, new byte[] {0});
    cache.offer(2, new byte[] {5});
    computeAll();

    assertThat(cache.take(Inverse.class, 1, new byte[] {0})).isNull();
    assertThat(cache.take(Inverse.class, 2, new byte[] {5})).startsWith(20);
  }

  @Test
  void itLeavesOthersTheirShareAndGivesAllBackAtTheEnd() {
    cache.schedule(new Inverse());
    for (long key = 0; key < 1000; key++) {
      cache.offer(key, new byte[] {4});
    }
    assertThat(free).hasValueBetween(FREE / 2, FREE / 2 + 100);
    computeAll();
    assertThat(free).hasValueBetween(FREE / 2, FREE / 2 + 100);

    cache.close();
    cache.schedule(new Inverse());
    cache.offer(0, new byte[] {4});

    assertThat(cache.computeNext()).isFalse();
    assertThat(free).hasValue(FREE);
  }

  private void computeAll() {
    while (cache.hasWork()) {
      cache.computeNext();
    }
  }
}
