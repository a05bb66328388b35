package coref.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import coref.common.Periodic;
import coref.dataflow.Table;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Dependencies point one way only, between modules and between packages, and packages are small.
 */
final class ArchitectureTest {
  private static final int MAX_CLASSES_PER_PACKAGE = 25;

  private static final Pattern USE =
      Pattern.compile(
          "^import (?:static )?(?:coref\\.(\\w+)|org\\.apache\\.(spark|bookkeeper|zookeeper|curator|kafka))\\.",
          Pattern.MULTILINE);

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("coref");

  /**
   * Each framework stays in its module, and only the commands may use the tools. All may use
   * common.
   */
  @ParameterizedTest
  @CsvSource({
    "config,       config",
    "rpc,          config rpc",
    "dataflow,     dataflow",
    "model,        dataflow model",
    "inference,    dataflow model inference",
    "spark,        dataflow model inference spark",
    "store,        dataflow model inference store",
    "query,        dataflow model inference store query",
    "distributor,  dataflow model inference store query distributor",
    "client,       dataflow model inference store query client",
    "server,       dataflow model inference store query distributor rpc client server",
    "coordination, dataflow model inference store config rpc zookeeper curator coordination",
    "replication,  dataflow model inference store config rpc coordination bookkeeper zookeeper curator replication",
    "workers,      dataflow model inference store distributor config rpc coordination replication curator workers",
    "node,         dataflow model inference store query distributor config rpc client server coordination replication workers zookeeper curator node",
    "batch,        dataflow model inference store spark batch",
    "feeds,        dataflow model inference store kafka feeds",
    "tools,        dataflow model inference store config rpc client node tools",
    "cli,          dataflow model inference store query distributor config client server coordination replication node batch feeds tools cli",
  })
  void aModuleUsesOnlyWhatIsAboveIt(String module, String allowed) throws IOException {
    List<String> used = new ArrayList<>();
    try (Stream<Path> files = Files.walk(sourcesOf(module))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        USE.matcher(Files.readString(file))
            .results()
            .forEach(use -> used.add(use.group(1) == null ? use.group(2) : use.group(1)));
      }
    }
    assertThat(used.stream().distinct()).isNotEmpty().isSubsetOf(("common " + allowed).split(" "));
  }

  private static Path sourcesOf(String module) {
    return Stream.of("core", "storage", "service", "cluster", "apps", "clients")
        .map(group -> Path.of("../..", group, module.replace("client", "java"), "src/main/java"))
        .filter(Files::isDirectory)
        .findFirst()
        .orElseThrow();
  }

  /** The clusters of this module's tests run on its class path. */
  @Test
  void noModuleBringsSparkKafkaOrS3Along() {
    assertThat(
            List.of(
                "/org/apache/spark/SparkConf.class",
                "/scala/Option.class",
                "/org/apache/kafka/common/Uuid.class",
                "/software/amazon/awssdk/core/SdkClient.class"))
        .allMatch(name -> Main.class.getResource(name) == null);
  }

  @Test
  void noPackagesDependOnEachOtherInACircle() {
    slices().matching("coref.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void tablesAreDeclaredOnlyInTheSchema() {
    noClasses()
        .that()
        .resideOutsideOfPackage("coref.inference.schema")
        .and()
        .doNotHaveSimpleName("TableHeader") // It reads their descriptions from files.
        .should()
        .callConstructor(Table.class, int.class, String.class, Table.Kind.class)
        .check(CLASSES);
  }

  @Test
  void noTwoTablesShareANumber() throws IllegalAccessException {
    List<Table> tables = constants(InferenceTables.class, Table.class);
    tables.addAll(constants(IndexTables.class, Table.class));
    for (InferenceTables of : List.of(InferenceTables.of(0), InferenceTables.of(1))) {
      tables.addAll(List.of(of.assignments(), of.entities(), of.pages(), of.keys(), of.holders()));
    }
    assertThat(tables).contains(IndexTables.HISTORY).extracting(Table::id).doesNotHaveDuplicates();
  }

  private static <T> List<T> constants(Class<?> owner, Class<T> type)
      throws IllegalAccessException {
    List<T> values = new ArrayList<>();
    for (Field field : owner.getFields()) {
      if (type.isInstance(field.get(null))) {
        values.add(type.cast(field.get(null)));
      }
    }
    return values;
  }

  /** A resident worker refuses a stage that holds anything else, however seldom that stage runs. */
  @Test
  void stagesHoldOnlyOurClassesAndPlainValues() {
    assertThat(
            CLASSES.stream()
                .filter(type -> type.isAssignableTo(Serializable.class))
                .filter(type -> !type.isAssignableTo(Throwable.class) && !type.isEnum())
                .filter(
                    type ->
                        type.getName()
                            .matches("coref.(dataflow|model|inference|store|query|distributor).*"))
                .flatMap(type -> type.getFields().stream())
                .filter(field -> !field.getModifiers().contains(JavaModifier.STATIC))
                .filter(field -> !field.getModifiers().contains(JavaModifier.TRANSIENT))
                .flatMap(field -> field.getAllInvolvedRawTypes().stream())
                .map(JavaClass::getBaseComponentType)
                .filter(type -> !type.isPrimitive())
                .map(JavaClass::getName)
                .distinct())
        .isNotEmpty()
        .allMatch(
            name -> name.matches("(coref|it.unimi.dsi.fastutil)\\..*|java.(lang|util|time).[^.]*"));
  }

  /** Nested types may share a name, since they are read with their outer type. */
  @Test
  void noTwoClassesHaveTheSameName() {
    assertThat(
            CLASSES.stream()
                .filter(type -> type.isTopLevelClass() && !type.getName().endsWith("package-info"))
                .map(JavaClass::getSimpleName))
        .doesNotHaveDuplicates();
  }

  /** The build generates those. */
  private static boolean isRecordBuilder(JavaClass type) {
    return CLASSES.contain(type.getName() + "$With");
  }

  @Test
  void everyPackageIsSmallAndSaysWhatItIsFor() {
    assertThat(
            CLASSES.stream()
                .filter(type -> type.isTopLevelClass() && !type.getName().endsWith("package-info"))
                .filter(type -> !isRecordBuilder(type))
                .collect(groupingBy(JavaClass::getPackageName, counting())))
        .containsKey("coref.model.factors")
        .allSatisfy(
            (name, classes) -> {
              assertThat(classes).as(name).isLessThanOrEqualTo(MAX_CLASSES_PER_PACKAGE);
              // The name of LedgerFolders is stored in clusters, so it cannot follow its module.
              String module = name.split("\\.", -1)[1].replace("cluster", "replication");
              Path folder = sourcesOf(module).resolve(name.replace('.', '/'));
              assertThat(folder.resolve("package-info.java")).exists();
            });
  }

  /** The JDK's schedulers end a task in silence when it throws. */
  @Test
  void periodicTasksHaveOneRunner() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(Periodic.class)
        .should()
        .callMethodWhere(
            target(nameMatching("scheduleWithFixedDelay|scheduleAtFixedRate"))
                .and(target(owner(assignableTo(ScheduledExecutorService.class)))))
        .check(CLASSES);
  }
}
