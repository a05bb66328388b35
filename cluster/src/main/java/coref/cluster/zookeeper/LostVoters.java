package coref.cluster.zookeeper;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The setting by which the operator says that some voters' disks are gone for good. It speaks of
 * one loss: once such a voter has been replaced or has a disk again, the setting no longer applies
 * to that address. A file for each address notes that, for as long as the setting names it.
 */
public final class LostVoters {
  public static final String SETTING = "lost-voters";

  private static final String SPENT = "lost-voters-spent";

  private LostVoters() {}

  public static Set<NodeAddress> inForce(NodeConfig node) {
    return named(node).stream().filter(it -> Files.notExists(note(node, it))).collect(toSet());
  }

  /** Ends the setting's force for the voters whose loss is made good. */
  public static void spend(NodeConfig node, Predicate<NodeAddress> madeGood) throws IOException {
    for (NodeAddress voter : inForce(node)) {
      if (madeGood.test(voter)) {
        DurableFiles.replace(note(node, voter), new byte[0]);
      }
    }
  }

  /** Lets a later setting name these addresses anew. */
  static void forgetUnnamed(NodeConfig node) throws IOException {
    if (Files.isDirectory(node.path(SPENT))) {
      Set<String> named = named(node).stream().map(NodeAddress::toString).collect(toSet());
      for (String address : DurableFiles.names(node.path(SPENT), ".*")) {
        if (!named.contains(address)) {
          Files.delete(node.path(SPENT).resolve(address));
        }
      }
    }
  }

  private static Path note(NodeConfig node, NodeAddress voter) {
    return node.path(SPENT).resolve(voter.toString());
  }

  private static Set<NodeAddress> named(NodeConfig node) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(node.setting(SETTING).orElse(""))
        .map(NodeAddress::parse)
        .collect(toSet());
  }
}
