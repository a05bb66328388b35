package coref.cli.options;

import coref.model.mentions.Source;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** Limits a search or a screening to some sources. */
public final class SourceFilter {
  @Option(
      names = "--in",
      paramLabel = "SOURCE[,SOURCE]",
      description = "Only entities with a mention of one of these sources.")
  List<String> names = List.of();

  /** Empty without the option. */
  public Set<String> sources() {
    return names.isEmpty() ? Set.of() : Source.checkNames(String.join(",", names));
  }
}
