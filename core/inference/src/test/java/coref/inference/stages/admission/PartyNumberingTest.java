package coref.inference.stages.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Table;
import coref.inference.TestPopulation;
import coref.inference.context.CounterNames;
import coref.inference.schema.ErasedId;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.filings.FilingRoster;
import coref.inference.stages.filings.NumberNotes;
import coref.inference.stages.filings.NumberSearch;
import coref.inference.stages.filings.PartySlot;
import coref.inference.stages.rebuild.NoteFilingGaps;
import coref.model.mentions.FilingJson;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.model.mentions.WithheldParties;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PartyNumberingTest {
  private InMemoryWorkers workers = new InMemoryWorkers(4, 1);
  private long conflicts;

  @AfterEach
  void close() {
    workers.close();
  }

  @Test
  void aPartyKeepsItsNumberThroughMovesTyposAndAbsences() {
    admit(line(0, "Ann Lee", "Bob Day", "Cy Fox"));
    admit(line(1, "Gus Orr", "Cy Fox", "Anne Lee"));
    assertThat(served()).isEqualTo(Map.of(1, "Anne Lee", 3, "Cy Fox", 4, "Gus Orr"));

    admit(line(0, "Ann Lee", "Bob Day", "Cy Fox"));
    admit(line(1, "Gus Orr", "Cy Fox", "Anne Lee"));
    assertThat(served()).isEqualTo(Map.of(1, "Anne Lee", 3, "Cy Fox", 4, "Gus Orr"));

    admit(line(2, "DAY, Bob", "Tom Lee"));
    assertThat(served()).isEqualTo(Map.of(2, "DAY, Bob", 5, "Tom Lee"));
    assertThat(conflicts).isZero();
  }

  @Test
  void namesakesAreToldApartByTheirFacts() {
    admit(line(0, "Jo Day/1950-01-02", "Jo Day/1980-11-23", "Cy Fox"));
    admit(line(1, "Jo Day/1980-11-23", "Cy Fox"));

    assertThat(served()).containsOnlyKeys(2, 3);
  }

  @Test
  void anErasedPartyStaysErasedWhereverItStands() {
    admit(line(0, "Ann Lee", "Bob Day", "Zoë Fox"));
    admit(List.of(Mention.tombstone("f#3")));
    admit(line(1, "FOX, Zoe", "Ann Lee", "Gus Orr"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 4, "Gus Orr"));
  }

  @Test
  void anErasureOfAnEarlierVersionIsKnownOnlyByItsPlaceInARepeat() {
    admit(line(0, "Ann Lee", "Eve Roy", "Bob Day"));
    eraseAsAnEarlierVersion("f#2");
    admit(line(1, "Ann Lee", "Eve Roy", "Bob Day", "Gus Orr"));
    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 3, "Bob Day"));
    assertThat(withheld()).containsExactly("[2,4]");

    admit(line(1, "Ann Lee", "Eve Roy", "Bob Day"));
    admit(line(2, "Eve Roy", "Bob Day", "Gus Orr"));
    admit(line(3, "Bob Day", "Gus Orr", "Eve Roy", "Cy Fox"));
    assertThat(served()).isEqualTo(Map.of(3, "Bob Day", 4, "Gus Orr", 5, "Cy Fox"));
    assertThat(conflicts).isEqualTo(1);
  }

  @Test
  void anErasureWhoseFilingHasLostThePartyKeepsItOut() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(List.of(Mention.tombstone("f#70")));
    admit(line(1, "Eve Roy", "Ann Lee", "Bob Day"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day"));
    assertThat(withheld()).containsExactly("[1]");
  }

  @Test
  void aLongFilingMayShrinkToOneParty() {
    String[] names =
        IntStream.rangeClosed(1, 300).mapToObj(n -> "Ann Lee" + n).toArray(String[]::new);
    admit(line(0, names));
    admit(line(1, "Ann Lee299"));

    assertThat(served()).isEqualTo(Map.of(299, "Ann Lee299"));
  }

  @Test
  void aFirstLineThatComesInPiecesIsNumberedByPlace() {
    List<Mention> parties = line(7, "Ann Lee", "Ann Lee", "Anne Lee", "Bob Day");
    for (int place : new int[] {2, 0, 3, 1}) {
      admit(List.of(parties.get(place)));
    }

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Ann Lee", 3, "Anne Lee", 4, "Bob Day"));
    assertThat(conflicts).isZero();
  }

  @Test
  void theHighestRevisionIsServedInAnyOrder() {
    List<List<Mention>> lines =
        new ArrayList<>(
            List.of(
                line(0, "Ann Lee", "Bob Day", "Cy Fox", "Di Orr"),
                line(1, "Gus Poe", "Ann Lee", "Di Orr"),
                line(1, "Gus Poe", "Ann Lee", "Di Orr"),
                line(5, "Cy Fox", "Hal Ray", "Ann Lee")));
    Random random = new Random(1);
    for (int i = 0; i < 50; i++) {
      workers.close();
      workers = new InMemoryWorkers(4, 1);
      Collections.shuffle(lines, random);
      int first = 1 + random.nextInt(lines.size());
      admit(lines.subList(0, first).stream().flatMap(List::stream).toList());
      lines.subList(first, lines.size()).forEach(this::admit);

      assertThat(served().values()).containsExactlyInAnyOrder("Cy Fox", "Hal Ray", "Ann Lee");
      assertThat(conflicts).isZero();
    }
  }

  @Test
  void aFilingOfOtherPartiesIsListedInEitherOrderAndTakesNobodysNumber() {
    admit(line(5, "Ann Lee", "Bob Day"));
    admit(line(3, "Cy Fox", "Di Orr"));
    assertThat(conflicts).isEqualTo(2);

    admit(line(9, "Gus Poe", "Hal Ray"));
    assertThat(conflicts).isEqualTo(4);
    assertThat(served()).isEqualTo(Map.of(3, "Gus Poe", 4, "Hal Ray"));
  }

  @Test
  void aCorrectionOfOnePartyByItsIdWithdrawsNoOther() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(
        List.of(
            new Mention(
                "f#2", "f", Mention.Type.PERSON, "Bob Dayton", Map.of(), null, 1, Map.of())));
    admit(line(0, "Ann Lee", "Bob Day"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Dayton"));
  }

  @ParameterizedTest
  @CsvSource({
    "Jon Smithers, John Smithers",
    "Peter Smithres, Peter Smithers",
    "Peter Smythers, 'SMITHERS, Peter'",
    "Peggy Holt, Margarethe Vanderstraaten",
    "Peter Smithers, Peter Alan Smithers",
    "Peter A. Smithers, Peter Smithers"
  })
  void anErasedPartyStaysErasedWhenItsNameIsCorrected(String erased, String corrected) {
    admit(line(0, "Ann Lee", erased, "Bob Day"));
    admit(List.of(Mention.tombstone("f#2")));
    admit(line(1, "Gus Orr", "Ann Lee", corrected, "Bob Day"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 3, "Bob Day"));
    assertThat(withheld()).containsExactly("[1,3]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Gus Orr", "Peter Lee", "Mario Lee", "Maria Fox"})
  void aNewPartyInThePlaceOfAnErasedOneIsReportedUntilItHasAnId(String name) {
    admit(line(0, "Maria Lee", "Bob Day"));
    admit(List.of(Mention.tombstone("f#1")));
    admit(line(1, name, "Bob Day"));
    admit(line(1, name, "Bob Day"));
    assertThat(served()).isEqualTo(Map.of(2, "Bob Day"));
    assertThat(withheld()).containsExactly("[1]");

    admit(line(1, name + "\",\"id\":\"f#3", "Bob Day"));
    assertThat(served()).isEqualTo(Map.of(2, "Bob Day", 3, name));
    assertThat(conflicts).isEqualTo(1);
  }

  @Test
  void anOlderRevisionDoesNotStoreAnErasedPartyAgain() {
    admit(line(0, "P. Smithers"));
    admit(line(1, "Peter Smithers"));
    admit(List.of(Mention.tombstone("f#1")));
    admit(line(0, "P. Smithers"));
    admit(line(2, "Gus Orr", "Peter Smithers"));

    assertThat(served()).isEqualTo(Map.of(2, "Gus Orr"));
  }

  @Test
  void anErasedPartyIsToldFromANamesakeByItsAttributes() {
    admit(line(0, "Jo Day@Hull", "Jo Day", "Cy Fox"));
    admit(List.of(Mention.tombstone("f#1")));
    admit(line(1, "Jo Day@Hull", "Cy Fox"));
    assertThat(served()).containsOnlyKeys(3);

    admit(line(2, "Jo Day@Leeds/1980-11-23", "Jo Day", "Jo Day@Hull", "Cy Fox"));
    assertThat(served()).containsOnlyKeys(2, 3, 4);
    assertThat(rowsOf(InferenceTables.MENTIONS).toString())
        .contains("Leeds")
        .doesNotContain("Hull");
  }

  @ParameterizedTest
  @CsvSource({
    "Jo Day/1950-01-02, Jo Day/1980-11-23, Jo Day/1950-01-02",
    "Jo Day@Hull, Jo Day@Hull, Jo Day@Hull",
    "Jo Day@Hull, Jo Day@Leeds, Jo Day@York"
  })
  void neitherOfTwoThatMayBeTheErasedPartyIsStored(String erased, String one, String other) {
    admit(line(0, erased, "Cy Fox"));
    admit(List.of(Mention.tombstone("f#1")));
    admit(line(1, one, other, "Cy Fox"));

    assertThat(served()).containsOnlyKeys(2);
    assertThat(withheld()).containsExactly("[2]");
  }

  @Test
  void aCorrectedNamesakeDoesNotPassForTheErasedPartyInSilence() {
    admit(line(0, "Jo Day/1950-01-02", "Jo Day/1980", "Cy Fox"));
    admit(List.of(Mention.tombstone("f#1")));
    admit(line(1, "Jo Day/1980-11-23", "Cy Fox"));

    assertThat(withheld()).containsExactly("[1]");
  }

  @Test
  void anErasedPartyDoesNotPassForACorrectionOfItsNamesake() {
    admit(line(0, "Jo Day@Hull", "Jo Day@Leeds"));
    admit(List.of(Mention.tombstone("f#1")));
    admit(line(1, "Jo Day@Leeds, UK", "Jo Day@Hull, UK"));

    assertThat(rowsOf(InferenceTables.MENTIONS).toString()).doesNotContain("Hull");
    assertThat(withheld()).containsExactly("[1,2]");
  }

  @Test
  void namesakesThatMoveAndGainAFieldKeepTheirNumbers() {
    admit(line(0, "Jo Day@Hull", "Jo Day@Leeds"));
    admit(line(1, "Jo Day@Leeds/1980", "Jo Day@Hull/1950"));

    assertThat(rowsOf(InferenceTables.MENTIONS))
        .anyMatch(
            it -> it.id().equals("f#1") && it.attrs().containsValue("Hull") && it.revision() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anErasureBearsOnTheLinesOfItsOwnPass(int earlierPasses) {
    List<List<Mention>> sent =
        List.of(
            line(0, "Ann Lee", "Eve Roy"),
            List.of(Mention.tombstone("f#2")),
            line(1, "Ann Lee", "Eve Vanderstraaten"));
    sent.subList(0, earlierPasses).forEach(this::admit);
    admit(sent.stream().skip(earlierPasses).flatMap(List::stream).toList());

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee"));
    assertThat(withheld()).containsExactly("[2]");
  }

  @Test
  void twoLinesOfOneRevisionAreNotMixed() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(
        Stream.of(line(1, "Ann Lee", "Bob Day"), line(1, "Bob Day", "Ann Lee"))
            .flatMap(List::stream)
            .toList());

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day"));
  }

  @Test
  void aCommandBringsBackAPartyWhoseBodyItHasNothingToAddTo() {
    admit(line(1, "Ann Lee", "Bob Day"));
    admit(line(2, "Bob Day"));
    admit(line(3, "Bob Day"));
    admit(List.of(Mention.withdrawal("f#2", 3, 7)));
    admit(line(2, "Bob Day").stream().map(it -> it.withTicket(6)).toList());
    assertThat(served()).isEmpty();

    admit(line(2, "Bob Day").stream().map(it -> it.withTicket(8)).toList());
    assertThat(served()).isEqualTo(Map.of(2, "Bob Day"));
  }

  @Test
  void numbersComeFromTheGapsOnceTheHighestIsInUse() {
    admit(List.of(plain("Ann Lee", "f#1"), plain("Bob Day", "f#" + PartyId.MAX_NUMBER)));
    admit(line(1, "Cy Fox", "Bob Day", "Ann Lee"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Cy Fox", 99_999, "Bob Day"));
  }

  @Test
  void aPartyForWhichNoNumberIsLeftIsReported() {
    admit(
        IntStream.rangeClosed(1, PartyId.MAX_NUMBER)
            .mapToObj(
                n -> new Mention("f#" + n, "f", Mention.Type.COMPANY, "Co " + n, Map.of(), null))
            .toList());
    admit(line(1, "Bob Day"));

    assertThat(served().keySet()).allMatch(number -> number <= PartyId.MAX_NUMBER);
    assertThat(withheld()).containsExactly("[1]");
  }

  @Test
  void everyNumberIsFoundWithFewLookUps() {
    for (int number = 1; number <= PartyId.MAX_NUMBER; number += number < 5100 ? 1 : 49) {
      PartyId party = new PartyId("f", number);
      Map<Integer, PartySlot> stored = new TreeMap<>();
      stored.put(number, new PartySlot(number, null, 0, false, null));
      for (Mention note : NumberNotes.ofGaps("f", new TreeSet<>(stored.keySet()))) {
        PartyId node = NumberNotes.idOf(note).orElseThrow();
        stored.put(node.number(), PartySlot.ofNote(node, note));
      }
      NumberSearch search = new NumberSearch();
      List<PartySlot> found = new ArrayList<>();
      int lookUps = 0;
      for (int[] asked; (asked = search.next(List.of(), found, List.of())).length > 0; ) {
        lookUps += asked.length;
        IntStream.of(asked).filter(stored::containsKey).forEach(it -> found.add(stored.get(it)));
      }

      assertThat(found).as("%s", party).contains(stored.get(number));
      assertThat(lookUps).as("%s", party).isLessThan(260);
    }
  }

  @Test
  void aLineSendsNothingToPartiesThatHaveLeftBefore() {
    FilingRoster roster = new FilingRoster("f", List.of(), (one, other) -> false);
    for (int revision = 1; revision <= 300; revision++) {
      List<Mention> parties =
          line(
              revision, "Ann Lee", "Bob Day@Town " + revision + "/" + (1700 + revision) + "-01-01");
      List<Mention> sent = new ArrayList<>();
      roster.add(new TreeMap<>(Map.of(1, parties.get(0), 2, parties.get(1))), false, sent::add);
      assertThat(sent).hasSizeLessThanOrEqualTo(4);
    }
  }

  @Test
  void theRevisionsThatAnEarlierVersionHasNumberedMayBeSentAgain() {
    List<List<Mention>> lines =
        List.of(line(0, "Ann Lee", "Bob Day", "Cy Fox"), line(1, "Cy Fox", "Ann Lee", "Bob Day"));
    lines.forEach(line -> admit(line.stream().map(it -> it.without(PartyId.MARK)).toList()));
    eraseAsAnEarlierVersion("f#1");
    conflicts = 0;
    lines.forEach(this::admit);

    assertThat(served()).isEqualTo(Map.of(2, "Ann Lee", 3, "Bob Day"));
    assertThat(conflicts).isZero();
  }

  @Test
  void anOlderRevisionDoesNotTellWhomAnEarlierVersionErased() {
    List<List<Mention>> lines =
        List.of(line(0, "Ann Lee", "Bob Day", "Cy Fox"), line(1, "Ann Lee", "Cy Fox", "Di Orr"));
    lines.forEach(line -> admit(line.stream().map(it -> it.without(PartyId.MARK)).toList()));
    eraseAsAnEarlierVersion("f#2");
    lines.forEach(this::admit);

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 3, "Di Orr"));
  }

  @Test
  void aRepeatedLineDoesNotBringBackAnotherNumberOfItsParty() {
    admit(line(0, "Ann Lee", "Bob Day", "Bob Day"));
    admit(line(1, "Gus Orr", "Di Orr", "Cy Fox", "Ann Lee"));
    admit(line(2, "Ann Lee", "Gus Orr", "Bob Day"));
    admit(line(2, "Ann Lee", "Bob Day", "Gus Orr"));

    assertThat(served().values()).containsExactlyInAnyOrder("Ann Lee", "Bob Day", "Gus Orr");
  }

  @Test
  void aReplayNumbersAsTheEpochsAroundAnErasureDid() {
    List<List<Mention>> epochs =
        List.of(
            line(1, "Ann Lee", "Bob Day"),
            List.of(Mention.tombstone("f#2")),
            line(0, "Ann Lee", "Cy Fox"),
            line(2, "Ann Lee", "Cy Fox", "Di Orr", "Bob Day"));
    epochs.forEach(this::admit);
    Map<Integer, String> first = served();
    startAfresh();
    admit(new Replay(epochs));

    assertThat(served()).hasSize(3).isEqualTo(first);
  }

  @Test
  void aReplayNumbersAsTheEpochsAroundWithdrawalsDid() {
    List<List<Mention>> epochs =
        List.of(
            line(0, "Ann Lee", "Bob Day").stream().map(it -> it.withTicket(1)).toList(),
            List.of(Mention.withdrawal("f#1", 0, 2), Mention.withdrawal("f#2", 0, 2)),
            line(0, "Xen Orr", "Yan Poe").stream().map(it -> it.withTicket(3)).toList(),
            List.of(Mention.withdrawal("f#5", 0, 4)),
            line(1, "Cy Fox", "Yan Poe", "Xen Orr"));
    epochs.forEach(this::admit);
    Map<Integer, String> first = served();
    startAfresh();
    admit(new Replay(epochs));

    assertThat(first).isEqualTo(Map.of(1, "Xen Orr", 2, "Yan Poe", 6, "Cy Fox"));
    assertThat(served()).isEqualTo(first);
  }

  @Test
  void aReplayOfVersion040ServesWhomThatServed() {
    List<List<Mention>> epochs =
        List.of(
            line(0, "Ann Lee", "Jon Smithers", "Bob Day"),
            List.of(Mention.tombstone("f#2")),
            line(1, "Gus Orr", "Ann Lee", "John Smithers", "Bob Day"));
    admit(new Replay(epochs, Verdict.CORRECTION));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 3, "Bob Day", 4, "Gus Orr"));
    assertThat(conflicts).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void aSalvageWithholdsOnlyWhomAnEarlierErasureHasPutInDoubt(int erasedAfter, boolean isServed) {
    List<List<Mention>> epochs =
        new ArrayList<>(List.of(line(0, "Ann Lee", "Bob Day"), line(1, "Ann Lee", "Cy Fox")));
    epochs.add(erasedAfter, List.of(Mention.tombstone("f#2")));
    epochs.forEach(this::admit);
    long lost = ShardLookup.keyOf("f#3");
    workers.run((shard, exchange, sums) -> shard.delete(InferenceTables.MENTIONS, lost));
    admit(new Replay(epochs));

    assertThat(served().containsValue("Cy Fox")).isEqualTo(isServed);
  }

  private record Replay(List<List<Mention>> epochs, Verdict ofParties) implements MentionInput {
    Replay(List<List<Mention>> epochs) {
      this(epochs, Verdict.OPEN);
    }

    @Override
    public void read(int part, int parts, Consumer<Mention> consumer) {
      readWithEpochs(part, parts, (mention, epoch) -> consumer.accept(mention), event -> {});
    }

    @Override
    public void readWithEpochs(
        int part, int parts, ObjLongConsumer<Mention> mentions, Consumer<DecisionEvent> decisions) {
      for (int at = part; at < epochs.size(); at += parts) {
        for (Mention mention : epochs.get(at)) {
          mentions.accept(mention, mention.name().isEmpty() ? at + 1 : ofParties.stamp(at + 1));
        }
      }
    }
  }

  @Test
  void aPartyIsFoundBehindManyThatHaveTheirOwnIds() {
    List<Mention> parties = new ArrayList<>(line(0, "Ann Lee", "Bob Day"));
    parties.set(1, parties.get(1).withIds("f#40", "f"));
    admit(parties);

    admit(line(1, "Ann Lee", "Bob Day", "Cy Fox"));
    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 3, "Cy Fox", 40, "Bob Day"));
    admit(line(2, "Ann Lee"));
    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee"));
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 10, 22, PartyId.MAX_NUMBER})
  void aPartyKeepsAnyNumberThatAPlainMentionHasBrought(int number) {
    admit(List.of(plain("Bob Day", "f#" + number)));
    admit(line(1, "Bob Day"));

    assertThat(served()).isEqualTo(Map.of(number, "Bob Day"));
  }

  @Test
  void theHighestOfThePlainNumbersCountsInAnyOrder() {
    admit(List.of(plain("Cy Fox", "f#400"), plain("Ann Lee", "f#30")));
    admit(List.of(plain("Bob Day", "f#22")));
    admit(line(1, "Ann Lee", "Bob Day"));

    assertThat(served()).isEqualTo(Map.of(30, "Ann Lee", 22, "Bob Day"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 400})
  void aLineFindsTheOlderPlainMentionsOfItsOwnPass(int number) {
    List<Mention> plain = List.of(plain("Ann Lee", "f#1"), plain("Bob Day", "f#" + number));
    admit(Stream.of(plain, line(1, "Bob Day")).flatMap(List::stream).toList());

    assertThat(served()).isEqualTo(Map.of(number, "Bob Day"));
    assertThat(conflicts).isZero();
  }

  @Test
  void aPlainCorrectionInThePassOfItsLineComesAfterIt() {
    Mention corrected = line(1, "Bob Daye").get(0).without(PartyId.MARK).withIds("f#2", "f");
    admit(Stream.concat(Stream.of(corrected), line(0, "Ann Lee", "Bob Day").stream()).toList());

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Daye"));
  }

  @Test
  void aLineKeepsAPartyThatItGivesItsOwnIdAndALowerRevision() {
    byte[] json =
        """
        {"doc":"f","revision":1,"mentions":[{"type":"person","name":"Ann Lee"},
        {"id":"f#2","revision":0,"type":"person","name":"Bob Day"}]}"""
            .getBytes(UTF_8);
    admit(FilingJson.parse(json, 0, json.length).orElseThrow());

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterLineOfThePassFindsAPartyThatAnEarlierOneGaveItsOwnId(boolean isReplayed) {
    List<List<Mention>> lines =
        List.of(
            line(0, "Ann Lee", "Bob Day\",\"id\":\"f#70"), line(1, "Cy Fox", "Ann Lee", "Bob Day"));
    admit(
        isReplayed
            ? new Replay(lines)
            : TestPopulation.source(lines.stream().flatMap(List::stream).toList()));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 70, "Bob Day", 71, "Cy Fox"));
  }

  @Test
  void aReplayNumbersAsTheEpochsAroundPlainMentionsDid() {
    List<List<Mention>> epochs =
        List.of(
            List.of(plain("Ann Lee", "f#3"), plain("Bob Day", "f#400"), plain("Cy Fox", "f#30")),
            List.of(Mention.tombstone("f#30")),
            line(1, "Cy Fox", "Di Orr", "Bob Day"),
            List.of(plain("Eve Roy", "f#5")));
    epochs.forEach(this::admit);
    Map<Integer, String> first = served();
    startAfresh();
    admit(new Replay(epochs));

    assertThat(first.values()).containsExactlyInAnyOrder("Di Orr", "Bob Day", "Eve Roy");
    assertThat(served()).isEqualTo(first);
  }

  @Test
  void soDoesAReplayOfRandomLinesPlainMentionsAndErasures() {
    Random random = new Random(63);
    List<String> names =
        new ArrayList<>(List.of("Ann Lee", "Bob Day", "Cy Fox", "Di Orr", "Eve Roy", "Gus Kim"));
    for (int history = 0; history < 500; history++) {
      List<List<Mention>> epochs = new ArrayList<>();
      startAfresh();
      for (int step = 0; step < 5; step++) {
        Collections.shuffle(names, random);
        int number = List.of(1, 2, 3, 9, 10, 40, 700).get(random.nextInt(7));
        String[] some = names.subList(0, 1 + random.nextInt(4)).toArray(String[]::new);
        List<Mention> line = line(random.nextInt(4), some);
        if (random.nextInt(5) == 0) {
          some[0] += "\",\"id\":\"f#" + (number + 4);
          epochs.add(line(random.nextInt(4), some));
        } else if (random.nextBoolean()) {
          epochs.add(line);
        } else if (served().containsKey(number) && random.nextBoolean()) {
          epochs.add(List.of(Mention.tombstone("f#" + number)));
        } else {
          epochs.add(List.of(line.get(0).without(PartyId.MARK).withIds("f#" + number, "f")));
        }
        admit(epochs.get(step));
      }
      Map<Integer, String> first = served();
      startAfresh();
      admit(new Replay(epochs));

      assertThat(served()).as("%s", epochs).isEqualTo(first);
    }
  }

  private void startAfresh() {
    workers.close();
    workers = new InMemoryWorkers(4, 1);
  }

  @Test
  void aNoteDoesNotWithdrawAMentionThatHasItsId() {
    String id = new PartyId("f", -1).format();
    admit(List.of(plain("Ann Lee", id), plain("Bob Day", "f#22")));

    long key = ShardLookup.keyOf(id);
    assertThat(workers.rows(workers.sharding().shardOf(key)).get(InferenceTables.MENTIONS, key))
        .isNotNull();
  }

  @Test
  void plainNumbersOfOneDigitNeedNoNote() {
    admit(List.of(plain("Ann Lee", "f#9"), plain("Bob Day", "g#123456"), plain("Cy Fox", "h#1a")));

    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      List<Long> notes = new ArrayList<>();
      workers.rows(shard).scan(InferenceTables.WITHDRAWALS, (handle, row) -> notes.add(handle));
      assertThat(notes).isEmpty();
    }
  }

  private static Mention plain(String name, String id) {
    return line(0, name).get(0).without(PartyId.MARK).withIds(id, "f");
  }

  @Test
  void anUpgradeNotesTheGapsThatAnEarlierVersionLeft() {
    admit(List.of(plain("Ann Lee", "f#1"), plain("Bob Day", "f#22"), plain("Cy Fox", "f#400")));
    workers.run((shard, exchange, sums) -> shard.clear(InferenceTables.WITHDRAWALS));
    NoteFilingGaps.run(workers);

    admit(line(1, "Ann Lee", "Bob Day"));
    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 22, "Bob Day"));
  }

  @Test
  void aPartyThatIsAddedWithoutAHigherRevisionMakesNoDuplicate() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(line(0, "Cy Fox", "Ann Lee", "Bob Day"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day", 3, "Cy Fox"));
  }

  @Test
  void aLineThatLeavesOutAPartyOfItsOwnRevisionIsOneConflict() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(line(0, "Bob Day"));
    admit(line(0, "Bob Day"));
    admit(line(0, "Bob Day", "Ann Lee"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day"));
    assertThat(conflicts).isEqualTo(1);
  }

  @Test
  void aPieceOfSuchALineListsNoConflict() {
    admit(line(0, "Ann Lee", "Bob Day", "Cy Fox"));
    line(0, "Ann Lee", "Bob Day").forEach(party -> admit(List.of(party)));

    assertThat(served()).hasSize(3);
    assertThat(conflicts).isZero();
  }

  @Test
  void suchLinesInOnePassAreAConflictToo() {
    admit(
        Stream.of(line(0, "Ann Lee"), line(0, "Ann Lee", "Bob Day"))
            .flatMap(List::stream)
            .toList());

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day"));
    assertThat(conflicts).isEqualTo(1);
  }

  @Test
  void aPartyThatMovesAndChangesWithinARevisionGetsNoSecondNumber() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(line(0, "Bob Day/1950-01-02", "Ann Lee"));

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 2, "Bob Day"));
    assertThat(conflicts).as("Bob's two bodies, and the line").isEqualTo(2);
  }

  @Test
  void aLineNeedNotListAPartyThatIsWithdrawnOrThatItGivesAnId() {
    admit(line(0, "Ann Lee", "Bob Day"));
    admit(List.of(Mention.withdrawal("f#2", 0, 7)));
    admit(line(0, "Ann Lee"));
    List<Mention> withOwnId = line(1, "Ann Lee", "Cy Fox\",\"id\":\"f#3");
    admit(withOwnId);
    admit(withOwnId);

    assertThat(served()).isEqualTo(Map.of(1, "Ann Lee", 3, "Cy Fox"));
    assertThat(conflicts).isZero();
  }

  @Test
  void aRevisionWithoutPartiesWithdrawsAllInAnyOrder() {
    List<List<Mention>> lines =
        new ArrayList<>(
            List.of(line(0, "Ann Lee", "Bob Day"), line(1, "Cy Fox", "Ann Lee"), line(2), line(2)));
    Random random = new Random(1);
    for (int i = 0; i < 30; i++) {
      workers.close();
      workers = new InMemoryWorkers(4, 1);
      Collections.shuffle(lines, random);
      int first = 1 + random.nextInt(lines.size());
      admit(lines.subList(0, first).stream().flatMap(List::stream).toList());
      lines.subList(first, lines.size()).forEach(this::admit);
      assertThat(served()).isEmpty();

      admit(line(3, "Bob Day", "Di Orr"));
      admit(line(2));
      assertThat(served().values()).containsExactlyInAnyOrder("Bob Day", "Di Orr");
      assertThat(conflicts).isZero();
    }
  }

  private void eraseAsAnEarlierVersion(String id) {
    admit(List.of(Mention.tombstone(id)));
    long key = ShardLookup.keyOf(id);
    workers.run(
        (shard, exchange, sums) -> {
          if (shard.get(InferenceTables.ERASED, key) != null) {
            shard.put(InferenceTables.ERASED, key, new ErasedId(id).toRow());
          }
        });
  }

  /** A name may be followed by an @ and a city, and then by a slash and a date of birth. */
  private static List<Mention> line(long revision, String... parties) {
    String mentions =
        Stream.of(parties)
            .map(
                it ->
                    "{\"type\":\"person\",\"name\":\"%s\"}"
                        .formatted(it.replace("/", "\",\"dob\":\""))
                        .replaceFirst("@([^\"]*)\"", "\",\"attrs\":{\"city\":\"$1\"}"))
            .collect(joining(","));
    byte[] json =
        "{\"doc\":\"f\",\"revision\":%d,\"mentions\":[%s]}"
            .formatted(revision, mentions)
            .getBytes(UTF_8);
    return FilingJson.parse(json, 0, json.length).orElseThrow();
  }

  private void admit(List<Mention> mentions) {
    admit(TestPopulation.source(mentions));
  }

  private void admit(MentionInput input) {
    conflicts += admit(input, workers);
  }

  /** A pass without a search. Returns how many conflicts it adds. */
  static long admit(MentionInput input, InMemoryWorkers workers) {
    new ReadMentionsStage(input, Integer.MAX_VALUE, null).runOn(workers);
    long conflicts = workers.run(new AdmitMentionsStage(0)).get(CounterNames.CONFLICTS);
    workers.run(
        (shard, exchange, sums) -> {
          List<Long> leaving = new ArrayList<>();
          shard.scan(InferenceTables.ERASING, (handle, row) -> leaving.add(handle));
          leaving.forEach(handle -> shard.delete(InferenceTables.MENTIONS, handle));
          shard.clear(InferenceTables.ERASING);
          shard.clear(InferenceTables.CHANGES);
        });
    return conflicts;
  }

  private Map<Integer, String> served() {
    Map<Integer, String> names = new TreeMap<>();
    for (Mention party : rowsOf(InferenceTables.MENTIONS)) {
      assertThat(party.extra()).doesNotContainKey(PartyId.MARK);
      names.put(PartyId.parse(party.id()).orElseThrow().number(), party.name());
    }
    return names;
  }

  /** The places that each conflict of withheld parties names. */
  private List<String> withheld() {
    return rowsOf(InferenceTables.CONFLICTS).stream()
        .flatMap(it -> Stream.ofNullable(it.extra().get(WithheldParties.DETAILS)))
        .map(details -> details.substring(details.indexOf('['), details.indexOf(']') + 1))
        .toList();
  }

  private List<Mention> rowsOf(Table table) {
    return rowsOf(table, workers);
  }

  static List<Mention> rowsOf(Table table, InMemoryWorkers workers) {
    List<Mention> rows = new ArrayList<>();
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      workers.rows(shard).scan(table, (key, row) -> rows.add(ShardLookup.mentionOf(row)));
    }
    return rows;
  }
}
