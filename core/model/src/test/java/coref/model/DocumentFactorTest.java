package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

final class DocumentFactorTest {
  private static final List<String> GIVEN = List.of("John", "Mary", "David", "Susan", "Peter");

  private final TestRegister register = new TestRegister(TestRegister.seed());

  /** Each document has a full name, and a second mention of the same family name. */
  private Model fit(boolean again, IntFunction<String> document) {
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 1500; i++) {
      String family = i % 10 == 0 ? "Smith" : register.word();
      mentions.add(person(document.apply(i), GIVEN.get(i % 5) + " " + family));
      mentions.add(person(document.apply(i), again ? family : "Helen " + family));
    }
    return TestRegister.fit(mentions);
  }

  private Mention person(String document, String name) {
    return new Mention(register.number(), document, Mention.Type.PERSON, name, Map.of(), null);
  }

  private long gain(Model model, String name, String document, String other) {
    return model.summarize(person("d", name)).gain(model.summarize(person(document, other)));
  }

  @Test
  void aShortNameFollowsTheFullOneInItsArticle() {
    Model news = fit(true, i -> "article" + i);
    assertThat(gain(news, "John Smith", "d", "Smith"))
        .isGreaterThan(gain(news, "John Smith", "e", "Smith") + 4 * FixedPoint.NAT);
    long[] keys = news.summarize(person("d", "Smith")).keys();
    assertThat(news.summarize(person("d", "John Smith")).keys()).contains(keys[keys.length - 1]);
  }

  @Test
  void twoFullNamesInOneFilingAreTwoPeopleAndAShortOneGainsNothing() {
    Model filings = fit(false, i -> "filing" + i);
    assertThat(gain(filings, "Junyi Lindqvist", "d", "Jun Lindqvist"))
        .isLessThan(gain(filings, "Junyi Lindqvist", "e", "Jun Lindqvist") - 5 * FixedPoint.NAT);
    assertThat(gain(filings, "John Smith", "d", "J. Smith"))
        .isEqualTo(gain(filings, "John Smith", "e", "J. Smith"));
  }

  @Test
  void aDocumentThatIsAWholeFileTellsNothing() {
    Model list = fit(true, i -> "register.csv");
    assertThat(gain(list, "John Smith", "d", "Jon Smyth"))
        .isEqualTo(gain(list, "John Smith", "e", "Jon Smyth"));
  }

  @Test
  void everyChangeEqualsARecomputation() {
    Model news = fit(true, i -> "article" + i);
    List<String> names =
        List.of("John Smith", "Smith", "J. Smith", "Mary Smith", "John Paul Smith");
    List<Mention> inside = new ArrayList<>();
    Summary entity = news.empty();
    for (int step = 0; step < 600; step++) {
      boolean adding = inside.size() < 4 || register.random.nextInt(5) < (step < 300 ? 3 : 2);
      Collections.shuffle(inside, register.random);
      List<Mention> moving = new ArrayList<>();
      for (int left = register.random.nextInt(4); left >= 0; left--) {
        String name = names.get(register.random.nextInt(names.size()));
        moving.add(adding ? person("d" + register.random.nextInt(12), name) : inside.remove(0));
      }
      Summary part = TestRegister.sum(news, moving);
      long expected =
          entity.score()
              + (adding
                  ? part.score() + entity.gain(part)
                  : -part.score() - entity.gainOfSubset(part));
      if (adding) {
        entity.add(part);
        inside.addAll(moving);
      } else {
        entity.remove(part);
      }
      ByteWriter out = new ByteWriter();
      entity.writeTo(out);
      entity.writeSubset(adding ? part : news.empty(), out);
      ByteReader in = new ByteReader(out.toBytes());
      entity = news.read(in);
      assertThat(entity.readSubset(in).score()).isEqualTo(adding ? part.score() : 0);
      assertThat(entity.score())
          .isEqualTo(expected)
          .isEqualTo(TestRegister.sum(news, inside).score());
    }
  }
}
