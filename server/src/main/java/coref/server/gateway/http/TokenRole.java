package coref.server.gateway.http;

import java.util.Locale;

/** What a token may do. Each role includes those before it. */
public enum TokenRole {
  READ,
  WRITE,
  ADMIN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean includes(TokenRole other) {
    return compareTo(other) >= 0;
  }
}
