package coref.server.gateway.http;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The three shared tokens, which belong to no user. */
public enum TokenRole {
  READ,
  WRITE,
  ADMIN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Set<Right> rights() {
    return switch (this) {
      case READ -> EnumSet.of(Right.READ, Right.EXPORT);
      case WRITE -> EnumSet.of(Right.READ, Right.EXPORT, Right.DECIDE, Right.INGEST);
      case ADMIN -> EnumSet.range(Right.READ, Right.ADMIN);
    };
  }
}
