package coref.cli.fuzz;

import static coref.model.mentions.Mention.Type.COMPANY;
import static coref.model.mentions.Mention.Type.PERSON;

import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the seeds are made from. */
final class FuzzSeeds {
  static final List<Mention> MENTIONS =
      List.of(
          new Mention(
              "f-1#2",
              "f-1",
              PERSON,
              "Dr Maria A. van Okafor-Smith Jr",
              Map.of(
                  "birth_date", "9 April 1971",
                  "address", "Flat 2, 5 Penshaw St",
                  "identifier", "0012-AB",
                  "gender", "F",
                  "associates", "OKAFOR, Sam; 王伟"),
              "born on 9/4/1971, director of Acme Ltd, registered number SC123456",
              2,
              Map.of("page", "[1,{\"a\":2.5e3}]")),
          new Mention("c", null, COMPANY, "ООО «Ромашка» & Co. Ltd", Map.of("org", "x"), null));

  static final Model MODEL = fit();

  private FuzzSeeds() {}

  private static Model fit() {
    TrainingSample sample = new TrainingSample(1);
    MENTIONS.forEach(sample::offer);
    return Model.fit(sample, (model, mentions) -> IntStream.range(0, mentions.size()).toArray());
  }
}
