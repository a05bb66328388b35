package coref.tools.corpus.spec;

import coref.common.BadInputException;
import java.io.IOException;
import java.io.Serializable;
import java.io.StringReader;
import java.util.Properties;

/**
 * All that decides a corpus. The base does not depend on the days.
 *
 * @param mentions in the base
 * @param hotNameShare the share of the mentions that have {@link
 *     coref.tools.corpus.SyntheticCorpus#HOT_NAME}
 * @param giantShare the share of the mentions that name one company, {@link
 *     coref.tools.corpus.SyntheticCorpus#GIANT_NAME}
 * @param placeholderShare the share of each day's company mentions that have one identifier, which
 *     is another each day
 */
public record CorpusSpec(
    CorpusProfile profile,
    long seed,
    long mentions,
    int days,
    long dayMentions,
    double hotNameShare,
    double giantShare,
    double placeholderShare)
    implements Serializable {

  public static final int DEFAULT_DAYS = 10;
  private static final long MAX_MENTIONS = 20_000_000_000L;
  private static final int MAX_DAYS = 1000;

  public CorpusSpec {
    check(mentions >= 1 && mentions <= MAX_MENTIONS, "mentions", mentions, "1 to " + MAX_MENTIONS);
    check(days >= 0 && days <= MAX_DAYS, "days", days, "0 to " + MAX_DAYS);
    check(
        dayMentions >= 1 && dayMentions <= MAX_MENTIONS,
        "day-mentions",
        dayMentions,
        "1 to " + MAX_MENTIONS);
    check(hotNameShare >= 0 && hotNameShare <= 0.9, "hot-name-share", hotNameShare, "0 to 0.9");
    check(
        giantShare >= 0 && giantShare + hotNameShare <= 0.9,
        "giant-share",
        giantShare,
        "0 to 0.9, less the hot name's share");
    check(
        placeholderShare >= 0 && placeholderShare <= 1,
        "placeholder-share",
        placeholderShare,
        "0 to 1");
  }

  private static void check(boolean holds, String option, Object value, String expected) {
    if (!holds) {
      throw new BadInputException("--" + option + " is " + value + "; expected " + expected);
    }
  }

  /** Ten days of 3% each, and the profile's own skew. */
  public static CorpusSpec of(CorpusProfile profile, long seed, long mentions) {
    long day = Math.max(1, Math.round((double) mentions * 0.03));
    return new CorpusSpec(
        profile, seed, mentions, DEFAULT_DAYS, day, profile.skew(), profile.skew(), 0);
  }

  public CorpusSpec withDays(int days, long dayMentions) {
    return new CorpusSpec(
        profile, seed, mentions, days, dayMentions, hotNameShare, giantShare, placeholderShare);
  }

  public CorpusSpec withSkew(double hotNameShare, double giantShare) {
    return new CorpusSpec(
        profile, seed, mentions, days, dayMentions, hotNameShare, giantShare, placeholderShare);
  }

  public CorpusSpec withPlaceholders(double share) {
    return new CorpusSpec(
        profile, seed, mentions, days, dayMentions, hotNameShare, giantShare, share);
  }

  public String toText() {
    return String.join(
            "\n",
            "profile=" + profile,
            "seed=" + seed,
            "mentions=" + mentions,
            "days=" + days,
            "day-mentions=" + dayMentions,
            "hot-name-share=" + hotNameShare,
            "giant-share=" + giantShare + "\n")
        + (placeholderShare == 0 ? "" : "placeholder-share=" + placeholderShare + "\n");
  }

  public static CorpusSpec fromText(String text) throws IOException {
    Properties values = new Properties();
    values.load(new StringReader(text));
    return new CorpusSpec(
        CorpusProfile.valueOf(values.getProperty("profile", "")),
        Long.parseLong(values.getProperty("seed", "")),
        Long.parseLong(values.getProperty("mentions", "")),
        Integer.parseInt(values.getProperty("days", "")),
        Long.parseLong(values.getProperty("day-mentions", "")),
        Double.parseDouble(values.getProperty("hot-name-share", "")),
        Double.parseDouble(values.getProperty("giant-share", "")),
        Double.parseDouble(values.getProperty("placeholder-share", "0")));
  }
}
