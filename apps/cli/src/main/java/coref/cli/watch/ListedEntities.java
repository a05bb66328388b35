package coref.cli.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import coref.client.IngestClient;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import coref.inference.schema.EntityIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A watchlist's name, and the ids of entities that follow it or are in a file. */
final class ListedEntities {
  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('"'));
  private static final Set<String> HEADERS = Set.of("id", "entity", "entity_id", "entity id");

  @Parameters(index = "0", paramLabel = "NAME", description = "Such as case-17.")
  String name;

  @Parameters(index = "1..*", paramLabel = "ENTITY", description = "Such as e3f09a1c44.")
  List<String> ids = new ArrayList<>();

  @Option(names = "--from", paramLabel = "FILE", description = "Has the ids, one on each line.")
  Path file;

  Set<String> read() throws IOException, InterruptedException {
    if (ids.isEmpty() == (file == null)) {
      throw new BadInputException("Name the entities either by their ids or with --from FILE.");
    }
    Set<String> listed = new LinkedHashSet<>(ids);
    if (file != null) {
      IngestClient.readLines(LocalFile.of(file), (line, number) -> add(line, number, listed));
    }
    if (listed.isEmpty()) {
      throw new BadInputException(file + " is empty; expected one id on each line.");
    }
    return listed;
  }

  /** A column that was saved from a spreadsheet may have a header, quotes and empty cells. */
  private void add(byte[] line, long number, Set<String> listed) {
    String id = Ascii.toLowerCase(PADDING.trimFrom(new String(line, UTF_8)));
    if (EntityIds.parse(id) != EntityIds.NONE) {
      listed.add(id);
    } else if (!id.isEmpty() && !(number == 1 && HEADERS.contains(id))) {
      throw new BadInputException(
          "%s:%d: expected only the id of an entity, such as e3f09a1c44. Nothing was changed."
              .formatted(file, number));
    }
  }
}
