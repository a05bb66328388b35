package coref.batch.output;

import static java.util.stream.Collectors.toCollection;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.common.ScratchPath;
import coref.inference.batch.InputFile;
import coref.inference.batch.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a command's result goes: a path on this machine, or an address in S3. What goes to S3 is
 * written to a temporary folder first, and uploaded once it is whole.
 */
public final class Destination {
  private final String name;

  /** Null for a path. */
  private final ObjectStore store;

  private Destination(String name, ObjectStore store) {
    this.name = name;
    this.store = store;
  }

  /** Refuses any other URL, as {@link LocalPaths#parse} does. */
  public static Destination of(String name) {
    if (ObjectStore.isAddress(name)) {
      return new Destination(name, ObjectStore.find());
    }
    var unused = LocalPaths.parse(name);
    return new Destination(name, null);
  }

  /** Finds out before the work, not after it, that a file cannot or must not be written. */
  public static void check(List<Destination> files, List<InputFile> inputs) throws IOException {
    Set<String> taken =
        inputs.stream().map(InputFile::toString).collect(toCollection(HashSet::new));
    AtomicOutputFile.check(
        files.stream().filter(file -> file.store == null).map(Destination::path).toList(),
        taken.stream().filter(input -> !ObjectStore.isAddress(input)).map(Path::of).toList());
    for (Destination file : files) {
      if (file.store == null) {
        continue;
      }
      if (!file.name.matches("(?s)s3://[^/]+/.*[^/]")) {
        throw new BadInputException(file + ": names no object; expected s3://BUCKET/KEY");
      }
      if (!taken.add(file.name)) {
        throw new BadInputException(
            file + ": is also an input or another output; name another object");
      }
      var unused = file.store.firstBelow(file.name, any -> true);
    }
  }

  /** The file of that name in this folder. */
  public Destination resolve(String file) {
    return new Destination(
        name.isEmpty() || name.endsWith("/") ? name + file : name + "/" + file, store);
  }

  /** Makes this folder unless it exists, and returns the first name in it that passes the test. */
  public Optional<String> createFolder(Predicate<String> test) throws IOException {
    if (store != null) {
      return store.firstBelow(name, test);
    }
    if (Files.exists(path()) && !Files.isDirectory(path())) {
      throw new BadInputException(name + " is a file; name a folder");
    }
    DurableFiles.createPrivateFolder(path());
    try (Stream<Path> files = Files.list(path())) {
      return files.map(file -> file.getFileName().toString()).filter(test).findFirst();
    }
  }

  /** The file appears whole or not at all. */
  public void write(DurableFiles.Content content) throws IOException {
    if (store == null) {
      AtomicOutputFile.write(path(), content);
    } else {
      writePrivate(content);
    }
  }

  /** The same for a file with mentions in it. In S3, the bucket's policy says who may read it. */
  public void writePrivate(DurableFiles.Content content) throws IOException {
    if (store == null) {
      AtomicOutputFile.writePrivate(path(), content);
      return;
    }
    try (ScratchPath scratch = scratchFolder()) {
      Path file = scratch.path().resolve("output");
      AtomicOutputFile.writePrivate(file, content);
      store.upload(file, name, true);
    }
  }

  /**
   * As {@link #writePrivate}, but throws FileAlreadyExistsException in place of replacing a file.
   */
  public void writeNew(DurableFiles.Content content) throws IOException {
    if (store == null && Files.exists(path())) {
      throw new FileAlreadyExistsException(name);
    }
    try (ScratchPath scratch = scratchFolder()) {
      Path file = scratch.path().resolve("output");
      AtomicOutputFile.writePrivate(file, content);
      if (store == null) {
        Files.move(file, path());
        DurableFiles.sync(path().toAbsolutePath().getParent());
      } else {
        store.upload(file, name, false);
      }
    }
  }

  /** A temporary folder, beside this file if that is local. */
  public ScratchPath scratchFolder() throws IOException {
    return ScratchPath.of(
        () ->
            store == null
                ? Files.createTempDirectory(path().toAbsolutePath().getParent(), ".coref-export")
                : Files.createTempDirectory("coref-upload"));
  }

  /** A folder in S3 has to be empty, since its objects cannot be replaced in one step. */
  public Folder openFolder() throws IOException {
    if (store == null) {
      return new Folder(null);
    }
    Optional<String> held = store.firstBelow(name, any -> true);
    if (held.isPresent()) {
      throw new BadInputException(
          "%s holds %s already. Name a new prefix. Nothing was changed."
              .formatted(name, held.get()));
    }
    return new Folder(scratchFolder());
  }

  /** A local folder to fill: the destination itself, or one that is uploaded to it. */
  public final class Folder implements Closeable {
    private final ScratchPath scratch;

    private Folder(ScratchPath scratch) {
      this.scratch = scratch;
    }

    public Path path() {
      return scratch == null ? Destination.this.path() : scratch.path();
    }

    /**
     * Uploads the files, if need be. That with this name comes last, and so says that all are
     * there.
     */
    public void store(String last) throws IOException {
      if (scratch == null) {
        return;
      }
      try (Stream<Path> all = Files.walk(path())) {
        for (Path file :
            all.filter(Files::isRegularFile)
                .sorted(Comparator.comparing(it -> it.endsWith(last)))
                .toList()) {
          String within = path().relativize(file).toString();
          if (!within.startsWith(".")) {
            store.upload(file, resolve(within).name, true);
          }
        }
      }
    }

    @Override
    public void close() throws IOException {
      if (scratch != null) {
        scratch.close();
      }
    }
  }

  private Path path() {
    return Path.of(name);
  }

  @Override
  public String toString() {
    return name;
  }
}
