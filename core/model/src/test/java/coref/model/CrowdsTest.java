package coref.model;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a stranger gains from an entity of 10, 1,000 and 100,000 strangers, for each factor. */
@Tag("slow")
class CrowdsTest {
  private static final int PEOPLE = 6_000;
  private static final int NAMESAKES = 1_500;
  private static final int PROBES = 200;

  /** What each mention gives beside its name. */
  enum Evidence {
    NAME_ALONE,
    COMPOUND_NAME,
    BIRTH_DATE,
    IDENTIFIER,
    COMMON_VALUES,
    RARER_VALUES,
    FIRM_OF_OWN_NAME,
    LIST,
    SHORT_TEXT,
    SHORT_TEXT_WITH_ONE_STREET,
    LONG_TEXT,
    LONG_TEXT_WITH_ONE_ADDRESS,
    STANDARD_WORDING,
    LABELS_OF_TWO_WORDS,
    LABELS_OF_ONE_WORD,
    AGENTS_CONTACTS,
    NEW_EMPLOYER
  }

  private final TestRegister register = new TestRegister(1);
  private final List<String> words = Stream.generate(register::word).limit(20_000).toList();
  private int serial;

  @ParameterizedTest
  @EnumSource
  void aStrangerLosesByJoiningACrowdOfAnySize(Evidence evidence) {
    Model model = fit(evidence);
    Summary crowd = model.empty();
    int next = PEOPLE;
    for (int size : List.of(10, 1_000, 100_000)) {
      while (crowd.size() < size) {
        crowd.add(model.summarize(mention(evidence, next++, true)));
      }
      double gain =
          IntStream.range(0, PROBES)
              .mapToObj(probe -> model.summarize(mention(evidence, -1 - probe, true)))
              .mapToLong(crowd::gain)
              .average()
              .orElseThrow();
      assertThat(gain / FixedPoint.NAT)
          .as("the mean gain beside %d strangers", size)
          .isLessThan(-1);
      assertThat(crowd.score()).as("the score of %d strangers", size).isNegative();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMON_VALUES", "LIST", "LONG_TEXT_WITH_ONE_ADDRESS", "AGENTS_CONTACTS"})
  void aCrowdsScoreIsExactUnderRandomMoves(Evidence evidence) {
    TestRegister.assertExactUnderRandomMoves(
        fit(evidence),
        IntStream.range(0, 300).mapToObj(n -> mention(evidence, n / 2, n % 7 > 0)).toList());
  }

  @Test
  void aCrowdsScoreIsExactWhenSomeRepeatABirthDate() {
    List<Mention> mentions = new ArrayList<>();
    for (int n = 0; n < 300; n++) {
      Map<String, String> attrs = new HashMap<>(mention(Evidence.COMMON_VALUES, n, true).attrs());
      if (n % 10 == 0) {
        attrs.put("birth_date", n % 70 == 0 ? "1975-11-23" : "1961-04-07");
      }
      mentions.add(new Mention("d" + n, null, Mention.Type.PERSON, "Wei Wang", attrs, null));
    }
    TestRegister.assertExactUnderRandomMoves(fit(Evidence.COMMON_VALUES), mentions);
  }

  @Test
  void aGiantWithTheCommonNameAndAFewOddValuesStaysWhole() {
    Model model = fit(Evidence.COMMON_VALUES);
    Summary usual = model.summarize(mention(Evidence.COMMON_VALUES, 0, true));
    Summary giant = model.empty();
    for (int i = 0; i < 1_000_000; i++) {
      giant.add(i % 10 > 0 ? usual : model.summarize(mention(Evidence.COMMON_VALUES, i, true)));
    }
    assertThat(giant.gain(usual)).isGreaterThan(usual.gain(usual) - FixedPoint.NAT).isPositive();
  }

  /** An agent's clients or a firm's staff come after the fit, and the service then lists it. */
  private Model fit(Evidence evidence) {
    Evidence fitted =
        switch (evidence) {
          case AGENTS_CONTACTS -> Evidence.RARER_VALUES;
          case NEW_EMPLOYER -> Evidence.NAME_ALONE;
          default -> evidence;
        };
    int namesakes = evidence == Evidence.COMPOUND_NAME ? 200 : NAMESAKES;
    List<Mention> corpus = new ArrayList<>();
    for (int person = 0; person < PEOPLE; person++) {
      for (int filing = 0; filing <= person % 3; filing++) {
        corpus.add(mention(fitted, person, person < namesakes));
      }
    }
    Model model = TestRegister.fit(corpus);
    Map<Long, Long> listed = new HashMap<>();
    if (fitted != evidence) {
      ValueOccurrence.ofContacts(mention(evidence, 0, true), model)
          .forEach(use -> listed.put(use.value(), 1_000L));
    }
    return model.with(CommonValues.NONE.with(listed));
  }

  /** A person's values are the same each time, and their texts are not. */
  private Mention mention(Evidence evidence, int person, boolean namesake) {
    Random own = new Random(new Random(person).nextLong());
    String name =
        !namesake
            ? draw(own, 0, 300) + " " + draw(own, 1_000, 5_000)
            : evidence == Evidence.COMPOUND_NAME ? words.get(0) + " Abdel Rahman" : "Wei Wang";
    Map<String, String> attrs = new HashMap<>();
    boolean client = namesake ? person < 300 || person >= PEOPLE : person % 100 == 0;
    String text = null;
    switch (evidence) {
      case NAME_ALONE, COMPOUND_NAME -> attrs.put("org", draw(own, 0, 20_000) + " Ltd");
      case BIRTH_DATE ->
          attrs.put(
              "birth_date",
              "%d-%02d-%02d"
                  .formatted(1940 + own.nextInt(60), 1 + own.nextInt(12), 1 + own.nextInt(28)));
      case IDENTIFIER -> attrs.put("identifier", "" + (100_000_000 + own.nextInt(900_000_000)));
      case COMMON_VALUES -> {
        List<String> keys = List.of("city", "occupation", "nationality", "org", "trade", "club");
        keys.forEach(key -> attrs.put(key, draw(own, 100 * keys.indexOf(key), 40)));
      }
      case RARER_VALUES -> {
        attrs.put("address", (1 + own.nextInt(50)) + " " + draw(own, 0, 2_000) + " Road");
        attrs.put("postcode", "" + (10_000 + own.nextInt(20_000)));
        attrs.put("city", draw(own, 2_000, 400));
        attrs.put("phone", "0113 " + (1_000_000 + own.nextInt(9_000_000)));
      }
      case FIRM_OF_OWN_NAME ->
          attrs.put("org", name.substring(name.indexOf(' ')) + " " + draw(own, 0, 20_000) + " Ltd");
      case LIST -> attrs.put("associates", several(own, 5, 2_000, ";"));
      case SHORT_TEXT -> text = about(own, 20);
      case SHORT_TEXT_WITH_ONE_STREET -> text = about(own, 30) + (client ? " Wenlock" : "");
      case LONG_TEXT -> text = about(own, 70);
      case LONG_TEXT_WITH_ONE_ADDRESS -> {
        text = about(own, 70) + (client ? " at 20 Wenlock Road Hoxton Shoreditch N1 7GU" : "");
      }
      case STANDARD_WORDING, LABELS_OF_TWO_WORDS, LABELS_OF_ONE_WORD -> {
        attrs.put("address", (1 + own.nextInt(200)) + " " + draw(own, 0, 5_000) + " Road");
        int form = person >= PEOPLE || person < 0 ? 0 : register.random.nextInt(20);
        List<String> wording = words.subList(10_000 + 60 * form, 10_060 + 60 * form);
        text =
            switch (evidence) {
              case LABELS_OF_TWO_WORDS -> filledIn(wording.subList(0, 30), 2);
              case LABELS_OF_ONE_WORD -> filledIn(wording.subList(0, 15), 1);
              default -> String.join(" ", wording);
            };
      }
      case NEW_EMPLOYER -> attrs.put("org", "Wenlock Freight Ltd");
      case AGENTS_CONTACTS -> {
        attrs.put("address", "20 Wenlock Road");
        attrs.put("postcode", "N1 7GU");
        attrs.put("city", "Hoxton");
        attrs.put("phone", "020 7946 0001");
      }
    }
    return new Mention("m" + serial++, null, Mention.Type.PERSON, name, attrs, text);
  }

  /** After each label come one to three words that no other text has. */
  private String filledIn(List<String> labels, int wordsInALabel) {
    List<String> text = new ArrayList<>();
    for (int i = 0; i < labels.size(); i += wordsInALabel) {
      text.addAll(labels.subList(i, i + wordsInALabel));
      Stream.generate(register::word).limit(1 + register.random.nextInt(3)).forEach(text::add);
    }
    return String.join(" ", text);
  }

  /** Half of the words are the person's own subject. */
  private String about(Random own, int length) {
    return several(own, length / 2, 8_000, " ")
        + " "
        + several(register.random, length / 2, 8_000, " ");
  }

  private String several(Random random, int count, int among, String separator) {
    return Stream.generate(() -> draw(random, 0, 1 + random.nextInt(among)))
        .limit(count)
        .collect(Collectors.joining(separator));
  }

  private String draw(Random random, int first, int count) {
    return words.get(first + random.nextInt(count));
  }
}
