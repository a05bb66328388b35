import coref.store.export.ExportFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Renews the digests of an export whose files a case has edited. */
public final class SealExport {
  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    new ExportFolder(folder).complete(Files.readAllBytes(folder.resolve("snapshot.json")), 0, 1);
  }
}
