package coref.tools.corpus;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.corpus.world.AsciiFolding;
import coref.tools.evaluation.ClusteringEvaluation;
import java.lang.Character.UnicodeScript;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SyntheticCorpusTest {
  private static final long SEED = Long.getLong("seed", new Random().nextLong());
  private static final int MENTIONS = 100_000;

  private static SyntheticCorpus corpus;
  private static List<LabeledMention> base;

  @BeforeAll
  static void generate() {
    System.out.println("CorpusTest: -Dseed=" + SEED);
    corpus = new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, SEED, MENTIONS));
    base = all(corpus, 0);
  }

  @Test
  void eachDayHasItsOwnPlaceholderAndNothingElseChanges() {
    SyntheticCorpus other = new SyntheticCorpus(corpus.corpusSpec().withPlaceholders(0.2));
    assertThat(all(other, 0)).isEqualTo(base);
    Set<String> placeholders = new HashSet<>();
    for (int day = 1; day <= 2; day++) {
      List<LabeledMention> changed = new ArrayList<>(all(other, day));
      changed.removeAll(new HashSet<>(all(corpus, day)));
      assertThat(changed).hasSizeBetween(64, 400);
      changed.forEach(labeled -> placeholders.add(labeled.mention().attrs().get("identifier")));
      assertThat(placeholders).hasSize(day);
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HOUSEHOLDS")
  void groupingByNameScoresUnderSeventyPercentEvenAfterCleaningTheNames(CorpusProfile profile) {
    List<LabeledMention> mentions =
        all(new SyntheticCorpus(CorpusSpec.of(profile, SEED, MENTIONS)), 0);
    for (Function<String, String> key :
        List.<Function<String, String>>of(name -> name, SyntheticCorpusTest::cleaned)) {
      ClusteringEvaluation evaluation = new ClusteringEvaluation();
      mentions.forEach(m -> evaluation.add(m.entity(), Hashes.of(key.apply(m.mention().name()))));
      assertThat(evaluation.scores().bCubed().f1()).isLessThan(0.70);
    }
  }

  @ParameterizedTest
  @EnumSource
  void mentionsAreValidAndAsLongAsRealOnes(CorpusProfile profile) {
    List<LabeledMention> mentions = all(new SyntheticCorpus(CorpusSpec.of(profile, SEED, 5000)), 0);
    long bytes = 0;
    for (LabeledMention labeled : mentions) {
      byte[] line = MentionJson.toBytes(labeled.mention());
      assertThat(MentionJson.parse(line, 0, line.length)).isEqualTo(labeled.mention());
      if (!profile.isVaried()) {
        assertThat(labeled.mention().attrs().isEmpty()).isEqualTo(profile == CorpusProfile.TEXT);
      }
      bytes += line.length;
    }
    assertThat(bytes / mentions.size())
        .isGreaterThanOrEqualTo(profile == CorpusProfile.HOUSEHOLDS ? 150 : 250);
  }

  private static List<LabeledMention> small(CorpusProfile profile) {
    return ofProfile(profile, 10_000);
  }

  private static List<LabeledMention> ofProfile(CorpusProfile profile, int size) {
    SyntheticCorpus small = new SyntheticCorpus(CorpusSpec.of(profile, SEED, size));
    List<LabeledMention> mentions = all(small, 0);
    assertThat(mentions).allMatch(m -> small.truth(m.mention().id()).entity() == m.entity());
    return mentions;
  }

  @Test
  void householdsShareHomesAndHaveNoDatesOrIdentifiers() {
    List<LabeledMention> rows = small(CorpusProfile.HOUSEHOLDS);
    assertThat(rows.stream().flatMap(m -> m.mention().attrs().keySet().stream()).distinct())
        .containsExactlyInAnyOrder("address", "city", "postcode", "phone", "email");
    assertThat(shared(rows, m -> both(m, "address", "postcode"))).isGreaterThan(0.3);
  }

  @Test
  void severalKindsOfIdentifierHaveKeysOfTheirOwn() {
    assertThat(
            small(CorpusProfile.IDENTIFIERS).stream()
                .flatMap(m -> m.mention().attrs().keySet().stream())
                .distinct())
        .contains("national_id", "passport_number", "company_number", "vat_number")
        .doesNotContain("identifier");
  }

  @Test
  void theMembersOfASeriesDifferOnlyInTheirNumbers() {
    Function<Mention, String> series =
        m -> m.name().contains(", Series ") ? m.name().replaceAll("\\d+$", "") : null;
    assertThat(entitiesBy(ofProfile(CorpusProfile.SERIES, MENTIONS), series).values())
        .anyMatch(members -> members.size() == 5);
  }

  @Test
  void theMixedProfileHasOtherSourcesAPlaceholderAndShortNamesThatFollowFullOnes() {
    SyntheticCorpus mixed = new SyntheticCorpus(CorpusSpec.of(CorpusProfile.MIXED, SEED, MENTIONS));
    List<LabeledMention> mentions = all(mixed, 0);
    assertThat(mentions).allMatch(m -> mixed.truth(m.mention().id()).entity() == m.entity());
    assertThat(mentions).anyMatch(m -> m.mention().attrs().containsKey("assignee"));
    assertThat(mentions).anyMatch(m -> m.mention().name().endsWith("ACTION COMMITTEE"));
    assertThat(count(mentions, m -> m.mention().doc() + " " + m.entity()).values())
        .anyMatch(inOneDocument -> inOneDocument > 2);
    Map<String, Long> holders =
        mentions.stream()
            .filter(
                m -> m.mention().attrs().getOrDefault("identifier", "").matches("[A-Z]{2}\\d{5}"))
            .collect(
                Collectors.groupingBy(
                    m -> m.mention().attrs().get("identifier"), Collectors.counting()));
    assertThat(holders.values()).anyMatch(uses -> uses > MENTIONS / 100);
  }

  @Test
  void sizesAndNamesAreHeavyTailed() {
    Collection<Long> sizes = count(base, LabeledMention::entity).values();
    assertThat(share(sizes, size -> size == 1)).isGreaterThan(0.2);
    assertThat(sizes.stream().mapToLong(size -> size).max().orElseThrow()).isGreaterThan(200);
    assertThat(MENTIONS / (double) sizes.size()).isBetween(3.0, 7.0);

    Collection<Long> words = count(base, m -> m.mention().name().split(" ", -1)[0]).values();
    assertThat(share(words, uses -> uses == 1)).isGreaterThan(0.3);
    assertThat(words).anyMatch(uses -> uses > 200);
  }

  @Test
  void differentEntitiesShareNamesAddressesAndPhones() {
    assertThat(shared(base, m -> cleaned(m.name()))).isGreaterThan(0.1);
    assertThat(shared(base, m -> both(m, "address", "postcode"))).isGreaterThan(0.5);
    assertThat(shared(base, m -> m.attrs().get("phone"))).isGreaterThan(0.05);
  }

  @Test
  void thereAreTwinsJuniorsAndAgentsWithManyClients() {
    assertThat(entitiesBy(base, m -> both(m, "birth_date", "address")).entrySet())
        .filteredOn(e -> e.getKey().matches("\\d{4}-\\d\\d-\\d\\d.*") && e.getValue().size() > 1)
        .isNotEmpty();
    assertThat(base).filteredOn(m -> m.mention().name().endsWith(" Jr")).hasSizeGreaterThan(10);
    assertThat(entitiesBy(base, m -> both(m, "address", "postcode")).values())
        .anyMatch(entities -> entities.size() > 50);
  }

  @Test
  void oneEntityLooksDifferentAcrossFilings() {
    Collection<List<LabeledMention>> entities =
        base.stream().collect(groupingBy(LabeledMention::entity)).values().stream()
            .filter(mentions -> mentions.size() >= 5)
            .toList();
    assertThat(share(entities, e -> count(e, m -> cleaned(m.mention().name())).size() > 1))
        .isGreaterThan(0.8);
    assertThat(share(entities, e -> entitiesBy(e, m -> m.attrs().get("postcode")).size() > 1))
        .isGreaterThan(0.3);
    assertThat(base).anyMatch(m -> m.mention().attrs().containsKey("former_name"));
    assertThat(count(base, m -> UnicodeScript.of(m.mention().name().codePointAt(0))))
        .containsKeys(UnicodeScript.CYRILLIC, UnicodeScript.HAN, UnicodeScript.ARABIC);
  }

  @Test
  void manyMentionsAreSparseYetMostCarryEvidence() {
    Set<String> telling = Set.of("address", "birth_date", "identifier", "email", "phone");
    assertThat(share(base, m -> m.mention().attrs().keySet().stream().noneMatch(telling::contains)))
        .isBetween(0.1, 0.2);
    assertThat(share(base, m -> m.mention().attrs().containsKey("identifier"))).isLessThan(0.4);
  }

  @Test
  void associatesAreNamedInTheSameFilingAndNobodyTwice() {
    assertThat(share(base, m -> m.mention().attrs().containsKey("associates"))).isGreaterThan(0.3);
    for (List<LabeledMention> filing :
        base.stream().collect(groupingBy(m -> m.mention().doc())).values()) {
      assertThat(count(filing, LabeledMention::entity)).hasSameSizeAs(filing);
      Set<String> names = count(filing, m -> m.mention().name()).keySet();
      for (LabeledMention labeled : filing) {
        String associates = labeled.mention().attrs().get("associates");
        assertThat(associates == null || names.containsAll(List.of(associates.split(";"))))
            .isTrue();
      }
    }
  }

  @Test
  void neighboursInTheFileAreRarelyOneEntity() {
    long same =
        LongStream.range(1, MENTIONS)
            .filter(i -> base.get((int) i).entity() == base.get((int) i - 1).entity())
            .count();
    assertThat(same).isLessThan(MENTIONS / 500);
  }

  @Test
  void threeQuartersOfEachDayAreOfOldEntitiesAndOneInFiftyRevisesThem() {
    SyntheticCorpus larger =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, SEED, 1_000_000));
    Set<Long> old = new HashSet<>();
    larger.forEachEntity(0, old::add);
    for (int day = 1; day <= CorpusSpec.DEFAULT_DAYS; day++) {
      List<Long> named = new ArrayList<>();
      larger.forEachEntity(day, named::add);
      assertThat(named).hasSize(30_000);
      assertThat(share(named, old::contains)).isBetween(0.74, 0.79);
      assertThat(share(named, e -> SyntheticCorpus.isRevised(e) && old.contains(e)))
          .isGreaterThan(0.02);
      old.addAll(named);
    }
  }

  @Test
  void aDaysEvidenceJoinsWhatSharedNothingAndSplitsWhatSharedAnAddress() {
    Map<Long, List<LabeledMention>> before =
        base.stream().collect(groupingBy(LabeledMention::entity));
    List<LabeledMention> revised =
        base.stream().filter(m -> SyntheticCorpus.isRevised(m.entity())).toList();
    assertThat(revised).noneMatch(m -> m.mention().attrs().containsKey("identifier"));
    assertThat(revised).noneMatch(m -> both(m.mention(), "phone", "email") != null);

    // One day has too few of them for a share: about twenty pairs of look-alikes.
    Function<Mention, String> house = m -> m.attrs().get("postcode");
    DoubleSummaryStatistics moved = new DoubleSummaryStatistics();
    DoubleSummaryStatistics sameHouse = new DoubleSummaryStatistics();
    DoubleSummaryStatistics sameName = new DoubleSummaryStatistics();
    for (int day = 1; day <= CorpusSpec.DEFAULT_DAYS; day++) {
      List<LabeledMention> evidence =
          all(corpus, day).stream().filter(m -> SyntheticCorpus.isRevised(m.entity())).toList();
      assertThat(evidence)
          .allSatisfy(
              m -> assertThat(m.mention().attrs()).containsKeys("phone", "email", "identifier"));
      Map<Integer, List<LabeledMention>> bySize =
          evidence.stream().collect(groupingBy(m -> before.get(m.entity()).size()));
      assertThat(bySize).containsOnlyKeys(2, 4);
      moved.accept(share(bySize.get(4), m -> entitiesBy(before.get(m.entity()), house).size() > 1));
      List<LabeledMention> lookAlikes =
          bySize.get(2).stream().flatMap(m -> before.get(m.entity()).stream()).toList();
      sameHouse.accept(shared(lookAlikes, house));
      sameName.accept(shared(lookAlikes, m -> cleaned(m.name())));
    }
    assertThat(moved.getAverage()).isGreaterThan(0.4);
    assertThat(sameHouse.getAverage()).isGreaterThan(0.5);
    assertThat(sameName.getAverage()).isGreaterThan(0.25);
  }

  @Test
  void theSkewHasTheSharesAskedFor() {
    CorpusSpec corpusSpec = CorpusSpec.of(CorpusProfile.SKEWED, SEED, MENTIONS).withSkew(0.25, 0.1);
    List<LabeledMention> mentions = all(new SyntheticCorpus(corpusSpec), 0);
    List<LabeledMention> hot =
        mentions.stream().filter(m -> SyntheticCorpus.hasHotName(m.entity())).toList();
    assertThat(hot.size() / (double) MENTIONS).isCloseTo(0.25, within(0.01));
    assertThat(count(hot, m -> cleaned(m.mention().name())))
        .containsOnlyKeys(cleaned(SyntheticCorpus.HOT_NAME));
    assertThat(count(hot, LabeledMention::entity)).hasSizeGreaterThan(4000);

    List<LabeledMention> giant =
        mentions.stream().filter(m -> SyntheticCorpus.isGiant(m.entity())).toList();
    assertThat(giant.size() / (double) MENTIONS).isCloseTo(0.1, within(0.01));
    assertThat(count(giant, LabeledMention::entity)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 50_000})
  void severalPeopleAreCalledMariaOkafor(int mentions) {
    List<LabeledMention> named =
        all(new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, SEED, mentions)), 0).stream()
            .filter(m -> cleaned(m.mention().name()).matches(".*maria.* okafor"))
            .toList();
    assertThat(count(named, LabeledMention::entity).size()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void anyMentionOfThreeBillionIsMadeAloneAndKnowsItsTruth() {
    SyntheticCorpus huge =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.SKEWED, SEED, 3_000_000_000L));
    for (int day : new int[] {0, 10}) {
      List<LabeledMention> last = new ArrayList<>();
      huge.forEach(day, new CorpusPart(999_999, 1_000_000), last::add);
      assertThat(last).hasSize(day == 0 ? 3000 : 90);
      for (int i = 0; i < last.size(); i++) {
        assertThat(huge.mention(day, huge.size(day) - last.size() + i)).isEqualTo(last.get(i));
        GroundTruth truth = huge.truth(last.get(i).mention().id());
        assertThat(truth.entity()).isEqualTo(last.get(i).entity());
        assertThat(truth.day()).isEqualTo(day);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "m1", "f-0#0", "f-0#40", "f-00#1", "f-130000#1", "f--5#1"})
  void anIdThatIsNotInTheCorpusIsRefused(String id) {
    assertThatThrownBy(() -> corpus.truth(id)).isInstanceOf(BadInputException.class);
  }

  @Test
  void theBaseDependsOnTheSeedAndNotOnTheDays() {
    CorpusSpec corpusSpec = CorpusSpec.of(CorpusProfile.ORDINARY, SEED, 2000);
    List<LabeledMention> mentions = all(new SyntheticCorpus(corpusSpec), 0);
    assertThat(all(new SyntheticCorpus(corpusSpec.withDays(2, 777)), 0)).isEqualTo(mentions);
    assertThat(all(new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, SEED + 1, 2000)), 0))
        .doesNotContainAnyElementsOf(mentions);
  }

  @Test
  void aFewQuestionsAreAskedOftenAndMostRarely() {
    List<GeneratedQuery> queries = LongStream.range(0, 5000).mapToObj(corpus::query).toList();
    Collection<Long> repeats = count(queries, query -> query.mention().id()).values();
    assertThat(repeats).anyMatch(times -> times > 25).hasSizeGreaterThan(2000);
    assertThat(share(queries, GeneratedQuery::byName)).isBetween(0.35, 0.65);
  }

  private static List<LabeledMention> all(SyntheticCorpus corpus, int day) {
    List<LabeledMention> mentions = new ArrayList<>();
    corpus.forEach(day, CorpusPart.WHOLE, mentions::add);
    return mentions;
  }

  /** Without case, accents, punctuation or word order. */
  private static String cleaned(String name) {
    String[] words =
        AsciiFolding.withoutAccents(name).toLowerCase(Locale.ROOT).split("[^\\p{L}\\d]+");
    Arrays.sort(words);
    return String.join(" ", words);
  }

  private static String both(Mention mention, String first, String second) {
    Map<String, String> attrs = mention.attrs();
    return attrs.containsKey(first) && attrs.containsKey(second)
        ? attrs.get(first) + attrs.get(second)
        : null;
  }

  private static Map<String, Set<Long>> entitiesBy(
      List<LabeledMention> mentions, Function<Mention, String> value) {
    return mentions.stream()
        .filter(m -> value.apply(m.mention()) != null)
        .collect(
            groupingBy(m -> value.apply(m.mention()), mapping(LabeledMention::entity, toSet())));
  }

  /** Of the mentions with a value, the share whose value another entity has too. */
  private static double shared(List<LabeledMention> mentions, Function<Mention, String> value) {
    Map<String, Set<Long>> holders = entitiesBy(mentions, value);
    List<String> values =
        mentions.stream().map(m -> value.apply(m.mention())).filter(v -> v != null).toList();
    return share(values, v -> holders.get(v).size() > 1);
  }

  private static <T, K> Map<K, Long> count(List<T> items, Function<T, K> key) {
    return items.stream().collect(groupingBy(key, counting()));
  }

  private static <T> double share(Collection<T> items, Predicate<T> test) {
    return items.stream().filter(test).count() / (double) items.size();
  }
}
