package coref.model;

import static coref.model.TestRegister.company;
import static coref.model.TestRegister.person;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.FixedPoint;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import coref.model.tuning.Calibration;
import coref.model.tuning.Tuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SummaryTest {
  private static final Model MODEL = TestRegister.fit(new TestRegister(1).households(200));

  private final TestRegister register = new TestRegister(TestRegister.seed());

  /** Many mentions of a few look-alikes, with ties and rivals, and some strangers. */
  private List<Mention> jumble(Mention.Type type, int count) {
    List<String> names =
        List.of(
            "John Smith",
            "Jane Smith",
            "John A Smith Jr",
            "Jack Smyth",
            "Jane Jones Ltd",
            "Mr John Smith Ltd",
            "Smith John Two Inc");
    List<Mention> mentions = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int who = register.random.nextInt(1 + register.random.nextInt(names.size() + 1));
      Map<String, String> attrs =
          Map.of(
              "birth_date",
              ("1971-04-1" + who / 2).substring(0, 4 + 3 * register.random.nextInt(3)),
              "identifier",
              (register.random.nextInt(4) == 0 ? register.number() : "1234567" + who / 3)
                  + (who % 3 == 2 ? "; 1234567" + who / 2 : ""),
              "address",
              who + " High Street",
              "associates",
              register.word() + ";Ann Lee");
      String name = who < names.size() ? names.get(who) : register.word() + " " + register.word();
      mentions.add(register.noisy(type, name, attrs));
    }
    return mentions;
  }

  private static byte[] bytes(Summary summary) {
    ByteWriter out = new ByteWriter();
    summary.writeTo(out);
    return out.toBytes();
  }

  private static Summary copy(Summary summary) {
    return MODEL.read(new ByteReader(bytes(summary)));
  }

  @ParameterizedTest
  @EnumSource
  void everyChangeEqualsARecomputationInAnotherOrder(Mention.Type type) {
    List<Mention> outside = jumble(type, 400);
    List<Mention> inside = new ArrayList<>();
    Summary entity = MODEL.empty();
    for (int step = 0; step < 400; step++) {
      // Grows to some hundreds and shrinks to nothing, twice.
      boolean adding =
          inside.isEmpty()
              || (!outside.isEmpty()
                  && register.random.nextInt(10) < (step / 100 % 2 == 0 ? 8 : 2));
      List<Mention> from = adding ? outside : inside;
      Collections.shuffle(from, register.random);
      List<Mention> moving = from.subList(0, Math.min(from.size(), 1 + register.random.nextInt(8)));
      Summary part = TestRegister.sum(MODEL, moving);
      (adding ? inside : outside).addAll(moving);
      moving.clear();

      byte[] untouched = bytes(entity);
      long expected =
          adding
              ? entity.score() + part.score() + entity.gain(part)
              : entity.score() - part.score() - entity.gainOfSubset(part);
      assertThat(bytes(entity)).as("after asking").isEqualTo(untouched);
      if (adding) {
        entity.add(part);
      } else {
        entity.remove(part);
      }

      Collections.shuffle(inside, register.random);
      Summary anew = TestRegister.sum(MODEL, inside);
      assertThat(entity.score()).isEqualTo(expected).isEqualTo(anew.score());
      assertThat(entity.conflictingMentions()).isEqualTo(anew.conflictingMentions());
      assertThat(bytes(entity)).isEqualTo(bytes(anew));
      assertThat(entity.terms().values().stream().mapToLong(term -> term).sum())
          .isEqualTo(expected);
      if (adding) {
        ByteWriter within = new ByteWriter();
        entity.writeSubset(part, within);
        assertThat(within.size()).isLessThan(bytes(part).length);
        assertThat(bytes(copy(entity).readSubset(new ByteReader(within.toBytes()))))
            .isEqualTo(bytes(part));
      }
      entity = step % 5 == 0 ? copy(entity) : entity;
    }
  }

  @ParameterizedTest
  @EnumSource
  void gainsStayExactUnderATuningWhichTheModelsBytesKeep(Mention.Type type) {
    Calibration learned = Calibration.of(0.7, 3, kind -> 0.5 + register.random.nextDouble());
    Tuning tuning = new Tuning(1234, learned, learned);
    Model tuned = Model.fromBytes(MODEL.with(tuning).toBytes());
    assertThat(tuned.tuning()).isEqualTo(tuning);
    assertThat(tuned.with(Tuning.NONE).toBytes()).isEqualTo(MODEL.toBytes());
    for (int size = 2; size < 40; size++) {
      List<Mention> mentions = jumble(type, size);
      int cut = 1 + register.random.nextInt(size - 1);
      Summary one = TestRegister.sum(tuned, mentions.subList(0, cut));
      Summary other = TestRegister.sum(tuned, mentions.subList(cut, size));
      Summary both = tuned.read(new ByteReader(bytes(TestRegister.sum(MODEL, mentions))));
      assertThat(both.score() - one.score() - other.score())
          .isEqualTo(one.gain(other))
          .isEqualTo(one.gainAbove(other, Long.MIN_VALUE))
          .isEqualTo(both.gainOfSubset(other))
          .isEqualTo(one.termsOfGain(other).values().stream().mapToLong(term -> term).sum());
    }
  }

  @Test
  void strictnessIsPaidForEachMentionButTheFirst() {
    List<Mention> mentions = jumble(Mention.Type.PERSON, 5);
    assertThat(TestRegister.sum(MODEL.with(Tuning.NONE.withStrictness(2.5)), mentions).score())
        .isEqualTo(TestRegister.sum(MODEL, mentions).score() - 4 * 2560);
  }

  @ParameterizedTest
  @EnumSource
  void aDecisionCountsInTheEntityThatHoldsBothOfItsMentions(Decision.Kind kind) {
    Decision decision = new Decision(kind, "b", "a");
    long weight = kind == Decision.Kind.SAME ? ConstraintFactor.WEIGHT : -ConstraintFactor.WEIGHT;
    List<Mention> mentions = jumble(Mention.Type.PERSON, 3);
    Summary plain = TestRegister.sum(MODEL, mentions);
    Summary a =
        copy(
            MODEL
                .summarize(mentions.get(0))
                .withConstraints(new long[] {decision.constraintEnd("a")}));
    Summary b =
        copy(
            MODEL
                .summarize(mentions.get(1))
                .withConstraints(new long[] {decision.constraintEnd("b")}));
    Summary entity = TestRegister.sum(MODEL, mentions.subList(2, 3));

    entity.add(a);
    long held = plain.gainOfSubset(MODEL.summarize(mentions.get(1))) + weight;
    assertThat(entity.terms()).containsEntry("decisions", 0L);
    assertThat(entity.gain(b)).isEqualTo(b.gain(entity)).isEqualTo(held);
    entity.add(b);
    assertThat(copy(entity).score()).isEqualTo(entity.score()).isEqualTo(plain.score() + weight);
    assertThat(entity.terms()).containsEntry("decisions", weight);
    assertThat(entity.gainOfSubset(b)).isEqualTo(held);

    Summary both = MODEL.empty();
    both.add(a);
    both.add(b);
    assertThat(entity.gainOfSubset(both))
        .isEqualTo(plain.gainOfSubset(TestRegister.sum(MODEL, mentions.subList(0, 2))));
    entity.remove(both);
    assertThat(bytes(entity)).isEqualTo(bytes(MODEL.summarize(mentions.get(2))));
  }

  /** The sums cannot tell a copy from other mentions, so doubling makes a giant quickly. */
  @Test
  void sixtyMillionMentionsAreCountedExactlyAndOutweighNoDecision() {
    Summary one = MODEL.summarize(jumble(Mention.Type.COMPANY, 1).get(0));
    Summary giant =
        TestRegister.sum(
            MODEL, List.of(company("Apex Ltd", "identifier", "7654321", "city", "Ely")));
    while (giant.size() < 60_000_000) {
      Summary half = copy(giant);
      long gain = giant.gain(half);
      giant.add(half);
      assertThat(gain).isLessThan(ConstraintFactor.WEIGHT / 2);
      assertThat(copy(giant).score()).isEqualTo(giant.score()).isEqualTo(2 * half.score() + gain);
      byte[] before = bytes(giant);
      giant.add(one);
      assertThat(copy(giant).score()).isEqualTo(giant.score());
      giant.remove(one);
      assertThat(bytes(giant)).isEqualTo(before);
    }
  }

  @Test
  void gainIsTheSameFromEitherSide() {
    for (int i = 0; i < 200; i++) {
      Summary one = TestRegister.sum(MODEL, jumble(Mention.Type.PERSON, 1 + i % 6));
      Summary other = TestRegister.sum(MODEL, jumble(Mention.Type.PERSON, 1 + i % 6));
      assertThat(one.gain(other)).isEqualTo(other.gain(one));
    }
  }

  @Test
  void aGainAboveAFloorIsExactAndHardlyEverOverlooked() {
    // It is a rate, so the households are always the same ones.
    List<Mention> people =
        new TestRegister(2)
            .households(100).stream().filter(m -> m.type() == Mention.Type.PERSON).toList();
    int gains = 0;
    int overlooked = 0;
    for (int i = 0; i + 12 < people.size(); i++) {
      Summary one = TestRegister.sum(MODEL, people.subList(i, i + 1 + i % 2));
      for (int j = i + 2; j < i + 10; j++) {
        Summary other = TestRegister.sum(MODEL, people.subList(j, j + 1 + j % 2));
        long floor = (j % 5 - 2L) * FixedPoint.NAT;
        long gain = one.gain(other);
        long above = one.gainAbove(other, floor);
        assertThat(above < floor || above == gain).isTrue();
        gains += gain >= floor ? 1 : 0;
        overlooked += gain >= floor && above < floor ? 1 : 0;
      }
    }
    assertThat(overlooked).isLessThan(gains / 50);
  }

  @Test
  void aLargeEntityWithManyRareValuesForgetsThemAgain() {
    List<Mention> inside = jumble(Mention.Type.PERSON, 3000);
    Summary entity = TestRegister.sum(MODEL, inside);
    while (inside.size() > 1) {
      List<Mention> leaving = inside.subList(inside.size() * 2 / 3, inside.size());
      leaving.forEach(mention -> entity.remove(MODEL.summarize(mention)));
      entity.add(TestRegister.sum(MODEL, leaving));
      entity.remove(TestRegister.sum(MODEL, leaving));
      leaving.clear();
      assertThat(entity.score()).isEqualTo(TestRegister.sum(MODEL, inside).score());
    }
    assertThat(bytes(entity)).isEqualTo(bytes(TestRegister.sum(MODEL, inside)));
  }

  @Test
  void oneMentionScoresZeroAndKeepsItsKeysInAHundredBytes() {
    for (Mention mention : register.households(30)) {
      Summary summary = MODEL.summarize(mention);
      Summary read = copy(summary);
      assertThat(summary.terms().values()).containsOnly(0L);
      assertThat(read.score()).isZero();
      assertThat(bytes(summary).length).isLessThanOrEqualTo(100);
      assertThat(read.keys()).isEqualTo(summary.keys()).doesNotHaveDuplicates();
      assertThat(read.nameKey()).isEqualTo(summary.nameKey());
      assertThat(read.secondaryKey()).isEqualTo(summary.secondaryKey());
    }
  }

  @Test
  void aPersonAndACompanyNeverMeet() {
    Summary person =
        MODEL.summarize(person("Ford", "identifier", "1234567", "address", "1 Mill Lane"));
    Summary company =
        MODEL.summarize(company("Ford", "identifier", "1234567", "address", "1 Mill Lane"));
    assertThat(person.keys()).doesNotContain(company.keys());
    assertThat(person.gain(company)).isLessThan(-1_000_000L * FixedPoint.NAT);
    assertThatIllegalArgumentException().isThrownBy(() -> person.add(company));
  }

  @Test
  void takingAMentionAwayRestoresTheScoreWhereNoValueIsCommon() {
    Random dates = new Random(1);
    for (int trial = 0; trial < 30; trial++) {
      Summary whole = MODEL.empty();
      for (int i = 0; i < 400; i++) {
        String date =
            "197%d-0%d-1%d".formatted(dates.nextInt(10), 1 + dates.nextInt(9), dates.nextInt(10));
        Summary mention = MODEL.summarize(person("Maria Okafor", "birth_date", date));
        long before = whole.score();
        whole.add(mention);
        assertThat(whole.score() - whole.gainOfSubset(mention)).isEqualTo(before);
      }
    }
  }

  /**
   * Every mention brings new values, and two forms of the name stay level. If a change looked at
   * all of an entity's values, this would take hours and not seconds.
   */
  @Test
  void aGiantWithEverNewValuesCostsNoMoreForEachMention() {
    Summary giant = MODEL.empty();
    long gained = 0;
    for (int i = 0; i < 200_000; i++) {
      String name =
          i % 9 == 8 ? "Maria " + register.word() : i % 2 == 0 ? "Maria Okafor" : "M Okafor";
      Summary mention =
          MODEL.summarize(
              person(
                  name,
                  "identifier",
                  register.number(),
                  "birth_date",
                  register.date(),
                  "address",
                  register.word()));
      long gain = giant.gain(mention);
      giant.add(mention);
      gained += giant.gainOfSubset(mention);
      assertThat(giant.score()).isEqualTo(gained);
      assertThat(giant.gainOfSubset(mention)).isEqualTo(gain);
    }
    assertThat(copy(giant).score()).isEqualTo(gained);
  }
}
