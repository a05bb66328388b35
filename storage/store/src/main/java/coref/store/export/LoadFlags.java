package coref.store.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.model.mentions.Mention;

/**
 * What an export says of the load that a body came in, whether that body is served or withdrawn.
 *
 * @param substitute whether it is of no load
 */
public record LoadFlags(boolean guarded, boolean revisioned, boolean substitute) {
  /** An export does not order the loads. Any that a restored service begins has a higher number. */
  public static final long RESTORED_LOAD = 1;

  /** Any other body needs no flags. */
  public static boolean isLoaded(Mention body) {
    return body.load() != 0 || body.guarded();
  }

  public static LoadFlags of(Mention body) {
    return new LoadFlags(body.guarded(), body.revisioned(), body.load() == 0);
  }

  public static LoadFlags in(JsonNode line) {
    return new LoadFlags(
        line.path("guarded").asBoolean(),
        line.path("revisioned").asBoolean(),
        !line.has("guarded") || line.path("substitute").asBoolean());
  }

  public void putInto(ObjectNode line) {
    line.put("guarded", guarded).put("revisioned", revisioned).put("substitute", substitute);
  }

  public Mention restore(Mention body) {
    return body.inLoad(substitute ? 0 : RESTORED_LOAD, guarded, revisioned);
  }
}
