package coref.inference.batch;

import coref.common.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Predicate;

/** Files in S3. It is found as a service, since not every command has its libraries. */
public interface ObjectStore {
  static boolean isAddress(String name) {
    return name.startsWith("s3://");
  }

  static ObjectStore find() {
    try {
      return ServiceLoader.load(ObjectStore.class).findFirst().orElseThrow();
    } catch (NoSuchElementException | ServiceConfigurationError | NoClassDefFoundError e) {
      throw new BadInputException(
          "This program lacks the libraries for S3; the command `coref` has them.");
    }
  }

  /** The object at this address, or else all those below it, as the files of a folder. */
  List<InputFile> list(String address) throws IOException;

  /** The first name below the folder that passes the test. It fails if there is no such bucket. */
  Optional<String> firstBelow(String folder, Predicate<String> test) throws IOException;

  /**
   * The object appears whole or not at all.
   *
   * @param replace if false, an object at that address makes it throw FileAlreadyExistsException
   */
  void upload(Path file, String address, boolean replace) throws IOException;
}
