package coref.server.gateway.access;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static coref.store.UserTableFormat.EXPORT_IS_A_RIGHT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.Right;
import coref.server.gateway.http.TokenRole;
import coref.store.UserTableFormat;
import coref.store.restore.RestoredAccess.Restrictions;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Every user and personal token. It is immutable, and is stored as one JSON document.
 *
 * @param users the rights of each name. A user who was removed stays, with none
 * @param tokens by their ids, the oldest first
 * @param revokedSharedTokens the labels of their roles
 * @param changedAt the ticket of the last change to each user's rights, and to {@link #SETTINGS}.
 *     Under a name followed by a space, it has that of the last rights or token that the user got.
 *     Under a space, a name, a space and an account, it has that of the removal that this account
 *     has announced. Under two spaces, a name, a space and the credential of the user's last
 *     removal, it has that of the last grant which this credential has made to them since, or 0
 * @param everRestricted the users who have ever lost a right or were removed, or whose rights were
 *     set with a ticket or without a gain; and {@link #SETTINGS}, unless logging was only ever
 *     turned on, once and without a ticket
 * @param restored what a restore has taken away, or null. The distributor writes and withdraws it
 */
public record UserTable(
    Map<String, Set<Right>> users,
    Map<String, Token> tokens,
    Set<String> revokedSharedTokens,
    boolean logSearches,
    Map<String, Long> changedAt,
    Set<String> everRestricted,
    @JsonInclude(NON_NULL) Restrictions restored) {

  /** No user has this name. */
  public static final String SETTINGS = "";

  /** Nor this one. It stands for all the names of which nothing else is kept. */
  private static final String FORGOTTEN = "*";

  /** Names that have left the table, and whose last change is still kept. */
  private static final int MAX_FORMER_NAMES = 10_000;

  private static final ObjectMapper JSON = new ObjectMapper();

  /** Of users, and of valid tokens. Every gateway fetches the whole table after each change. */
  public static final int MAX_ROWS = 10_000;

  /** Ended tokens are kept only to tell their holders so. An unknown one is refused as well. */
  private static final int MAX_ENDED_TOKENS = 1000;

  /**
   * A personal token, without its secret.
   *
   * @param sha256 of the whole token. That has 256 random bits, so a slow hash would add nothing
   * @param readOnly whether it has, of its user's rights, only those to read and export
   * @param issuer the {@link AccessTokens#fingerprint} under which it is valid. It is null in a
   *     token from before format 5 or from a backup, until an administrator confirms that
   * @param source the only one whose mentions it may send, or null. Of its user's other rights,
   *     such a token has only those to read and export
   * @param expires the instant from which it is refused, or null
   */
  public record Token(
      String user,
      String sha256,
      String created,
      boolean readOnly,
      boolean revoked,
      String issuer,
      @JsonInclude(NON_NULL) String source,
      @JsonInclude(NON_NULL) String expires) {
    /** By this node's clock. */
    public boolean hasExpired() {
      return hasExpiredAt(Instant.now());
    }

    private boolean hasExpiredAt(Instant time) {
      return expires != null && !time.isBefore(Instant.parse(expires));
    }

    private Token with(boolean isRevoked, String newIssuer) {
      return new Token(user, sha256, created, readOnly, isRevoked, newIssuer, source, expires);
    }

    /** Whether it was made before the service's secret was changed. */
    public boolean isOfAnotherSecret(AccessTokens secret) {
      return issuer != null && !issuer.equals(secret.fingerprint());
    }

    /**
     * Whether it is suspended, since nothing tells under which secret it was made, or whether it
     * was revoked after a backup.
     */
    public boolean awaitsConfirmation() {
      return issuer == null && !revoked;
    }
  }

  public UserTable {
    users = users == null ? Map.of() : users;
    tokens = tokens == null ? Map.of() : tokens;
    revokedSharedTokens = revokedSharedTokens == null ? Set.of() : revokedSharedTokens;
    changedAt = changedAt == null ? Map.of() : changedAt;
    everRestricted = everRestricted == null ? Set.of() : everRestricted;
  }

  public static UserTable fromBytes(byte[] bytes) throws IOException {
    if (bytes.length == 0) {
      return new UserTable(Map.of(), Map.of(), Set.of(), false, Map.of(), Set.of(), null);
    }
    ObjectNode json = UserTableFormat.upgrade(JSON.readValue(bytes, ObjectNode.class));
    json.remove(EXPORT_IS_A_RIGHT);
    return JSON.treeToValue(json, UserTable.class).withOneGrantPerUser();
  }

  /** Earlier builds kept one for each credential that had made a grant, named after the space. */
  private UserTable withOneGrantPerUser() {
    Map<String, Long> tickets = new LinkedHashMap<>();
    changedAt.forEach(
        (key, ticket) -> {
          int space = key.indexOf(' ');
          tickets.merge(space > 0 ? grantKey(key.substring(0, space)) : key, ticket, Math::max);
        });
    return withTickets(tickets);
  }

  public byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(JSON.<ObjectNode>valueToTree(this).put(EXPORT_IS_A_RIGHT, true));
  }

  public static String sha256(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  /** Those in force: the administrators', and the restore's. */
  public Restrictions restrictions() {
    Restrictions own = new Restrictions(revokedSharedTokens, logSearches);
    return restored == null ? own : own.and(restored);
  }

  /** Empty for an unknown name. */
  public Set<Right> rightsOf(String user) {
    Set<Right> rights = EnumSet.noneOf(Right.class);
    rights.addAll(users.getOrDefault(user, Set.of()));
    return rights;
  }

  public List<String> tokenIdsOf(String user) {
    return tokens.keySet().stream().filter(id -> tokens.get(id).user.equals(user)).toList();
  }

  public UserTable withRights(String user, Set<Right> rights) {
    Map<String, Set<Right>> changed = new TreeMap<>(users);
    changed.put(user, rights);
    UserTable next =
        new UserTable(
            changed, tokens, revokedSharedTokens, logSearches, changedAt, everRestricted, restored);
    return rights.containsAll(rightsOf(user)) ? next : next.withRestricted(user);
  }

  public UserTable withRestricted(String user) {
    Set<String> changed = new TreeSet<>(everRestricted);
    changed.add(user);
    return new UserTable(
        users, tokens, revokedSharedTokens, logSearches, changedAt, changed, restored);
  }

  /**
   * The ticket of the name's last change stays, so that no late request brings it back. Beyond a
   * limit, the oldest of those counts for every unknown name.
   */
  public UserTable without(String user) {
    Map<String, Set<Right>> remaining = new TreeMap<>(users);
    remaining.remove(user);
    Map<String, Long> tickets = new LinkedHashMap<>(changedAt);
    tickets.remove(grantKey(user));
    tickets.keySet().removeIf(key -> key.startsWith(removalPrefix(user)));
    tickets.keySet().removeIf(key -> key.startsWith(removerPrefix(user)));
    Set<String> restricted = new TreeSet<>(everRestricted);
    List<String> former =
        changedAt.keySet().stream()
            .filter(it -> !it.contains(" "))
            .filter(
                it -> !remaining.containsKey(it) && !it.equals(SETTINGS) && !it.equals(FORGOTTEN))
            .sorted(Comparator.comparing(changedAt::get))
            .toList();
    for (String name : former.subList(0, Math.max(0, former.size() - MAX_FORMER_NAMES))) {
      tickets.merge(FORGOTTEN, tickets.remove(name), Math::max);
      if (restricted.remove(name)) {
        restricted.add(FORGOTTEN);
      }
    }
    return new UserTable(
        remaining, tokens, revokedSharedTokens, logSearches, tickets, restricted, restored);
  }

  /** A request with an earlier ticket may have been begun before the subject's last change. */
  public long lastChangeOf(String subject) {
    return changedAt.getOrDefault(keptAs(subject), 0L);
  }

  /** Notes that the user's rights were set, or that they were made a token. */
  public UserTable withGrantAt(String user, Caller granter, long ticket) {
    UserTable next = withChangedAt(grantKey(user), ticket);
    String remover = removerKey(user, granter);
    return changedAt.containsKey(remover) ? next.withChangedAt(remover, ticket) : next;
  }

  public UserTable withRemover(String user, Caller remover) {
    Map<String, Long> tickets = new LinkedHashMap<>(changedAt);
    tickets.keySet().removeIf(key -> key.startsWith(removerPrefix(user)));
    tickets.put(removerKey(user, remover), 0L);
    return withTickets(tickets);
  }

  /** Whether the name is unknown, or its user was removed and has been granted nothing since. */
  public boolean isVacant(String user) {
    return !users.containsKey(user)
        || (rightsOf(user).isEmpty()
            && lastGrantTo(user) < lastChangeOf(user)
            && changedAt.keySet().stream().anyMatch(key -> key.startsWith(removerPrefix(user))));
  }

  /** Whether the caller made the user's last removal, and has granted them something since. */
  public boolean wasRemovedAndGrantedBy(String user, Caller caller) {
    return changedAt.getOrDefault(removerKey(user, caller), 0L) > 0;
  }

  /** The account alone would not do, since an administrator can make a token in any name. */
  private static String removerKey(String user, Caller caller) {
    return removerPrefix(user) + caller.token() + " " + caller.account();
  }

  private static String removerPrefix(String user) {
    return "  " + user + " ";
  }

  /** The ticket of the last grant to the user, or 0. */
  public long lastGrantTo(String user) {
    return changedAt.getOrDefault(grantKey(user), 0L);
  }

  private static String grantKey(String user) {
    return user + " ";
  }

  /** Begins a {@link GrantPause}. */
  public UserTable withRemovalAnnounced(String user, String account, long ticket) {
    return withChangedAt(removalPrefix(user) + account, ticket);
  }

  /** The tickets of the announcements. */
  public List<Long> announcedRemovalsOf(String user) {
    return changedAt.keySet().stream()
        .filter(key -> key.startsWith(removalPrefix(user)))
        .map(changedAt::get)
        .toList();
  }

  public boolean hasAnnouncedRemoval(String user, String account) {
    return changedAt.containsKey(removalPrefix(user) + account);
  }

  public UserTable withoutAnnouncedRemovals(String user) {
    Map<String, Long> tickets = new LinkedHashMap<>(changedAt);
    tickets.keySet().removeIf(key -> key.startsWith(removalPrefix(user)));
    return withTickets(tickets);
  }

  public UserTable withoutAnnouncedRemoval(String user, String account) {
    Map<String, Long> tickets = new LinkedHashMap<>(changedAt);
    tickets.remove(removalPrefix(user) + account);
    return withTickets(tickets);
  }

  private static String removalPrefix(String user) {
    return " " + user + " ";
  }

  public boolean mayHaveBeenRestricted(String user) {
    return everRestricted.contains(keptAs(user));
  }

  private String keptAs(String subject) {
    return subject.equals(SETTINGS) || users.containsKey(subject) || changedAt.containsKey(subject)
        ? subject
        : FORGOTTEN;
  }

  /**
   * It forgets old tokens that have ended. This node's clock may be ahead, so a token has to have
   * expired by the cluster's time too. That stands still while no epoch is published. Those that
   * have expired first then go, once there are more than all that could be valid.
   */
  public UserTable withToken(String id, Token token, Instant clusterTime) {
    Map<String, Token> changed = new LinkedHashMap<>(tokens);
    List<String> ended = new ArrayList<>();
    List<String> doubtful = new ArrayList<>();
    tokens.forEach(
        (other, it) -> {
          if (it.revoked || (it.hasExpired() && it.hasExpiredAt(clusterTime))) {
            ended.add(other);
          } else if (it.hasExpired()) {
            doubtful.add(other);
          }
        });
    doubtful.sort(Comparator.comparing(other -> Instant.parse(tokens.get(other).expires)));
    ended.subList(0, Math.max(0, ended.size() - MAX_ENDED_TOKENS)).forEach(changed::remove);
    doubtful.subList(0, Math.max(0, doubtful.size() - MAX_ROWS)).forEach(changed::remove);
    changed.put(id, token);
    return new UserTable(
        users, changed, revokedSharedTokens, logSearches, changedAt, everRestricted, restored);
  }

  public UserTable withRevoked(List<String> tokenIds) {
    Map<String, Token> changed = new LinkedHashMap<>(tokens);
    for (String id : tokenIds) {
      Token old = tokens.get(id);
      changed.put(id, old.with(/* isRevoked= */ true, old.issuer));
    }
    return new UserTable(
        users, changed, revokedSharedTokens, logSearches, changedAt, everRestricted, restored);
  }

  public UserTable withRevoked(TokenRole sharedToken) {
    Set<String> changed = new TreeSet<>(revokedSharedTokens);
    changed.add(sharedToken.label());
    return new UserTable(users, tokens, changed, logSearches, changedAt, everRestricted, restored);
  }

  public UserTable withLogSearches(boolean on) {
    Restrictions left =
        restored == null || on ? restored : new Restrictions(restored.revokedSharedTokens(), false);
    return new UserTable(users, tokens, revokedSharedTokens, on, changedAt, everRestricted, left);
  }

  public UserTable withChangedAt(String subject, long ticket) {
    Map<String, Long> changed = new LinkedHashMap<>(changedAt);
    changed.put(subject, ticket);
    return withTickets(changed);
  }

  private UserTable withTickets(Map<String, Long> changed) {
    return new UserTable(
        users, tokens, revokedSharedTokens, logSearches, changed, everRestricted, restored);
  }

  List<String> unrevokedOfAnother(AccessTokens secret) {
    return tokens.keySet().stream()
        .filter(id -> !tokens.get(id).revoked && tokens.get(id).isOfAnotherSecret(secret))
        .toList();
  }

  public List<String> suspendedTokenIds() {
    return tokens.keySet().stream().filter(id -> tokens.get(id).awaitsConfirmation()).toList();
  }

  /** Binds the suspended tokens to a secret. */
  public UserTable withTokensConfirmed(String issuer) {
    Map<String, Token> changed = new LinkedHashMap<>(tokens);
    changed.replaceAll((id, it) -> !it.awaitsConfirmation() ? it : it.with(it.revoked, issuer));
    return new UserTable(
        users, changed, revokedSharedTokens, logSearches, changedAt, everRestricted, restored);
  }

  /** Whether a caller who was admitted as an administrator is one by this table too. */
  public boolean isStillAdmin(Caller caller) {
    if (caller.user() == null) {
      return true; // The admin token.
    }
    Token token = tokens.get(caller.token());
    return token != null
        && !token.revoked
        && (caller.proxy() == null || rightsOf(caller.proxy()).contains(Right.PROXY))
        && rightsOf(caller.user()).contains(Right.ADMIN);
  }
}
