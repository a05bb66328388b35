package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.mentions.Mention;
import coref.model.mentions.RelationJson;
import coref.model.mentions.Revisions;
import java.io.IOException;

/** Refuses a well-formed mention if a gateway would. For one thread. */
public final class MentionCheck {
  private final CorefClient client;
  private long maxRevision = Revisions.BASE_MAX;

  public MentionCheck(CorefClient client) {
    this.client = client;
  }

  public Mention check(Mention mention) throws IOException, InterruptedException {
    checkRevision(RelationJson.check(mention));
    return mention;
  }

  /** The one check that may have to ask the service. */
  public void checkRevision(Mention mention) throws IOException, InterruptedException {
    if (mention.revision() > maxRevision) {
      JsonNode latest = client.latest();
      maxRevision =
          Revisions.max(latest.path("epoch").asLong(), latest.path("restored_revision").asLong());
    }
    Revisions.check(mention, maxRevision);
  }
}
