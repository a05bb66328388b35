package coref.store.export;

import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.IdHistory;
import coref.inference.schema.MergeSide;
import coref.model.mentions.BadInputException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A line of {@link ExportFile#FORMER_IDS}. */
public record FormerIdsLine(String mention, IdHistory history) {
  private static final String JOINED = "joined";
  private static final Pattern ITEM =
      Pattern.compile("(?<id>\\w+)(>(?<into>\\w+)|@(?<merge>[1-9][0-9]{0,17})|@" + JOINED + ")");

  public static FormerIdsLine parse(byte[] line) {
    String[] columns = ExportFolder.columns(new String(line, StandardCharsets.UTF_8));
    IdHistory history = new IdHistory();
    for (String text : columns[1].split(",", -1)) {
      Matcher item = ITEM.matcher(text);
      require(item.matches());
      long id = entity(item.group("id"));
      if (item.group("into") == null) {
        String merge = item.group("merge");
        history.add(new MergeSide(id, merge == null ? MergeSide.JOINED : Long.parseLong(merge)));
      } else {
        long into = entity(item.group("into"));
        require(into != id);
        history.add(new FormerId(id, into));
      }
    }
    return new FormerIdsLine(columns[0], history);
  }

  private static long entity(String text) {
    long id = EntityIds.parse(text);
    require(id != EntityIds.NONE);
    return id;
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new BadInputException(
          "expected a mention id, a tab and items such as e3f09a1c44>e51c07d2a0, e3f09a1c44@1 or"
              + " e3f09a1c44@joined");
    }
  }

  public byte[] toBytes() {
    return Stream.concat(
            history.former().stream().map(FormerIdsLine::format),
            history.sides().stream().map(FormerIdsLine::format))
        .collect(Collectors.joining(",", mention + '\t', ""))
        .getBytes(StandardCharsets.UTF_8);
  }

  private static String format(FormerId former) {
    return EntityIds.format(former.id()) + '>' + EntityIds.format(former.into());
  }

  private static String format(MergeSide side) {
    return EntityIds.format(side.id()) + '@' + (side.isJoined() ? JOINED : side.merge());
  }
}
