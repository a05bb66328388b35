package coref.cli.tools;

import static java.util.Objects.requireNonNullElse;

import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import picocli.CommandLine.Option;

/** The options that decide a generated corpus. */
final class CorpusSpecOptions {
  @Option(
      names = "--mentions",
      required = true,
      paramLabel = "N",
      description = "Mentions in the base.")
  long mentions;

  @Option(
      names = "--profile",
      paramLabel = "P",
      description =
          "ordinary (the default), text, skewed, mixed, news, households, identifiers or series.")
  CorpusProfile profile = CorpusProfile.ORDINARY;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Days after the base. Default: ${DEFAULT-VALUE}.")
  int days = CorpusSpec.DEFAULT_DAYS;

  @Option(
      names = "--day-mentions",
      paramLabel = "N",
      description = "Mentions in each day. Default: 3%% of the base.")
  Long dayMentions;

  @Option(
      names = "--hot-name-share",
      paramLabel = "X",
      description =
          "The share of mentions with one name that very many people have. Default: 0.1 if skewed, else 0.")
  Double hotNameShare;

  @Option(
      names = "--giant-share",
      paramLabel = "X",
      description = "The share of mentions that name one company. Default: 0.1 if skewed, else 0.")
  Double giantShare;

  @Option(
      names = "--placeholder-share",
      paramLabel = "X",
      description =
          "The share of each day's company mentions that have one identifier, which is another each day. Default: 0.")
  double placeholderShare;

  CorpusSpec recipe() {
    CorpusSpec usual = CorpusSpec.of(profile, seed, mentions);
    return usual
        .withDays(days, requireNonNullElse(dayMentions, usual.dayMentions()))
        .withPlaceholders(placeholderShare)
        .withSkew(
            requireNonNullElse(hotNameShare, usual.hotNameShare()),
            requireNonNullElse(giantShare, usual.giantShare()));
  }
}
