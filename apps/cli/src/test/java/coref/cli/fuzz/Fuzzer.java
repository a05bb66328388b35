package coref.cli.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What Jazzer calls. The script {@code apps/cli/fuzz} starts it. */
public final class Fuzzer {
  private static FuzzTarget target;

  private Fuzzer() {}

  /** Takes a folder that is named after what is fuzzed, and holds its corpus. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    target = FuzzTarget.ALL.get(folder.getFileName().toString());
    List<byte[]> seeds = target.seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(folder.resolve("corpus/seed-" + i), seeds.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    target.read(input);
  }
}
