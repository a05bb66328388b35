package coref.server.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.Right;
import coref.server.gateway.http.TokenRole;
import io.vertx.core.http.HttpServerRequest;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Finds who has sent a request, and refuses it unless they have the right. The newest table of
 * users decides, so a change holds at every gateway at once.
 */
public final class Authenticator {
  private static final String SCHEME = "Bearer ";
  private static final String FORWARDED_USER = "X-Forwarded-User";
  private static final String REQUESTED_WITH = "X-Requested-With";
  private static final Pattern PERSONAL_TOKEN = Pattern.compile("coref_[0-9a-f]{12}_[0-9a-f]{64}");
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * What a request offers.
   *
   * @param role that of a shared token, or null for a personal one
   * @param forwardedUser whom a proxy says that it has signed in, or null
   * @param fromScript whether it has a header that a page of another site cannot make a browser
   *     send
   */
  private record Credentials(
      String token, TokenRole role, boolean inUrl, String forwardedUser, boolean fromScript) {}

  private final AccessTokens sharedTokens;
  private final UserCache users;

  public Authenticator(AccessTokens sharedTokens, UserCache users) {
    this.sharedTokens = sharedTokens;
    this.users = users;
  }

  /** A personal token: a prefix that secret scanners can match, its public id, and its secret. */
  public static String newToken() {
    return "coref_" + randomHex(6) + "_" + randomHex(32);
  }

  public static String idOf(String personalToken) {
    return personalToken.substring(personalToken.indexOf('_') + 1, personalToken.lastIndexOf('_'));
  }

  private static String randomHex(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /**
   * A refusal is a {@link ProblemException}, thrown or in it.
   *
   * @param tokenInUrl stands in for the header, unless it is null
   */
  public CompletableFuture<Caller> authorize(
      HttpServerRequest http, String tokenInUrl, Right needed) {
    Credentials offered = credentials(http, tokenInUrl);
    if (offered.role == TokenRole.ADMIN) {
      // It cannot be revoked, so an operator can ask even a node that has no table of users.
      return completedFuture(check(offered, shared(TokenRole.ADMIN, false), needed));
    }
    boolean isStranger = users.lastSeen().map(seen -> refuses(seen, offered)).orElse(true);
    return (isStranger ? users.newestAfterDelay() : users.newest())
        .exceptionally(Authenticator::cannotCheck)
        .thenApply(table -> check(offered, identify(offered, table), needed));
  }

  /** Whom the table that was last read would admit. It may be outdated, so it decides nothing. */
  public Optional<Caller> presume(HttpServerRequest http, Right needed) {
    try {
      Credentials offered = credentials(http, null);
      return users.lastSeen().map(seen -> check(offered, identify(offered, seen), needed));
    } catch (ProblemException refusal) {
      return Optional.empty();
    }
  }

  private boolean refuses(UserTable table, Credentials offered) {
    try {
      var unused = identify(offered, table);
      return false;
    } catch (ProblemException refusal) {
      return true;
    }
  }

  private static UserTable cannotCheck(Throwable failure) {
    throw ProblemException.unavailable(
        "This node cannot learn whether the token is still valid, since it is out of touch with"
            + " the cluster; try again, or ask another node.");
  }

  private Credentials credentials(HttpServerRequest http, String tokenInUrl) {
    String token = tokenInUrl != null ? tokenInUrl : bearerToken(http.getHeader("Authorization"));
    TokenRole role = sharedTokens.roleOf(token).orElse(null);
    if (role == null && !PERSONAL_TOKEN.matcher(token).matches()) {
      throw unknownToken();
    }
    List<String> forwarded = http.headers().getAll(FORWARDED_USER);
    if (forwarded.size() > 1) {
      throw new ProblemException(
          400, FORWARDED_USER + " is given twice; the proxy must replace it, and not add to it.");
    }
    return new Credentials(
        token,
        role,
        tokenInUrl != null,
        forwarded.isEmpty() ? null : forwarded.get(0),
        http.headers().contains(REQUESTED_WITH));
  }

  private static String bearerToken(String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw ProblemException.unauthorized("There is no token; send `Authorization: Bearer TOKEN`.");
    }
    return header.substring(SCHEME.length()).strip();
  }

