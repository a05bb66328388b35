package coref.server.gateway.http;

import com.fasterxml.jackson.annotation.JsonValue;
import coref.common.BadInputException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** What a user may do. No right includes another. */
public enum Right {
  READ,

  /** Together with {@link #READ}, to download whole snapshots and their changes. */
  EXPORT,

  DECIDE,
  INGEST,
  ERASE,
  ADMIN,

  /** To say who has signed in, and to act with that user's rights. */
  PROXY,

  /** Not granted: a route that names it is open to anyone who has some right. */
  ANY;

  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Right withLabel(String label) {
    for (Right right : EnumSet.range(READ, PROXY)) {
      if (right.label().equals(label)) {
        return right;
      }
    }
    throw new BadInputException(
        "The right is \"%s\"; expected read, export, decide, ingest, erase, admin or proxy."
            .formatted(label));
  }

  public boolean isMetBy(Set<Right> held) {
    return this == ANY ? !held.isEmpty() : held.contains(this);
  }
}
