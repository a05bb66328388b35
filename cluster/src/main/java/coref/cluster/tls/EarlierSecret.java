package coref.cluster.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodeIdentity;
import coref.model.mentions.BadInputException;
import coref.store.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.interfaces.ECPrivateKey;
import java.util.Arrays;

/**
 * Tells whether the secret was changed along with the upgrade from version 0.1, whose personal
 * tokens say nothing of it. That version's derived key does, so a digest of it is kept.
 */
public final class EarlierSecret {
  private static final String FILE = "earlier-key";

  private EarlierSecret() {}

  /** Before the file with the node's key is replaced. */
  static void keep(NodeConfig node, Path pem) throws IOException {
    if (!Files.exists(pem)
        || Files.exists(node.path(FILE))
        || !NodeIdentity.isOfFirstVersion(node)) {
      return;
    }
    try {
      Identity earlier = Identity.read(pem, pem);
      if (DerivedIdentity.isOne(earlier) && earlier.key() instanceof ECPrivateKey key) {
        DurableFiles.replace(node.path(FILE), digest(key.getS()));
      }
    } catch (BadInputException damaged) {
      // It tells nothing, and is about to be replaced.
    }
  }

  /** False also if the folder does not tell. */
  public static boolean differs(NodeConfig node) throws IOException {
    if (!Files.exists(node.path(FILE))) {
      return false;
    }
    BigInteger key =
        DerivedIdentity.scalar(node.secret().deriveUnstretched(DerivedIdentity.PURPOSE));
    return !Arrays.equals(Files.readAllBytes(node.path(FILE)), digest(key));
  }

  private static byte[] digest(BigInteger key) {
    return Hashing.sha256().hashBytes(key.toByteArray()).toString().getBytes(US_ASCII);
  }
}
