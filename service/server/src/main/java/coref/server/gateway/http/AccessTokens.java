package coref.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.DerivedTokens;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * The shared tokens, one for each role. The lesser ones are derived from the admin token, so
 * gateways agree on them without sharing any state, and they tell nothing about it.
 */
public final class AccessTokens {
  private final Map<TokenRole, byte[]> tokens = new EnumMap<>(TokenRole.class);
  private final String fingerprint;

  public AccessTokens(String adminToken) {
    byte[] admin = adminToken.getBytes(UTF_8);
    fingerprint = DerivedTokens.fingerprint(adminToken);
    for (TokenRole role : TokenRole.values()) {
      tokens.put(
          role,
          role == TokenRole.ADMIN
              ? admin
              : DerivedTokens.of(adminToken, role.label()).getBytes(UTF_8));
    }
  }

  /** Whether the token has the form of a lesser one, shared or personal. */
  public static boolean isLesser(String token) {
    return token.matches("(read-|write-|coref_[0-9a-f]{12}_)[0-9a-f]{64}");
  }

  /** Changes with the admin token, and so with a cluster's secret. It opens nothing. */
  public String fingerprint() {
    return fingerprint;
  }

  public String of(TokenRole role) {
    return new String(tokens.get(role), UTF_8);
  }

  /** Empty unless the token is one of these three. */
  public Optional<TokenRole> roleOf(String offered) {
    byte[] bytes = offered.getBytes(UTF_8);
    for (Map.Entry<TokenRole, byte[]> token : tokens.entrySet()) {
      if (MessageDigest.isEqual(bytes, token.getValue())) {
        return Optional.of(token.getKey());
      }
    }
    return Optional.empty();
  }
}
