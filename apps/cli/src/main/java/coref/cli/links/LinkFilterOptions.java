package coref.cli.links;

import java.util.Map;
import picocli.CommandLine.Option;

/** Which links count. The service checks the values. */
final class LinkFilterOptions {
  @Option(names = "--type", paramLabel = "TYPE", description = "Lists only a person or a company.")
  String type;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Only stated relations of this kind, such as owns.")
  String kind;

  @Option(
      names = "--direction",
      paramLabel = "in|out",
      description = "Only stated relations that come in, as from an owner, or go out.")
  String direction;

  @Option(names = "--date-from", paramLabel = "DATE", description = "Only filings from then on.")
  String dateFrom;

  @Option(names = "--date-to", paramLabel = "DATE", description = "Only filings up to then.")
  String dateTo;

  Map<String, Object> addTo(Map<String, Object> parameters) {
    parameters.put("type", type);
    parameters.put("kind", kind);
    parameters.put("direction", direction);
    parameters.put("date_from", dateFrom);
    parameters.put("date_to", dateTo);
    return parameters;
  }
}
