package coref.coordination.zookeeper;

import static javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag.REQUIRED;

import coref.config.ClusterSecret;
import java.util.Map;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.server.auth.DigestLoginModule;

/**
 * The SASL logins of ZooKeeper and BookKeeper, for clients, voters and bookies. They are made in
 * memory from the secret, so no file or command line holds a password. The cluster's id goes into
 * them, so that two clusters with one secret cannot log in to each other.
 */
public final class SaslConfiguration extends Configuration {
  /** A bookie admits only users with this in their name. */
  private static final String USER = "bookkeeper";

  private static final int MAX_MESSAGE_BYTES = 16 << 20;

  private final String password;

  SaslConfiguration(ClusterSecret secret, String cluster) {
    // The number keeps out a node that has missed an upgrade. Raise it with any stored format.
    this.password = secret.derive("sasl-7/" + cluster);
  }

  /** Sets them for this JVM, with the settings that ZooKeeper reads from system properties. */
  public static void install(ClusterSecret secret, String cluster) {
    // DIGEST-MD5 is the one mechanism that needs no Kerberos, and FIPS mode forbids it.
    System.setProperty("zookeeper.fips-mode", "false");
    System.setProperty("zookeeper.sasl.client.canonicalize.hostname", "false");
    System.setProperty("jute.maxbuffer", Integer.toString(MAX_MESSAGE_BYTES));
    Configuration.setConfiguration(new SaslConfiguration(secret, cluster));
  }

  @Override
  public AppConfigurationEntry[] getAppConfigurationEntry(String section) {
    return switch (section) {
      case "Client", "QuorumLearner", "BookKeeper" ->
          entry(Map.of("username", USER, "password", password));
      case "Server", "QuorumServer", "Bookie" -> entry(Map.of("user_" + USER, password));
      default -> null;
    };
  }

  private static AppConfigurationEntry[] entry(Map<String, String> options) {
    return new AppConfigurationEntry[] {
      new AppConfigurationEntry(DigestLoginModule.class.getName(), REQUIRED, options)
    };
  }
}
