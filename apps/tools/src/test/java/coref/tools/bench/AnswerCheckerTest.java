package coref.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import coref.tools.bench.BenchQuery.Kind;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerCheckerTest {
  private static final Mention MENTION =
      new Mention("m", null, Mention.Type.PERSON, "Ann Lee", Map.of(), null);
  private static final String RIGHT =
      "{'epoch':7,'mention':{'id':'m','type':'person','name':'Ann Lee'},'entity':'e1'}";

  private final CheckResults verdict = new CheckResults();
  private final AnswerChecker checker = new AnswerChecker(verdict);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MENTION | 404 | 7 | {'epoch':7}                                                  | status 404
          MENTION | 200 | 7 | {'epoch':8}                                                  | two epochs
          MENTION | 200 | 8 | {'epoch':7}                                                  | went back
          MENTION | 200 | 7 | {'epoch':7,'mention':{'id':'m'},'entity':'e1'}               | not the mention
          SEARCH  | 200 | 7 | {'epoch':7,'entities':[]}                                    | no entity for m
          SEARCH  | 200 | 7 | {'epoch':7,'entities':[{'id':'e2','type':'person','score':100}]} | no entity for m
          ENTITY  | 200 | 7 | {'epoch':7,'id':'e1','size':2,'mentions':[{'id':'m'}],'next':null} | 1 mentions of 2
          ENTITY  | 200 | 7 | {'epoch':7,'id':'e2','size':1,'mentions':[{'id':'m'}],'next':null} | no entity for m
          """)
  void aWrongAnswerFailsTheRun(Kind kind, int status, long floor, String body, String finding) {
    take(Kind.MENTION, 200, 7, RIGHT);
    assertThat(verdict.failures()).isEmpty();
    take(kind, status, floor, body);
    assertThat(verdict.failures()).singleElement().asString().contains(finding);
  }

  @Test
  void anAnswerThatItsSnapshotContradictsFailsTheRun() {
    take(Kind.MENTION, 200, 7, RIGHT);
    checker.compare(7, "m", "e1");
    assertThat(verdict.failures()).isEmpty();
    checker.compare(7, "m", "e2");
    assertThat(verdict.failures()).hasSize(1);
  }

  @Test
  void errorsCountAsMisses() {
    DoubleList millis = new DoubleArrayList();
    for (int i = 1; i <= 100; i++) {
      millis.add(i <= 98 ? i : Percentiles.ERROR);
    }
    double never = Double.POSITIVE_INFINITY;
    assertThat(Percentiles.of(millis))
        .isEqualTo(new Percentiles(100, 2, 50, 90, never, never, never));
  }

  private void take(Kind kind, int status, long floor, String body) {
    byte[] json = body.replace('\'', '"').getBytes(UTF_8);
    checker.check(
        new BenchQuery(kind, "/path", MENTION),
        new AnswerChecker.ReceivedAnswer(status, 7, floor, json));
  }
}
