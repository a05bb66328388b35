package coref.store.export;

import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A line of {@link ExportFile#FORMER_IDS}. */
public record FormerIdsLine(String mention, FormerIds ids) {
  private static final Pattern SINCE = Pattern.compile("-?[0-9]{1,18}");
  private static final Pattern PERIOD =
      Pattern.compile(
          "(?<id>\\w+)(:(?<since>-?[0-9]{1,18}):(?<until>-?[0-9]{1,18})(:(?<party>[0-9a-f]{1,12}))?"
              // Exports before format 7 have these.
              + "|>(?<into>\\w+)|@(?<merge>[1-9][0-9]{0,10})|@joined)");

  public static FormerIdsLine parse(byte[] line) {
    String[] columns = ExportFolder.columns(new String(line, StandardCharsets.UTF_8));
    long since = 0;
    List<FormerId> periods = new ArrayList<>();
    for (String text : columns[1].split(",", -1)) {
      if (SINCE.matcher(text).matches()) {
        since = Long.parseLong(text);
      } else {
        addPeriod(text, periods);
      }
    }
    return new FormerIdsLine(columns[0], new FormerIds(since, periods));
  }

  private static void addPeriod(String text, List<FormerId> periods) {
    Matcher item = PERIOD.matcher(text);
    require(item.matches());
    long id = entity(item.group("id"));
    if (item.group("since") != null) {
      long since = Long.parseLong(item.group("since"));
      long until = Long.parseLong(item.group("until"));
      require(since < until);
      String party = item.group("party");
      periods.add(
          new FormerId(
              id, since, until, party == null ? FormerId.UNCORRECTED : Long.parseLong(party, 16)));
    } else if (item.group("into") != null) {
      require(entity(item.group("into")) != id);
      periods.add(FormerId.undated(id));
    } else if (item.group("merge") != null) {
      periods.add(FormerId.beforeMerge(id, Long.parseLong(item.group("merge"))));
    }
  }

  private static long entity(String text) {
    long id = EntityIds.parse(text);
    require(id != EntityIds.NONE);
    return id;
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new BadInputException(
          "expected a mention id, a tab, an epoch, and with commas periods such as e3f09a1c44:2:5");
    }
  }

  public byte[] toBytes() {
    return Stream.concat(
            Stream.of(Long.toString(ids.since())),
            ids.periods().stream().map(FormerIdsLine::format))
        .collect(Collectors.joining(",", mention + '\t', ""))
        .getBytes(StandardCharsets.UTF_8);
  }

  private static String format(FormerId period) {
    String text = EntityIds.format(period.id()) + ':' + period.since() + ':' + period.until();
    return period.isCorrected() ? text + ':' + Long.toHexString(period.party()) : text;
  }
}
