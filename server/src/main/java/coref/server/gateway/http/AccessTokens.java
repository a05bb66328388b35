package coref.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * One bearer token for each role. The lesser ones are derived from the admin token, so gateways
 * agree on them without sharing any state, and they tell nothing about it.
 */
public final class AccessTokens {
  private static final String SCHEME = "Bearer ";

  private final Map<TokenRole, byte[]> tokens = new EnumMap<>(TokenRole.class);

  public AccessTokens(String adminToken) {
    byte[] admin = adminToken.getBytes(UTF_8);
    for (TokenRole role : TokenRole.values()) {
      tokens.put(role, role == TokenRole.ADMIN ? admin : derive(admin, role).getBytes(UTF_8));
    }
  }

  private static String derive(byte[] admin, TokenRole role) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(admin, mac.getAlgorithm()));
      byte[] signature = mac.doFinal(role.label().getBytes(UTF_8));
      return role.label() + "-" + HexFormat.of().formatHex(signature);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has HmacSHA256", e);
    }
  }

  /** Whether the token has the form of a lesser one. */
  public static boolean isDerived(String token) {
    return token.matches("(read|write)-[0-9a-f]{64}");
  }

  public String of(TokenRole role) {
    return new String(tokens.get(role), UTF_8);
  }

  /**
   * Throws a {@link ProblemException} unless the Authorization header, which may be null, is
   * enough.
   */
  public void check(String authorization, TokenRole needed) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw ProblemException.unauthorized("There is no token; send `Authorization: Bearer TOKEN`.");
    }
    TokenRole role = roleOf(authorization.substring(SCHEME.length()).strip().getBytes(UTF_8));
    if (!role.includes(needed)) {
      throw new ProblemException(
          403,
          "The token's role is %s; this request needs a token with the role %s."
              .formatted(role.label(), needed.label()));
    }
  }

  /** URLs end up in logs and in saved projects, so only the least token is good in one. */
  public void checkInUrl(String token) {
    if (roleOf(token.getBytes(UTF_8)) != TokenRole.READ) {
      throw new ProblemException(
          403, "A URL may hold only the read token; `coref token read` gives it.");
    }
  }

  private TokenRole roleOf(byte[] offered) {
    for (Map.Entry<TokenRole, byte[]> token : tokens.entrySet()) {
      if (MessageDigest.isEqual(offered, token.getValue())) {
        return token.getKey();
      }
    }
    throw ProblemException.unauthorized(
        "The token is not one of this service's; ask its operator for one.");
  }
}
