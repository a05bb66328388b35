package coref.inference.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.People;
import coref.inference.rows.Resolution;
import coref.inference.stage.LocalWorkers;
import coref.inference.stage.Pipeline;
import coref.model.Mention;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EntityLimitTest {
  @Test
  void anEntityThatIsAtItsLimitOfBytesAcceptsNoMoreMentions() {
    assertThat(entitiesOfOnePerson(Settings.STANDARD)).isOne();
    assertThat(entitiesOfOnePerson(Settings.STANDARD.withTaskBytes(2000))).isBetween(2L, 15L);
  }

  private static long entitiesOfOnePerson(Settings settings) {
    Distributor distributor = new Distributor(new MemoryModels(), settings, People.MODEL);
    Mention model = new People(1).mention("m", 0, 0);
    Resolution resolution = Resolution.EMPTY;
    try (LocalWorkers workers = new LocalWorkers(2, 1)) {
      for (int epoch = 0; epoch < 30; epoch++) {
        Mention next =
            new Mention("m" + epoch, null, model.type(), model.name(), model.attrs(), null);
        Pipeline pipeline = new Pipeline(workers);
        resolution =
            distributor
                .advance(pipeline, resolution, People.source(List.of(next)), false)
                .resolution();
        pipeline.flush();
        workers.endEpoch();
      }
    }
    return resolution.entities();
  }
}
