package coref.store.backup;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the name of a {@link BackupPoint}'s file says. That is all that its expiry depends on.
 *
 * @param number higher for each later backup of the service
 * @param takenAt the point holds all that was acknowledged by then, in milliseconds since 1970
 * @param purged how many of the service's erasures have left no byte in it
 */
public record PointName(long number, long takenAt, long epoch, long purged) {
  public static final String FOLDER = "points/";

  static final Pattern FILE =
      Pattern.compile(
          FOLDER + "([0-9]{1,18})-at-([0-9]{1,18})-epoch-([0-9]{1,18})-purged-([0-9]{1,18})");

  static Optional<PointName> parse(String file) {
    Matcher parts = FILE.matcher(file);
    return parts.matches()
        ? Optional.of(
            new PointName(
                Long.parseLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                Long.parseLong(parts.group(3)),
                Long.parseLong(parts.group(4))))
        : Optional.empty();
  }

  public String file() {
    return String.format(
        Locale.ROOT, "%s%010d-at-%d-epoch-%d-purged-%d", FOLDER, number, takenAt, epoch, purged);
  }
}
