package coref.store.export;

import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.model.mentions.BadInputException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** A line of {@link ExportFile#FORMER_IDS}. */
public record FormerIdsLine(String mention, List<FormerId> ids) {
  public static FormerIdsLine parse(byte[] line) {
    String[] columns = ExportFolder.columns(new String(line, StandardCharsets.UTF_8));
    return new FormerIdsLine(
        columns[0], Arrays.stream(columns[1].split(",", -1)).map(FormerIdsLine::pair).toList());
  }

  private static FormerId pair(String text) {
    List<Long> ids = Arrays.stream(text.split(">", -1)).map(EntityIds::parse).toList();
    if (ids.size() != 2 || ids.contains(EntityIds.NONE)) {
      throw new BadInputException(
          "expected a mention id, a tab and pairs of entity ids such as e3f09a1c44>e51c07d2a0");
    }
    return new FormerId(ids.get(0), ids.get(1));
  }

  public byte[] toBytes() {
    return ids.stream()
        .map(former -> EntityIds.format(former.id()) + '>' + EntityIds.format(former.into()))
        .collect(Collectors.joining(",", mention + '\t', ""))
        .getBytes(StandardCharsets.UTF_8);
  }
}
