package coref.model;

import static coref.model.TestRegister.person;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.comparison.FixedPoint;
import coref.model.features.MentionReading;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourceClassifierTest {
  private static final long ROUNDING = 2;
  private static final List<Mention> REGISTER = new TestRegister(1).households(400);
  private static final List<Mention> AUTHORS = authors();
  private static final Model MIXED =
      fit(Stream.concat(REGISTER.stream(), AUTHORS.stream()).toList());

  /** Few of the corpus's mentions, and each has one of three journals. */
  private static List<Mention> authors() {
    TestRegister register = new TestRegister(2);
    List<Mention> authors = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      String name = register.word() + " " + register.word();
      for (int paper = 0; paper < 3; paper++) {
        authors.add(person(name, "journal", "Acta" + i % 3, "paper", register.word()));
      }
    }
    return authors;
  }

  /** With a context, as all of the register's mentions have. */
  private static Mention filing(String name, String... attrs) {
    Mention bare = person(name, attrs);
    return new Mention(bare.id(), null, bare.type(), name, bare.attrs(), "signed");
  }

  private static Model fit(List<Mention> mentions) {
    SourceClassifier sources = TestRegister.sample(mentions).sources();
    TrainingSampleBySource sample = new TrainingSampleBySource(sources, 1);
    mentions.forEach(mention -> sample.samples().get(sources.of(mention)).offer(mention));
    return Model.fromBytes(Model.fit(sample, TestRegister::partition).toBytes());
  }

  @Test
  void eachSourceScoresAsItWouldAlone() {
    for (List<Mention> source : List.of(AUTHORS, REGISTER)) {
      Model alone = TestRegister.fit(source);
      for (List<Mention> entity : List.of(source.subList(0, 2), source.subList(1, 7))) {
        assertThat(TestRegister.sum(MIXED, entity).terms())
            .isEqualTo(TestRegister.sum(alone, entity).terms());
      }
    }
  }

  @Test
  void twoListsOfTheSamePeopleAreOneSource() {
    List<Mention> both = new ArrayList<>(REGISTER);
    for (Mention mention : REGISTER) {
      Map<String, String> attrs = new HashMap<>();
      mention.attrs().forEach((key, value) -> attrs.put("other_" + key, value));
      both.add(new Mention("2" + mention.id(), null, mention.type(), mention.name(), attrs, null));
    }
    assertThat(TestRegister.sample(both).sources().count()).isOne();
  }

  @Test
  void anEntityIsFoundAndJoinedAcrossSources() {
    Summary filed =
        MIXED.summarize(
            filing(
                "Zanele Vexley", "address", "1 Mill Lane", "city", "Ely", "postcode", "P123456"));
    Summary author = MIXED.summarize(person("Zanele Vexley", "journal", "Acta1", "paper", "Bees"));
    assertThat(filed.keys()).containsAnyOf(author.keys());
    assertThat(filed.gain(author)).isPositive().isEqualTo(author.gain(filed));
  }

  @Test
  void aValueThatIsCommonInOneSourceIsStillSharedWithAnother() {
    Summary author = MIXED.summarize(person("Zanele Vexley", "journal", "City1", "paper", "Bees"));
    Summary filed = MIXED.summarize(filing("Zanele Vexley", "city", "City1"));
    Summary elsewhere = MIXED.summarize(filing("Zanele Vexley", "city", "City2"));
    assertThat(author.gain(filed)).isGreaterThan(author.gain(elsewhere) + FixedPoint.NAT);
  }

  @Test
  void anEntityOfSeveralSourcesScoresExactlyWhicheverHasTheMajority() {
    TestRegister register = new TestRegister(TestRegister.seed());
    List<Mention> outside = new ArrayList<>(REGISTER.subList(0, 8));
    outside.addAll(AUTHORS.subList(0, 5));
    for (Mention filed : REGISTER.subList(0, 3)) {
      outside.add(person(filed.name(), "journal", "Acta1", "paper", register.word()));
    }
    TestRegister.assertExactUnderRandomMoves(MIXED, outside);
  }

  /** As if analysts had ruled that unlike people are the same, in each mixture of the sources. */
  @Test
  void noStrangerGainsByJoiningAnEntityWhoseMentionsDisagree() {
    for (int inRegister = 1; inRegister <= 4; inRegister++) {
      for (int inJournals = 0; inJournals <= 4; inJournals++) {
        Summary entity = MIXED.empty();
        for (int i = 0; i < inRegister; i++) {
          entity.add(MIXED.summarize(REGISTER.get(16 * i)));
        }
        for (int i = 0; i < inJournals; i++) {
          entity.add(MIXED.summarize(AUTHORS.get(3 * i)));
        }
        for (int first = 15; first < AUTHORS.size(); first += 3) {
          for (int papers = 1; papers <= 3; papers++) {
            Summary stranger = TestRegister.sum(MIXED, AUTHORS.subList(first, first + papers));
            assertThat(entity.gain(stranger)).isNegative();
          }
        }
      }
    }
  }

  /** A person of the register, which is strict, or of the journals, with nothing to share. */
  private static Summary named(String name, boolean strict, int copies, TestRegister register) {
    Mention mention =
        strict
            ? filing(name, "city", register.word(), "postcode", "P" + register.number())
            : person(name, "journal", register.word(), "paper", register.word());
    return TestRegister.sum(MIXED, nCopies(copies, mention));
  }

  private static long nameGain(Summary one, Summary other) {
    Summary both = MIXED.empty();
    both.add(one);
    both.add(other);
    return both.terms().get("name") - one.terms().get("name") - other.terms().get("name");
  }

  /** Each consonant makes words that are unlike those of any other. */
  private static String nameOf(int consonant, Random random) {
    StringBuilder name = new StringBuilder();
    for (int syllable = 0; syllable < 8; syllable++) {
      name.append(syllable == 4 ? " " : "").append("bdfklmnrs".charAt(consonant));
      name.append("aeiou".charAt(random.nextInt(5)));
    }
    return name.toString();
  }

  @Test
  void aNameEarnsNothingFromNamesWithWhichItHasNothingInCommon() {
    TestRegister register = new TestRegister(TestRegister.seed());
    Random random = register.random;
    for (int trial = 0; trial < 3000; trial++) {
      int most = 1 + random.nextInt(4);
      Summary entity = MIXED.empty();
      for (int i = 1 + random.nextInt(8); i > 0; i--) {
        entity.add(
            named(nameOf(i, random), random.nextBoolean(), 1 + random.nextInt(most), register));
      }
      Summary stranger =
          named(nameOf(0, random), random.nextBoolean(), 1 + random.nextInt(most + 1), register);
      assertThat(nameGain(entity, stranger)).as("trial %d", trial).isNegative();
    }
  }

  @Test
  void aLookalikeEarnsNothingFromAConflictInTheEntity() {
    TestRegister register = new TestRegister(TestRegister.seed());
    Random random = register.random;
    for (int trial = 0; trial < 3000; trial++) {
      String name = nameOf(0, random);
      Summary resembled = named(name, random.nextBoolean(), 1, register);
      Summary entity = MIXED.empty();
      entity.add(resembled);
      for (int i = 1 + random.nextInt(4); i > 0; i--) {
        entity.add(named(nameOf(i, random), random.nextBoolean(), 1, register));
      }
      Summary lookalike = named(name.replace('b', 'p'), random.nextBoolean(), 1, register);
      assertThat(nameGain(entity, lookalike))
          .as("trial %d", trial)
          .isLessThanOrEqualTo(nameGain(resembled, lookalike) + ROUNDING);
    }
  }

  @Test
  void twoSourcesAgreeOnAGenderAndASuffix() {
    Summary both = MIXED.empty();
    both.add(MIXED.summarize(person("Mr Zan Vexley Jr", "city", "Ely", "postcode", "P123456")));
    both.add(MIXED.summarize(person("Mr Zan Vexley Jr", "journal", "Acta1", "paper", "Bees")));
    assertThat(both.terms()).containsEntry("gender", 0L).containsEntry("name_suffix", 0L);
  }

  @Test
  void untilAFitHasSeenASourceItsMentionsJoinOnlyOnSafeEvidence() {
    Model before = fit(REGISTER);
    String name = AUTHORS.get(0).name();
    Mention paper = person(name, "journal", "Acta0", "paper", "Bees");
    assertThat(before.summarize(paper).gain(before.summarize(paper))).isNegative();
    assertThat(before.summarizeQuery(paper).gain(before.summarizeQuery(paper))).isPositive();
    assertThat(MIXED.summarize(paper).gain(MIXED.summarize(paper))).isPositive();
    Map.of("identifier", "58203117", "birth_date", "1971-04-09", "address", "12 Quarry Road")
        .forEach(
            (key, value) -> {
              Summary known = before.summarize(person(name, key, value, "journal", "Acta0"));
              Summary again = before.summarize(person(name, key, value, "journal", "Acta1"));
              assertThat(known.gain(again)).as(key).isPositive();
            });
  }

  @Test
  void aNewSourcesNameWeighsSomethingInASmallCorpus() {
    Model small = TestRegister.fit(REGISTER.subList(0, 100));
    Mention paper = person(AUTHORS.get(0).name(), "journal", "Acta0");
    assertThat(SafeEvidence.maxName(small.reader().features(paper), small.weights(paper)))
        .isGreaterThan(0.5);
  }

  @Test
  void aRowIsUnfamiliarIfItLacksBothOfTwoKeysOfWhichAllHaveOne() {
    List<Mention> stamped = new ArrayList<>();
    for (Mention m : REGISTER) {
      Map<String, String> attrs = new HashMap<>(m.attrs());
      attrs.put(stamped.size() % 2 == 0 ? "form" : "publisher", "A1");
      stamped.add(new Mention(m.id(), null, m.type(), m.name(), attrs, m.context()));
    }
    SourceClassifier sources = TestRegister.sample(stamped).sources();
    assertThat(stamped).noneMatch(it -> sources.isOfNewSource(new MentionReading(it)));
    assertThat(REGISTER).allMatch(it -> sources.isOfNewSource(new MentionReading(it)));
  }

  @Test
  void aKnownSourceThatBeginsToIdentifyItsPeopleIsNotANewOne() {
    List<Mention> corpus = new ArrayList<>();
    for (Mention m : REGISTER) {
      corpus.add(new Mention(m.id(), null, m.type(), m.name(), Map.of("org", m.id()), null));
    }
    SourceClassifier sources = TestRegister.sample(corpus).sources();
    Mention later = person("Zan Vexley", "org", "Acme", "dob", "1971-04-09", "ssn", "58203117");

    assertThat(sources.isFamiliar(later)).isFalse();
    assertThat(sources.isOfNewSource(new MentionReading(later))).isFalse();
    assertThat(
            sources.isOfNewSource(
                new MentionReading(person("Zan Vexley", "club", "Acme", "ssn", "58203117"))))
        .isTrue();
  }

  @Test
  void aSourceIsUnfamiliarUntilAFitHasSeenIt() {
    Model before = fit(REGISTER);
    assertThat(REGISTER)
        .allMatch(
            m -> before.kindOf(m) == Model.MAIN_SOURCE && MIXED.kindOf(m) == Model.MAIN_SOURCE);
    assertThat(AUTHORS).allMatch(m -> before.kindOf(m) == Model.UNFAMILIAR);
    assertThat(AUTHORS).allMatch(m -> MIXED.kindOf(m) > Model.UNFAMILIAR);
  }
}
