package coref.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What follows from a service's admin token, and tells nothing about it. */
public final class DerivedTokens {
  private DerivedTokens() {}

  public static String of(String adminToken, String label) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(adminToken.getBytes(UTF_8), mac.getAlgorithm()));
      return label + "-" + HexFormat.of().formatHex(mac.doFinal(label.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has HmacSHA256", e);
    }
  }

  /** Personal tokens are bound to this. It opens nothing. */
  public static String fingerprint(String adminToken) {
    return of(adminToken, "key").substring(0, 20);
  }
}
