package coref.batch.spark;

import coref.common.BadInputException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Runs {@link SparkResolve} in a process of its own. A Spark cluster accepts only a driver of its
 * own version, so the user's {@code spark-submit} goes before the Spark that coref comes with.
 */
public final class SparkSubmit {
  /** What Spark's driver needs opened, when no spark-submit does that. */
  private static final List<String> ADD_OPENS =
      List.of("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch");

  private static final String DEPLOY_MODE = "spark.submit.deployMode";

  private SparkSubmit() {}

  /** Returns the job's exit code. */
  public static int run(String master, Map<String, String> settings, List<String> arguments)
      throws IOException, InterruptedException {
    if (!settings.getOrDefault(DEPLOY_MODE, "client").equals("client")) {
      throw new BadInputException(
          DEPLOY_MODE + " has to be client, or nobody here would learn how the job ended");
    }
    Path jar = Path.of(System.getProperty("coref.sparkJar", "apps/batch/target/coref-spark.jar"));
    if (!Files.isRegularFile(jar)) {
      throw new IOException(
          jar
              + " is missing. Unpack spark-for-coref-VERSION.tar.gz over the release; in a checkout, run mvn package.");
    }
    Optional<Path> installed = installed();
    List<String> command =
        installed.isPresent()
            ? viaInstalled(installed.get(), master, settings, jar)
            : viaBundled(settings, jar.toAbsolutePath());
    command.addAll(arguments);
    Process driver = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(driver::destroy));
    int code = driver.waitFor();
    return code == 0 || code == 2 ? code : 1;
  }

  private static Optional<Path> installed() throws IOException {
    String home = System.getenv().getOrDefault("SPARK_HOME", "");
    if (!home.isEmpty()) {
      Path script = Path.of(home, "bin", "spark-submit");
      if (!Files.isExecutable(script)) {
        throw new IOException("SPARK_HOME is " + home + ", which has no bin/spark-submit");
      }
      return Optional.of(script);
    }
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .map(folder -> Path.of(folder, "spark-submit"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  private static List<String> viaInstalled(
      Path script, String master, Map<String, String> settings, Path jar) {
    List<String> command = new ArrayList<>(List.of(script.toString(), "--master", master));
    // Otherwise spark-submit may exit with 0 as soon as it has handed the job over.
    command.addAll(List.of("--deploy-mode", "client"));
    settings.forEach((key, value) -> command.addAll(List.of("--conf", key + "=" + value)));
    command.add(jar.toString());
    return command;
  }

  /** Makes s3:// mean to the bundled Spark what it means to the other commands. */
  private static Map<String, String> s3Defaults() {
    Map<String, String> settings = new TreeMap<>();
    settings.put("fs.s3.impl", "org.apache.hadoop.fs.s3a.S3AFileSystem");
    // The other kinds of stream need libraries that are not shipped.
    settings.put("fs.s3a.input.stream.type", "classic");
    String otherStore =
        System.getenv().getOrDefault("AWS_ENDPOINT_URL_S3", System.getenv("AWS_ENDPOINT_URL"));
    if (otherStore != null) {
      settings.put("fs.s3a.endpoint", otherStore);
      settings.put("fs.s3a.path.style.access", "true");
    }
    return settings;
  }

  /** The jar comes first, so that the driver has the same classes as the executors. */
  private static List<String> viaBundled(Map<String, String> settings, Path jar) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    ADD_OPENS.forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
    if (settings.containsKey("spark.driver.memory")) {
      command.add("-Xmx" + settings.get("spark.driver.memory"));
    }
    s3Defaults().forEach((key, value) -> command.add("-Dspark.hadoop." + key + "=" + value));
    command.add("-Dspark.jars=" + jar.toUri());
    command.addAll(
        List.of("-cp", jar + File.pathSeparator + System.getProperty("java.class.path")));
    command.add(SparkResolve.class.getName());
    return command;
  }
}
