package coref.inference;

import static coref.inference.TestPopulation.MODEL;
import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.ChannelException;
import coref.dataflow.Channels;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.dataflow.StageOrder;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Plants the mistakes that a change of the stages' order can make, in a real base and day. */
final class PlantedStagesTest {
  private static final Stage EMPTY = (shard, exchange, counters) -> {};
  private static final List<Stage> STAGES = new ArrayList<>();

  /** The places in {@link #STAGES} of those that read what the stage before may send. */
  private static int[] readers;

  @BeforeAll
  static void recordStages() {
    resolve(STAGES::add, -1);
    readers =
        IntStream.range(1, STAGES.size())
            .filter(
                at ->
                    !Collections.disjoint(
                        STAGES.get(at - 1).channels().outgoing(), STAGES.get(at).channels().read()))
            .toArray();
    assertThat(IntStream.of(readers).mapToObj(at -> STAGES.get(at).name()))
        .contains(
            "InitialClusteringStage",
            "BlockingStage",
            "SelectCandidatesStage",
            "ScoreCandidatesStage",
            "FormSuperEntitiesStage",
            "SampleSuperEntitiesStage");
  }

  @Test
  void anEmptyStageBeforeAnyReaderFailsTheEpoch() {
    for (int reader : readers) {
      assertThatThrownBy(() -> resolve(stage -> {}, reader), "before %s", STAGES.get(reader).name())
          .isInstanceOf(ChannelException.class);
    }
  }

  @Test
  void theDeclarationsAloneRefuseAnEmptyStageBeforeAStageThatNeedsMail() {
    for (int reader : readers) {
      if (STAGES.get(reader).needsMail()) {
        List<Stage> planted = new ArrayList<>(STAGES);
        planted.add(reader, EMPTY);
        requireRefusal(planted, reader);
      }
    }
  }

  @Test
  void theDeclarationsAloneRefuseAReaderBeforeItsSender() {
    for (int reader : readers) {
      List<Stage> swapped = new ArrayList<>(STAGES);
      Collections.swap(swapped, reader - 1, reader);
      requireRefusal(swapped, reader);
    }
  }

  @Test
  void theDeclarationsAloneRefuseAReaderThatHasDroppedAChannel() {
    for (int reader : readers) {
      Channels own = STAGES.get(reader).channels();
      for (String dropped : STAGES.get(reader - 1).channels().sent()) {
        Channels fewer =
            new Channels(
                without(own.read(), dropped),
                without(own.discarded(), dropped),
                own.sent(),
                own.maybeSent());
        List<Stage> changed = new ArrayList<>(STAGES);
        changed.set(reader, Stage.of(fewer, EMPTY));
        requireRefusal(changed, reader);
      }
    }
  }

  private static Set<String> without(Set<String> names, String name) {
    return Set.copyOf(names.stream().filter(other -> !other.equals(name)).toList());
  }

  private static void requireRefusal(List<Stage> stages, int reader) {
    assertThatThrownBy(
            () -> stages.forEach(new StageOrder()::advanceTo), "at %s", STAGES.get(reader).name())
        .isInstanceOf(ChannelException.class);
  }

  /** Runs an empty stage before the one at this place, if there is one. */
  private static void resolve(Consumer<Stage> observer, int plantedAt) {
    TestPopulation people = new TestPopulation(1);
    InMemoryWorkers workers = new InMemoryWorkers(3, 1);
    try (InMemoryResolver resolver =
        new InMemoryResolver(
            workers, new InMemoryModelStore(), InferenceSettings.STANDARD, MODEL)) {
      int[] place = {0};
      resolver.observe(
          stage -> {
            if (place[0]++ == plantedAt) {
              workers.run(EMPTY);
            }
            observer.accept(stage);
          });
      resolver.resolve(source(people.mentions("base", 400, 100)));
      List<Mention> day = new ArrayList<>(people.mentions("day", 100, 150));
      day.add(people.mention("base1", 7, 1));
      day.add(Mention.tombstone("base2"));
      resolver.resolve(source(day));
    }
  }
}
