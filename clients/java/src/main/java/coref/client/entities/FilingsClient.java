package coref.client.entities;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.model.text.DateRange;
import java.io.IOException;
import java.util.function.Consumer;

/** Lists an entity's mentions by the dates of their filings. */
public record FilingsClient(CorefClient client) {
  /**
   * Gives each mention whose date is in the range, all from one snapshot. Returns how many were
   * left out for want of a date.
   */
  public long mentionsOf(String entity, DateRange range, Consumer<JsonNode> mentions)
      throws IOException, InterruptedException {
    String path =
        "/v1/entities/%s?limit=1000".formatted(CorefClient.encode(entity))
            + (range.from() == null ? "" : "&date_from=" + range.from())
            + (range.to() == null ? "" : "&date_to=" + range.to());
    long undated = 0;
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = client.get(path + cursor, "mentions");
      page.get("mentions").forEach(mentions);
      undated += page.path("skipped_undated").asLong();
      cursor = page.hasNonNull("next") ? "&cursor=" + page.get("next").asText() : null;
    }
    return undated;
  }
}
