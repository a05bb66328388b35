package coref.server.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AnsweredEntitiesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/changes        | {"entities":[{"id":"a","now":null,"lost_to":[{"entity":"b"}]}]}
          /v1/changes        | {"entities":[{"id":"a","now":"a","gained_from":[{"entity":"b"}]}]}
          /v1/changes        | {"changes":[{"entity":"a","into":[{"entity":"b"}]}]}
          /v1/decisions      | {"decisions":[{"id":"d","entities":["a","b"]}]}
          /v1/decisions/{id} | {"id":"d","entities":["a","b"]}
          /v1/quarantine     | {"mentions":[{"id":"m","entity":"a"},{"id":"n","entity":"b"}]}
          """)
  void everyEntityOfAnAnswerIsFound(String route, String answer) {
    assertThat(AnsweredEntities.in(route, answer.getBytes(UTF_8))).containsExactly("a", "b");
  }
}
