package coref.tools.corpus.world;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.Hashes;
import coref.tools.corpus.world.Community.Kind;
import coref.tools.corpus.world.Person.CommunityRole;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Evidence must still tell people apart among 3 billion mentions. Pairs that collide grow with the
 * square of a sample, so a small one shows what the whole world has.
 */
@Tag("slow")
class SyntheticWorldTest {
  private static final SyntheticWorld WORLD = new SyntheticWorld(1, 125_000_000, false);
  private static final double ENTITIES = 500e6;
  private static final int SAMPLE = Integer.getInteger("sample", 300_000);
  private static final int DATE = BasePeriod.LAST_DAY;

  record Evidence(String name, double mostOthers, Function<Community, String> value) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Evidence> evidence() {
    return Stream.of(
        person("name", 10_000, p -> name(p)),
        person("name and town", 100, p -> name(p) + town(p)),
        person("name and birth date", 1, p -> name(p) + p.birthDate()),
        person("name, birth date and town", 0.05, p -> name(p) + p.birthDate() + town(p)),
        person(
            "name and address",
            0.05,
            p -> name(p) + town(p) + p.address(DATE).street() + " " + p.address(DATE).house()),
        person("name and employer", 0.05, p -> name(p) + name(p.community().company(0))),
        person("phone", 0.05, p -> phone(p.phone())),
        person("landline", 0.05, p -> phone(p.landline(DATE))),
        person("email", 0.05, Person::email),
        person("identifier", 0.05, Person::identifier),
        new Evidence("company name", 1, c -> name(c.company(0))),
        new Evidence(
            "company name and town", 0.05, c -> name(c.company(0)) + c.town().name().usual()),
        new Evidence("company email", 0.05, c -> c.company(0).email()));
  }

  @ParameterizedTest
  @MethodSource("evidence")
  void fewOthersInTheWorldHaveTheSame(Evidence evidence) {
    long[] values =
        LongStream.range(0, SAMPLE)
            .map(i -> Hashes.of(evidence.value.apply(WORLD.community(Kind.ORDINARY, i * 13 + 1))))
            .sorted()
            .toArray();
    long pairs = 0;
    for (int i = 1, run = 0; i < SAMPLE; i++) {
      run = values[i] == values[i - 1] ? run + 1 : 0;
      pairs += run;
    }
    double others = 2.0 * (double) pairs / SAMPLE * ENTITIES / SAMPLE;
    System.out.printf("%s: %.4f others have the same%n", evidence, others);
    assertThat(others).isLessThan(evidence.mostOthers);
  }

  private static Evidence person(String name, double mostOthers, Function<Person, String> value) {
    return new Evidence(
        name, mostOthers, community -> value.apply(community.person(CommunityRole.HEAD)));
  }

  private static String name(Person person) {
    return person.name(DATE).given().usual() + " " + person.name(DATE).family().usual();
  }

  private static String name(Company company) {
    return company.name(DATE).brand().usual() + " " + company.name(DATE).trade().usual();
  }

  private static String town(Person person) {
    return person.address(DATE).town().name().usual();
  }

  private static String phone(Phone phone) {
    return phone.country().dial() + phone.area() + phone.line();
  }
}
