package coref.batch.tables;

import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file's contents under another name. */
public record NamedFile(InputFile contents, String shortName, String path) implements InputFile {

  /** The file, or for a pipe a temporary copy, which can be checked before it is used. */
  public static InputFile rereadable(InputFile file) throws IOException {
    if (file.size() != UNKNOWN_SIZE) {
      return file;
    }
    Path copy = Files.createTempFile("coref-pipe-", "");
    copy.toFile().deleteOnExit();
    try (InputStream in = file.open(0);
        OutputStream out = Files.newOutputStream(copy)) {
      in.transferTo(out);
    }
    return new NamedFile(LocalFile.of(copy), file.shortName(), file.toString());
  }

  @Override
  public boolean inFolder() {
    return contents.inFolder();
  }

  @Override
  public long size() {
    return contents.size();
  }

  @Override
  public InputStream open(long position) throws IOException {
    return contents.open(position);
  }

  @Override
  public String toString() {
    return path;
  }
}
