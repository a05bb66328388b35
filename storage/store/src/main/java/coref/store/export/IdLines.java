package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.Redirect;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The lines of {@link ExportFile#REDIRECTS} and {@link ExportFile#ID_HISTORIES}, and their rows.
 */
public final class IdLines {
  private IdLines() {}

  public static byte[] ofRedirect(long id, byte[] row) {
    Redirect redirect = Redirect.fromRow(id, row);
    long first = redirect.successor() == EntityIds.NONE ? id : redirect.successor();
    return Stream.concat(Stream.of(first), redirect.candidates().stream())
        .map(EntityIds::format)
        .collect(Collectors.joining(",", EntityIds.format(id) + '\t', ""))
        .getBytes(UTF_8);
  }

  /** From the line's second column. */
  public static byte[] redirectRow(long id, String column) {
    List<Long> ids = Arrays.stream(column.split(",", -1)).map(IdLines::entity).toList();
    if (ids.size() > 1 && ids.get(0) != id) {
      throw new BadInputException("expected one successor, or the id itself and its candidates");
    }
    return new Redirect(ids.get(0), ids.subList(1, ids.size())).toRow(id);
  }

  public static byte[] ofHistory(long id, byte[] row) {
    return (EntityIds.format(id) + '\t' + Base64.getEncoder().encodeToString(row)).getBytes(UTF_8);
  }

  /** From the line's second column. */
  public static byte[] historyRow(long id, String column) {
    try {
      return IdHistory.fromRow(id, Base64.getDecoder().decode(column)).toRow();
    } catch (RuntimeException e) {
      throw new BadInputException("expected an entity id, a tab, and its history in Base64");
    }
  }

  public static long entity(String id) {
    long entity = EntityIds.parse(id);
    if (entity == EntityIds.NONE) {
      throw new BadInputException('"' + id + "\" is not an entity id that coref gave out");
    }
    return entity;
  }
}
