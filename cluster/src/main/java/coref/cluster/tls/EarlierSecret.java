package coref.cluster.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Tells whether the secret was changed along with the upgrade from version 0.1, whose personal
 * tokens say nothing of it. That version's derived key does, and so does the name of its Spark
 * application. One of the two is kept.
 */
public final class EarlierSecret {
  private static final String FILE = "earlier-key";
  private static final Pattern APPLICATION =
      Pattern.compile("Asked to launch executor \\S+ for coref-([0-9a-f]{8})\\R");

  private EarlierSecret() {}

  /** Before the node's key is replaced, and before its worker logs anything. */
  public static void keep(NodeConfig node) throws IOException {
    if (!usedFolder(node) && NodeIdentity.isOfFirstVersion(node)) {
      // With TLS off, the key may be from long ago.
      Optional<String> key = NodeTls.isOn(node) ? derivedKey(node) : Optional.empty();
      String trace = key.isPresent() ? key.get() : lastApplication(node).orElse("");
      DurableFiles.replace(node.path(FILE), trace.getBytes(US_ASCII));
    }
  }

  private static Optional<String> derivedKey(NodeConfig node) throws IOException {
    Path pem = NodeTls.file(node);
    if (!Files.exists(pem)) {
      return Optional.empty();
    }
    try {
      Identity earlier = Identity.read(pem, pem);
      return DerivedIdentity.isOne(earlier) && earlier.key() instanceof ECPrivateKey key
          ? Optional.of(digest(key.getS()))
          : Optional.empty();
    } catch (BadInputException damaged) {
      return Optional.empty();
    }
  }

  private static Optional<String> lastApplication(NodeConfig node) throws IOException {
    for (String name : List.of("logs/worker.log", "logs/worker.log.1")) {
      String log =
          Files.isReadable(node.path(name)) ? Files.readString(node.path(name), ISO_8859_1) : "";
      Optional<MatchResult> last = APPLICATION.matcher(log).results().reduce((one, next) -> next);
      if (last.isPresent()) {
        return Optional.of(last.get().group(1));
      }
    }
    return Optional.empty();
  }

  /** Whether version 0.1 has run on this folder. */
  public static boolean usedFolder(NodeConfig node) {
    return Files.exists(node.path(FILE));
  }

  /** False also if the folder does not tell. */
  public static boolean differs(NodeConfig node) throws IOException {
    String trace = usedFolder(node) ? Files.readString(node.path(FILE), ISO_8859_1) : "";
    BigInteger key =
        DerivedIdentity.scalar(node.secret().deriveUnstretched(DerivedIdentity.PURPOSE));
    return !trace.equals(digest(key))
        && !node.secret().deriveUnstretched("spark/name").startsWith(trace);
  }

  private static String digest(BigInteger key) {
    return Hashing.sha256().hashBytes(key.toByteArray()).toString();
  }
}
