package coref.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.IngestClient;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a client whether the conflicts that a service lists concern its own mentions. */
public final class ListedConflicts {
  private static final int MAX_PAGES = 100;

  private record Version(String id, long revision) {}

  private ListedConflicts() {}

  /**
   * Reads the files again. The answer is true unless the list rules it out, so also if the token
   * may not read it, or if it is very long.
   */
  public static boolean mayConcern(
      List<InputFile> files, IngestClient.LineFormat format, CorefClient client)
      throws IOException, InterruptedException {
    Set<Version> listed = new HashSet<>();
    if (!readAll(client, listed)) {
      return true;
    }
    boolean[] found = {false};
    for (int i = 0; i < files.size() && !found[0]; i++) {
      format.read(
          files.get(i),
          (line, number) -> {
            Mention sent = MentionJson.parse(line, 0, line.length);
            found[0] |= listed.contains(new Version(sent.id(), sent.revision()));
          });
    }
    return found[0];
  }

  private static boolean readAll(CorefClient client, Set<Version> listed)
      throws IOException, InterruptedException {
    String cursor = "";
    for (int pages = 0; pages < MAX_PAGES; pages++) {
      JsonNode page;
      try {
        page = client.get("/v1/conflicts?limit=1000" + cursor, "conflicts");
      } catch (ErrorResponseException e) {
        if (e.is(403) || e.is(410)) {
          return false;
        }
        throw e;
      }
      for (JsonNode conflict : page.path("conflicts")) {
        listed.add(new Version(conflict.path("id").asText(), conflict.path("revision").asLong()));
      }
      if (!page.path("next").isTextual()) {
        return true;
      }
      cursor = "&cursor=" + CorefClient.encode(page.path("next").asText());
    }
    return false;
  }
}
