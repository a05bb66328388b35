package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.corrections.EarlierReading;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Source;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds out whether a service has other rows under the ids of a table whose rows are numbered, as
 * it does when yesterday's file had the same name. Only one row of each such pair would be
 * resolved.
 */
public final class NumberedRowsCheck {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int CONCURRENT_LOOKUPS = 8;

  private final CorefClient client;
  private final boolean vouchedFor;

  /**
   * @param vouchedFor whether the user has chosen the name, which does if the token may not read
   */
  public NumberedRowsCheck(CorefClient client, boolean vouchedFor) {
    this.vouchedFor = vouchedFor;
    this.client = client;
  }

  /**
   * Throws {@link BadInputException} for a row whose id names a different one. What an erased or
   * revised id named cannot be known, so other rows have to show that this is the same file.
   */
  public void require(InputFile file, IngestClient.LineFormat format)
      throws IOException, InterruptedException {
    AtomicLong erased = new AtomicLong();
    AtomicLong known = new AtomicLong();
    AtomicLong renamed = new AtomicLong();
    try (ParallelTasks lookups = new ParallelTasks(CONCURRENT_LOOKUPS)) {
      format.read(
          file,
          (line, number) ->
              lookups.start(
                  () -> require(parse(line), file + ":" + number, erased, known, renamed)));
      lookups.awaitAll();
    }
    if (erased.get() + renamed.get() > 0 && known.get() == 0) {
      throw new BadInputException(
          ("%s: %d of its rows would get the ids of erased or revised ones, from an earlier file of this name,"
                  + " and be dropped. If they are other rows, pass --source with a new name")
              .formatted(file, erased.get() + renamed.get()));
    }
  }

  private void require(
      Mention row, String place, AtomicLong erased, AtomicLong known, AtomicLong renamed)
      throws IOException, InterruptedException {
    Optional<JsonNode> answer;
    try {
      answer = client.find("/v1/mentions/" + CorefClient.encode(row.id()), "mention");
    } catch (ErrorResponseException e) {
      if (e.is(410)) {
        erased.incrementAndGet();
        return;
      }
      if (e.is(403) && vouchedFor) {
        return;
      }
      if (e.status() == 403) {
        throw new BadInputException(
            "With this token, which may not read, an earlier file of the same name cannot be ruled"
                + " out. Pass --source with a name that no other table has had, such as today's date");
      }

      throw e;
    }
    if (answer.isPresent()) {
      Mention held = parse(JSON.writeValueAsBytes(answer.get().path("mention")));
      if (isVersionOf(held, row)) {
        known.incrementAndGet();
      } else if (row.revision() < held.revision()) {
        renamed.incrementAndGet();
      } else {
        throw new BadInputException(
            ("%s: the service has a different row as \"%s\", from an earlier file of this name. Pass"
                    + " --source with a new name, such as today's date, to keep both; or --shared-ids"
                    + " if they are versions of the same mentions")
                .formatted(place, row.id()));
      }
    }
  }

  /** A table's own revisions do not show that its rows have kept their lines, but the names do. */
  private static boolean isVersionOf(Mention held, Mention row) {
    if (held.revision() != row.revision()) {
      return held.name().equals(row.name());
    }
    return Source.spellingsOf(held).contains(row)
        || Source.spellingsOf(row).stream()
            .anyMatch(spelling -> EarlierReading.explains(held, spelling));
  }

  private static Mention parse(byte[] line) {
    return MentionJson.parse(line, 0, line.length);
  }
}
