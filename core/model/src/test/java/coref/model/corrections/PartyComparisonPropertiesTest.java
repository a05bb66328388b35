package coref.model.corrections;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartyComparisonPropertiesTest {
  private static final int PAIRS = 3000;

  /** A key, its stored value, and others. After a "!", the last one contradicts the stored one. */
  private static final String PERSON =
      """
      !name|Ann M Lee|Anna M Lee|A Lee|Ann M Marsh|Ann M Lee Jr|Mary Lee|Tom Orr
      !dob|1971-04-09|1971-04-08|1984-11-23
      !ssn|078051121|078051122|219449035
      !passport|5512094|9083317
      !gender|F|M
      customer_id|771204|350918
      work_phone|3025550181|2124470936
      """;

  private static final String COMPANY =
      """
      !name|Quill Foods Ltd|Quill Foods LLP|Quil Foods Ltd|Quill Motors Ltd|Nib Foods Ltd|Nib plc
      !crn|04471123|04471124|09920417
      !vat|GB447112390|GB902817354
      !founded|1971-04-09|1999-12-01
      number|SC447112|SC902817
      agent_phone|3025550181|2124470936
      """;

  private static final String BOTH =
      """
      address|1 Mill St|9 High Rd
      city|York|Hull
      zip|LS1|YO2
      country|GB|FR
      phone|2467135|9081726
      email|a7@x.org|b9@y.org
      status|active|closed
      trade|baking|mining
      updated|2020-03-14|2026-12-01
      """;

  private record Column(String key, boolean lasting, String stored, List<String> others) {
    static Column parse(String line) {
      List<String> parts = List.of(line.replace("!", "").split("\\|", -1));
      return new Column(
          parts.get(0), line.startsWith("!"), parts.get(1), parts.subList(2, parts.size()));
    }

    String anyOther(Random random) {
      return others.get(random.nextInt(others.size()));
    }
  }

  @ParameterizedTest
  @CsvSource({"PERSON, 1", "PERSON, 2", "COMPANY, 1", "COMPANY, 2"})
  void changingAFurtherFieldNeverTurnsAConflictIntoACorrection(Mention.Type type, long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < PAIRS; i++) {
      List<Column> columns = someColumns(type, random);
      Map<String, String> stored = storedRow(columns);
      Map<String, String> sent = new TreeMap<>(stored);
      boolean wasConflict = false;
      for (Column column : columns) {
        sent.put(column.key, column.anyOther(random));
        boolean conflict = areStrangers(type, stored, sent);
        assertThat(conflict || !wasConflict)
            .as("%s, then %s: %s", stored, column.key, sent)
            .isTrue();
        wasConflict = conflict;
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"PERSON, 1", "PERSON, 2", "COMPANY, 1", "COMPANY, 2"})
  void oneEqualValueNeverExcusesTwoContradictions(Mention.Type type, long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < PAIRS; i++) {
      List<Column> columns = someColumns(type, random);
      List<Column> two = columns.stream().filter(Column::lasting).limit(2).toList();
      Map<String, String> stored = storedRow(columns);
      Map<String, String> sent = new TreeMap<>(stored);
      two.forEach(it -> sent.put(it.key, it.others.get(it.others.size() - 1)));
      // All circumstances stay, and besides the name one lasting fact.
      columns.stream()
          .filter(it -> it.lasting && !two.contains(it) && !it.key.equals("name"))
          .skip(1)
          .forEach(it -> sent.remove(it.key));
      assertThat(two.size() < 2 || areStrangers(type, stored, sent))
          .as("%s, then %s", stored, sent)
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"PERSON", "COMPANY"})
  void oneEqualValueNeverExcusesAnOtherwiseDifferentRow(Mention.Type type) {
    for (Column equal : allColumns(type)) {
      List<Column> columns =
          allColumns(type).stream()
              .filter(it -> !it.lasting || it.key.equals("name") || it.equals(equal))
              .toList();
      Map<String, String> sent = new TreeMap<>();
      columns.forEach(it -> sent.put(it.key, it.others.get(it.others.size() - 1)));
      sent.put(equal.key, equal.stored);
      assertThat(areStrangers(type, storedRow(columns), sent)).as(equal.key).isTrue();
    }
  }

  private static List<Column> allColumns(Mention.Type type) {
    return ((type == Mention.Type.PERSON ? PERSON : COMPANY) + BOTH)
        .lines()
        .map(Column::parse)
        .toList();
  }

  /** In random order, and always with the name. */
  private static List<Column> someColumns(Mention.Type type, Random random) {
    double share = random.nextDouble();
    List<Column> columns = new ArrayList<>(allColumns(type));
    columns.removeIf(it -> !it.key.equals("name") && random.nextDouble() > share);
    Collections.shuffle(columns, random);
    return columns;
  }

  private static Map<String, String> storedRow(List<Column> columns) {
    Map<String, String> row = new TreeMap<>();
    columns.forEach(it -> row.put(it.key, it.stored));
    return row;
  }

  private static boolean areStrangers(
      Mention.Type type, Map<String, String> one, Map<String, String> other) {
    boolean strangers = PartyComparison.areStrangers(mention(type, one), mention(type, other));
    assertThat(PartyComparison.areStrangers(mention(type, other), mention(type, one)))
        .as("%s and %s in the other order", one, other)
        .isEqualTo(strangers);
    return strangers;
  }

  private static Mention mention(Mention.Type type, Map<String, String> row) {
    Map<String, String> attrs = new TreeMap<>(row);
    String name = attrs.remove("name");
    return new Mention("crm:4812", null, type, name, attrs, null);
  }
}
