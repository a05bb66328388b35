package coref.server.gateway.http;

import java.util.Set;

/**
 * Who has sent a request.
 *
 * @param user null for a shared token
 * @param token the id of a personal token, or the role of a shared one. Behind a proxy, it is the
 *     proxy's token
 * @param proxy the user name of the proxy that signed the user in, or null
 * @param logSearches whether what the caller reads goes to the audit trail
 * @param source the only one whose mentions the caller may send, or null for any
 */
public record Caller(
    String user,
    Set<Right> rights,
    String token,
    String proxy,
    boolean logSearches,
    String source) {
  public Caller(String user, Set<Right> rights, String token, String proxy, boolean logSearches) {
    this(user, rights, token, proxy, logSearches, null);
  }

  /** Whose share of a gateway the request takes. No user's name has a space. */
  public String account() {
    return user == null ? accountOfShared(token) : user;
  }

  public static String accountOfShared(String token) {
    return "shared " + token;
  }

  /** What a revision has corrected is for administrators only. */
  public boolean seesReplacedBodies() {
    return rights.contains(Right.ADMIN);
  }

  /** Whether the users were read to admit this caller, as for every token but the admin token. */
  public boolean isFromTableOfUsers() {
    return !token.equals(TokenRole.ADMIN.label());
  }
}
