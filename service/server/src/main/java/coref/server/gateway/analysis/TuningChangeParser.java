package coref.server.gateway.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.model.tuning.Answer;
import coref.model.tuning.Question;
import coref.model.tuning.TuningChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads the body of {@code POST /v1/tuning}. What is wrong with it is a BadInputException. */
final class TuningChangeParser {
  private static final Set<String> FIELDS = Set.of("strictness", "answers");

  private TuningChangeParser() {}

  static TuningChange parse(JsonNode body) {
    if (body.isEmpty()
        || !body.properties().stream().allMatch(field -> FIELDS.contains(field.getKey()))) {
      throw new BadInputException(
          "expected \"strictness\", \"answers\" or both, and no other field");
    }
    JsonNode strictness = body.get("strictness");
    if (strictness != null && !strictness.isNumber()) {
      throw new BadInputException("\"strictness\" is not a number");
    }
    return new TuningChange(
        strictness == null ? null : Double.valueOf(strictness.doubleValue()),
        body.has("answers") ? answers(body.get("answers")) : null);
  }

  private static List<Answer> answers(JsonNode given) {
    if (!given.isArray()) {
      throw new BadInputException("\"answers\" is not a list");
    }
    List<Answer> answers = new ArrayList<>();
    for (JsonNode answer : given) {
      try {
        if (!answer.path("same").isBoolean()) {
          throw new BadInputException("\"same\" is not true or false");
        }
        answers.add(
            new Answer(
                Question.withId(answer.path("question").asText()), answer.get("same").asBoolean()));
      } catch (BadInputException e) {
        throw new BadInputException("answer " + (answers.size() + 1) + ": " + e.getMessage());
      }
    }
    return answers;
  }
}
