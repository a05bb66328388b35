package coref.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Keeps docs/patches.md a complete list, for the versions that are in use. */
class PatchesTest {
  private static final List<String> MODULES =
      List.of("rpc", "coordination", "replication", "workers", "node");
  private static final Path LIST = Path.of("../../docs/patches.md");
  private static final Pattern IMPORT =
      Pattern.compile("import org\\.apache\\.(?:zookeeper|bookkeeper)\\.[\\w.]*\\.(\\w+);");

  @Test
  void theListIsOfTheVersionsInUse() throws IOException {
    List<String> versions =
        Pattern.compile(
                "<artifactId>(?:zookeeper|bookkeeper-server)</artifactId>\\s*<version>(.*)<")
            .matcher(
                Files.readString(Path.of("../coordination/pom.xml"))
                    + Files.readString(Path.of("../replication/pom.xml")))
            .results()
            .map(found -> found.group(1))
            .toList();
    assertThat(versions).hasSize(2);
    assertThat(LIST).content().as("Follow \"Upgrading\" in %s", LIST).contains(versions);
  }

  @ParameterizedTest
  @FieldSource("MODULES")
  void everyPatchIsListedAndNothingElseOverridesTheServers(String module) throws IOException {
    Path sources = Path.of("..", module, "src/main/java/coref", module);
    try (Stream<Path> files = Files.walk(sources)) {
      for (Path file : files.filter(it -> it.toString().matches(".*/\\w+\\.java")).toList()) {
        String source = Files.readString(file);
        if (file.startsWith(sources.resolve("patches"))) {
          assertThat(LIST)
              .content()
              .contains("`" + file.getFileName().toString().replace(".java", "`"));
        } else {
          assertThat(IMPORT.matcher(source).results().map(found -> found.group(1)))
              .as("%s overrides these: move that to patches/", file)
              .noneMatch(
                  type ->
                      source.contains("setAccessible")
                          || Pattern.compile(
                                  "extends " + type + "\\b|new " + type + "\\(.*\\) \\{\\n\\s*@")
                              .matcher(source)
                              .find());
        }
      }
    }
  }
}
