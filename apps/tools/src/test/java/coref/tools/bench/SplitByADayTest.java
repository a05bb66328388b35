package coref.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.EntityIds;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.mentions.Mention;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.DayEvaluation;
import coref.tools.evaluation.EvaluationSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** It is in this module because only the generator's model knows phones and e-mail addresses. */
class SplitByADayTest {
  /** More than the scoring of a candidate tries to move, and too many to leave one by one. */
  private static final int OLD_MENTIONS = 5;

  private static final List<String> NAMES =
      List.of("Maria Okafor", "Henry Wickton", "Olga Berganova", "Lucas Polsen", "Ines Murlan");

  @Test
  void aParentAndAChildAtOneAddressComeApartWhenADayIdentifiesBoth() {
    List<Mention> old = new ArrayList<>();
    List<Mention> day = new ArrayList<>();
    for (int person = 0; person < 2 * NAMES.size(); person++) {
      int family = person / 2;
      boolean parent = person % 2 == 0;
      Map<String, String> attrs = new HashMap<>();
      attrs.put("address", (10 + family) + " Kaforton Road");
      attrs.put("city", "Leeds");
      attrs.put(
          parent ? "phone" : "email",
          parent ? "0113 49" + (60_000 + 917 * person) : "p" + person + "@example.org");
      for (int copy = 0; copy < OLD_MENTIONS; copy++) {
        old.add(person(person + "-" + copy, family, attrs));
      }
      attrs.put("identifier", Long.toString(20_000_000 + 1_234_567L * person));
      attrs.put("birth_date", parent ? (1940 + family) + "-03-14" : (1970 + family) + "-07-22");
      day.add(person(person + "-new", family, attrs));
    }

    try (InMemoryResolver resolver =
        new InMemoryResolver(8, 2, InferenceSettings.STANDARD, model())) {
      assertThat(resolver.resolve(input(old)).entities()).isEqualTo(NAMES.size());
      assertThat(resolver.resolve(input(day)).entities()).isEqualTo(day.size());
      Map<String, Long> entityOf = new HashMap<>();
      resolver.forEachAssignment(entityOf::put);
      for (Mention mention : old) {
        String identified = mention.id().replaceFirst("-.*", "-new");
        assertThat(entityOf).containsEntry(mention.id(), entityOf.get(identified));
      }
    }
  }

  /** In prose a phone number is one word of many, so the old mentions do not leave by it alone. */
  @Test
  @Tag("slow")
  @Timeout(600)
  void daysOfProseDivideEntitiesAboutAsWellAsResolvingFromScratch() {
    CorpusSpec spec = CorpusSpec.of(CorpusProfile.TEXT, 9501, 50_000);
    MentionSequence mentions = new MentionSequence(new SyntheticCorpus(spec));
    try (InMemoryResolver byDay = new InMemoryResolver(16, 2, InferenceSettings.STANDARD, null);
        InMemoryResolver atOnce = new InMemoryResolver(16, 2, InferenceSettings.STANDARD, null)) {
      for (int day = 0; day <= spec.days(); day++) {
        byDay.resolve(days(mentions, day, day));
      }
      atOnce.resolve(days(mentions, 0, spec.days()));

      assertThat(f1OfRevised(byDay, mentions.corpus()))
          .isGreaterThan(f1OfRevised(atOnce, mentions.corpus()) - 0.02);
    }
  }

  private static MentionInput days(MentionSequence mentions, int first, int last) {
    long from = first == 0 ? 0 : mentions.through(first - 1);
    long count = mentions.through(last) - from;
    return (part, parts, consumer) ->
        mentions.forEach(from + count * part / parts, from + count * (part + 1) / parts, consumer);
  }

  private static double f1OfRevised(InMemoryResolver resolver, SyntheticCorpus corpus) {
    DayEvaluation evaluation = new DayEvaluation(corpus, 1, corpus.corpusSpec().days());
    resolver.forEachAssignment((id, entity) -> evaluation.add(id, EntityIds.format(entity)));
    return evaluation.scores().get(EvaluationSlice.REVISED).bCubed().f1();
  }

  private static Mention person(String id, int family, Map<String, String> attrs) {
    return new Mention(id, null, Mention.Type.PERSON, NAMES.get(family), Map.copyOf(attrs), null);
  }

  private static Model model() {
    TrainingSample sample = new TrainingSample(1);
    new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 5, 3000))
        .forEach(0, CorpusPart.WHOLE, labeled -> sample.offer(labeled.mention()));
    return ModelFitter.fit(sample);
  }

  private static MentionInput input(List<Mention> mentions) {
    return (part, parts, consumer) -> {
      for (int i = part; i < mentions.size(); i += parts) {
        consumer.accept(mentions.get(i));
      }
    };
  }
}