  private Caller identify(Credentials offered, UserTable table) {
    if (offered.role != null) {
      if (table.restrictions().revokedSharedTokens().contains(offered.role.label())) {
        throw ProblemException.unauthorized(
            "The shared %s token was revoked; ask the operator for a personal token."
                .formatted(offered.role.label()));
      }
      return shared(offered.role, table.restrictions().logSearches());
    }
    String id = idOf(offered.token);
    UserTable.Token token = table.tokens().get(id);
    if (token == null
        || !MessageDigest.isEqual(
            token.sha256().getBytes(UTF_8), UserTable.sha256(offered.token).getBytes(UTF_8))) {
      throw unknownToken();
    }
    if (token.revoked()) {
      throw ProblemException.unauthorized(
          "The token %s of %s was revoked; ask the operator for a new one."
              .formatted(id, token.user()));
    }
    if (token.hasExpired()) {
      throw ProblemException.unauthorized(
          "The token %s of %s expired at %s; ask the operator for a new one."
              .formatted(id, token.user(), token.expires()));
    }
    if (token.awaitsConfirmation()) {
      throw ProblemException.unauthorized(
          "The token %s of %s is suspended since a restore or an upgrade; an administrator lifts that with `coref token confirm`."
              .formatted(id, token.user()));
    }
    if (token.isOfAnotherSecret(sharedTokens)) {
      throw ProblemException.unauthorized(
          "The token %s of %s ended when the service's secret was changed; ask the operator for a new one."
              .formatted(id, token.user()));
    }
    Set<Right> rights = table.rightsOf(token.user());
    if (token.readOnly()) {
      rights.retainAll(Set.of(Right.READ, Right.EXPORT));
    } else if (offered.inUrl) {
      throw notForUrls();
    }
    if (token.source() != null) {
      rights.retainAll(Set.of(Right.READ, Right.EXPORT, Right.INGEST));
    }
    if (!rights.contains(Right.PROXY)) {
      return new Caller(
          token.user(), rights, id, null, table.restrictions().logSearches(), token.source());
    }
    String user = offered.forwardedUser;
    if (user == null || user.isEmpty()) {
      throw ProblemException.unauthorized(
          "The proxy %s has not said who signed in; it must set %s."
              .formatted(token.user(), FORWARDED_USER));
    }
    return new Caller(
        user, table.rightsOf(user), id, token.user(), table.restrictions().logSearches());
  }

  private static Caller shared(TokenRole role, boolean logSearches) {
    return new Caller(null, role.rights(), role.label(), null, logSearches);
  }

  private static Caller check(Credentials offered, Caller caller, Right needed) {
    if (offered.inUrl && offered.role != null && offered.role != TokenRole.READ) {
      throw notForUrls();
    }
    if (offered.forwardedUser != null && caller.proxy() == null) {
      // A proxy with the wrong token would otherwise give that token's rights to everyone.
      throw new ProblemException(
          403,
          "The request has %s, but its token lacks the right \"proxy\". Nothing was changed."
              .formatted(FORWARDED_USER));
    }
    if (!needed.isMetBy(caller.rights())) {
      throw missingRight(caller, needed);
    }
    // The proxy knows its users by a cookie, which a browser also sends for another site's form.
    boolean onlyReads = needed == Right.READ || needed == Right.EXPORT || needed == Right.ANY;
    if (caller.proxy() != null && !onlyReads && !offered.fromScript) {
      throw new ProblemException(
          403,
          "Through a proxy, this request needs the header %s, which guards against forgery by other sites. Nothing was changed."
              .formatted(REQUESTED_WITH));
    }
    return caller;
  }

  private static ProblemException missingRight(Caller caller, Right needed) {
    String who = caller.user() == null ? "The shared " + caller.token() + " token" : caller.user();
    if (caller.rights().isEmpty()) {
      return new ProblemException(
          403, who + " has no rights here; an administrator grants them with `coref user set`.");
    }
    String held = String.join(", ", caller.rights().stream().map(Right::label).toList());
    return new ProblemException(
            403,
            "This request needs the right \"%s\". %s has only: %s. Nothing was changed."
                .formatted(needed.label(), who, held))
        .member("missing_right", needed.label());
  }

  /** URLs end up in logs and in saved projects. */
  private static ProblemException notForUrls() {
    return new ProblemException(
        403,
        "A URL may hold only a read-only token; `coref token create USER --read-only` gives one.");
  }

  private static ProblemException unknownToken() {
    return ProblemException.unauthorized(
        "The token is not one of this service's; ask its operator for one.");
  }
}
