package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.dates.FeedDateOrders;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FeedDateOrdersTest {
  private static Mention born(String id, String name, String date) {
    return new Mention(id, null, Mention.Type.PERSON, name, Map.of("birth_date", date), null);
  }

  /** Each feed lists the same people. One that ends in "us" writes the month first. */
  private static Model fit(String... feeds) {
    TestRegister register = new TestRegister(1);
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      String name = register.word() + " " + register.word();
      String[] date = register.date().split("-", -1);
      for (int f = 0; f < feeds.length; f++) {
        int first = feeds[f].endsWith("us") ? 1 : 2;
        String written = String.join("/", date[first], date[3 - first], date[0]);
        mentions.add(born(feeds[f].replace("+us", "") + ":" + f + "-" + i, name, written));
      }
    }
    TrainingSample sample = TestRegister.sample(mentions);
    assertThat(sample.sources().count()).isOne();
    var bySource = new TrainingSampleBySource(sample.sources(), List.of(sample));
    return Model.fromBytes(Model.fit(bySource, TestRegister::partition).toBytes());
  }

  private static String ruledOut(String order, String feed) {
    return FeedDateOrders.ruledOut(
        order, FeedDateOrders.hashOf(born(feed + ":1", "Al Bo", "1971")));
  }

  @Test
  void twoFeedsOfOneSourceKeepTheirOwnOrders() {
    Model model = fit("uk", "uk", "us");
    assertThat(List.of("uk:a", "us:a"))
        .map(id -> model.reader().features(born(id, "Al Bo", "04/09/1971")).birthDate())
        .containsExactly("19710904", "19710409");
    assertThat(model.dateLayouts())
        .containsExactlyInAnyOrder("DAY", "MONTH", ruledOut("MONTH", "uk"), ruledOut("DAY", "us"));
  }

  @Test
  void aDateInAnUnseenOrderCountsTowardsARefitOnlyUntilAFitHasSeenIt() {
    Mention monthFirst = born("us:a", "Al Bo", "04/19/1971");
    Model before = fit("uk");
    assertThat(before.kindOf(monthFirst)).isEqualTo(Model.UNFAMILIAR);
    assertThat(before.kindOf(born("fr:a", "Al Bo", "19/04/1971"))).isEqualTo(Model.MAIN_SOURCE);
    assertThat(fit("uk", "us").kindOf(monthFirst)).isEqualTo(Model.MAIN_SOURCE);
  }

  @Test
  void aFeedThatMixesOrdersRulesNoneOutAndCallsForNoFurtherRefit() {
    Model model = fit("uk", "uk", "uk+us");
    assertThat(model.dateLayouts()).containsExactly("DAY");
    assertThat(model.kindOf(born("uk:a", "Al Bo", "04/19/1971"))).isEqualTo(Model.MAIN_SOURCE);
  }
}
