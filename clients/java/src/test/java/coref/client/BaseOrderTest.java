package coref.client;

import static org.assertj.core.api.Assertions.assertThat;

import coref.client.LineSorter.Line;
import coref.model.TrainingSample;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BaseOrderTest {
  @Test
  void linesOfManyRunsComeBackOnceAndInOrder() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<Line> sorted = new ArrayList<>();
    try (LineSorter sorter = new LineSorter(300_000)) {
      for (int number = 0; number < 20_000; number++) {
        byte[] bytes = new byte[number % 5000 == 0 ? 200_000 : 40];
        bytes[0] = (byte) number;
        sorter.addAll(List.of(new Line(random.nextLong(3000), 7, 1, number, bytes)));
      }
      for (LineSorter.Cursor lines = sorter.sorted(); lines.hasNext(); ) {
        sorted.add(lines.next());
      }
    }

    assertThat(sorted.stream().map(Line::position).toList()).isSorted();
    assertThat(sorted.stream().map(Line::number).distinct()).hasSize(20_000).hasSameSizeAs(sorted);
    assertThat(sorted).allMatch(line -> line.bytes()[0] == (byte) line.number());
  }

  @Test
  void aHotNameIsSpreadOverTheLoadAndAnyOtherStaysTogether() {
    List<Mention> hot = named("Wei Zhang", 3000);
    List<Mention> usual = named("Ann Lee", 1000);
    PartSurvey survey = new PartSurvey(0, 10);

    assertThat(sixteenthsOf(hot, survey)).isEqualTo(16);
    assertThat(sixteenthsOf(usual, survey)).isOne();
  }

  @Test
  void companiesThatOnlyBeginAlikeStayTogetherInABaseOfManyParts() {
    List<Mention> companies =
        IntStream.range(0, 3000)
            .mapToObj(i -> "Northern Works " + i + " Ltd")
            .map(name -> new Mention(name, null, Mention.Type.COMPANY, name, Map.of(), null))
            .toList();

    assertThat(sixteenthsOf(companies, new PartSurvey(0, 1000))).isOne();
  }

  @Test
  void namesThatOnlySoundAlikeAreSpreadMuchLaterThanOneName() {
    List<Mention> alike =
        IntStream.range(1, 40)
            .mapToObj(
                vowels -> named("Ann L" + "e".repeat(vowels % 8) + "a".repeat(vowels / 8), 90))
            .flatMap(List::stream)
            .toList();
    PartSurvey survey = new PartSurvey(0, 1000);

    assertThat(sixteenthsOf(alike.subList(0, 700), survey)).isOne();
    assertThat(sixteenthsOf(alike.subList(700, alike.size()), survey)).isEqualTo(16);
  }

  @Test
  void theRepeatsInABaseThatIsLargerThanItsSampleAreEstimated() {
    List<Mention> mentions = named("Ann Lee", 100_000);
    TrainingSample sample = new TrainingSample(1);
    mentions.forEach(sample::offer);
    assertThat(sample.distinctShare()).isOne();
    mentions.forEach(sample::offer);
    assertThat(sample.distinctShare()).isBetween(0.49, 0.51);
  }

  private static long sixteenthsOf(List<Mention> mentions, PartSurvey survey) {
    return Arrays.stream(survey.count(mentions).positions())
        .map(position -> position >>> 59)
        .distinct()
        .count();
  }

  private static List<Mention> named(String name, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Mention(name + i, null, Mention.Type.PERSON, name, Map.of(), null))
        .toList();
  }
}
