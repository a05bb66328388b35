package coref.batch.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.AccessTarget;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.annotation.Private;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.api.JavaUniverse;
import scala.reflect.api.Names;
import scala.reflect.api.Symbols.ClassSymbolApi;
import scala.reflect.api.Symbols.SymbolApi;

/**
 * coref uses only Spark's documented API, {@code @DeveloperApi} included, and no reflection on it.
 *
 * <p>The Java compiler cannot enforce that, since Scala's {@code private[spark]} is public in byte
 * code. Scala's own reflection knows the declared visibility, so each class and member is looked up
 * there. What Spark writes in Java is public throughout, and is judged by its package.
 */
@Tag("slow")
final class SparkApiRuleTest {
  private static final String SPARK = "org.apache.spark.";

  private static final List<String> DOCUMENTED_JAVA_PACKAGES =
      List.of(SPARK + "api.java", SPARK + "api.plugin", SPARK + "launcher");

  private static final List<String> REFLECTION =
      List.of(
          "java.lang.reflect.",
          "java.lang.invoke.MethodHandles",
          "sun.misc.",
          "scala.reflect.runtime.");

  private static final JavaUniverse SCALA = scala.reflect.runtime.package$.MODULE$.universe();

  @Test
  void theProductUsesOnlySparksDocumentedApi() {
    JavaClasses product =
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("coref");
    assertThat(product.stream().filter(SparkApiRuleTest::usesSpark).map(JavaClass::getName))
        .contains("coref.spark.SparkWorkers", "coref.batch.spark.SparkResolve");
    assertThat(violations(product)).isEmpty();
  }

  @Test
  void theRuleFindsEachKindOfViolation() {
    assertThat(violations(new ClassFileImporter().importClasses(Offender.class)))
        .map(violation -> violation.substring(violation.lastIndexOf(' ') + 1))
        .contains(
            SPARK + "scheduler.TaskSchedulerImpl",
            SPARK + "SparkContext.schedulerBackend",
            SPARK + "network.util.JavaUtils",
            "java.lang.reflect.Field")
        .doesNotContain(SPARK + "SparkContext", SPARK + "SparkContext.version");
  }

  @SuppressWarnings("unused")
  private static final class Offender {
    List<Object> offend(SparkContext spark, TaskSchedulerImpl scheduler) throws Exception {
      SparkContext.class.getDeclaredField("_env").setAccessible(true);
      return List.of(spark.version(), spark.schedulerBackend(), JavaUtils.nonNegativeHash(spark));
    }
  }

  private static Set<String> violations(JavaClasses classes) {
    Set<String> found = new TreeSet<>();
    for (JavaClass user : classes.stream().filter(SparkApiRuleTest::usesSpark).toList()) {
      usedBy(user)
          .filter(used -> isSpark(used) ? !isDocumented(used.reflect()) : isReflection(used))
          .forEach(used -> found.add(user.getName() + " uses " + used.getName()));
      for (JavaAccess<?> access : user.getAllAccessesFromSelf()) {
        if (access.getOriginOwner().equals(user) && isPrivateToSpark(access.getTarget())) {
          found.add(
              "%s uses %s.%s"
                  .formatted(user.getName(), access.getTargetOwner().getName(), access.getName()));
        }
      }
    }
    return found;
  }

  private static Stream<JavaClass> usedBy(JavaClass user) {
    return user.getDirectDependenciesFromSelf().stream()
        .map(dependency -> dependency.getTargetClass().getBaseComponentType());
  }

  private static boolean usesSpark(JavaClass user) {
    return usedBy(user).anyMatch(SparkApiRuleTest::isSpark);
  }

  private static boolean isSpark(JavaClass type) {
    return type.getName().startsWith(SPARK);
  }

  private static boolean isReflection(JavaClass type) {
    return REFLECTION.stream().anyMatch(type.getName()::startsWith);
  }

  private static boolean isDocumented(Class<?> type) {
    if (type.isAnnotationPresent(Private.class)) {
      return false;
    }
    SymbolApi symbol = symbolOf(type);
    return symbol.isJava()
        ? DOCUMENTED_JAVA_PACKAGES.stream().anyMatch(type.getPackageName()::startsWith)
        : symbol.isPublic();
  }

  /** Of overloads, one with that many parameters has to be public. A static is the companion's. */
  private static boolean isPrivateToSpark(AccessTarget target) {
    JavaClass owner =
        target.resolveMember().map(member -> member.getOwner()).orElse(target.getOwner());
    if (!isSpark(owner) || symbolOf(owner.reflect()).isJava()) {
      return false;
    }
    ClassSymbolApi type = symbolOf(owner.reflect());
    int parameters =
        target instanceof AccessTarget.CodeUnitAccessTarget call
            ? call.getRawParameterTypes().size()
            : 0;
    List<SymbolApi> declared =
        Stream.of(type, type.companion())
            .flatMap(scope -> members(scope, target.getName()))
            .filter(member -> parameterCount(member) == parameters)
            .toList();
    return !declared.isEmpty() && declared.stream().noneMatch(SymbolApi::isPublic);
  }

  private static Stream<SymbolApi> members(SymbolApi scope, String name) {
    SymbolApi member = scope.info().member((Names.NameApi) ((Names) SCALA).TermName().apply(name));
    return member.isTerm()
        ? CollectionConverters.asJava(member.alternatives()).stream()
        : Stream.empty();
  }

  private static int parameterCount(SymbolApi member) {
    return member.isMethod()
        ? CollectionConverters.asJava(member.asMethod().paramLists()).stream()
            .mapToInt(list -> list.size())
            .sum()
        : 0;
  }

  private static ClassSymbolApi symbolOf(Class<?> type) {
    return SCALA.runtimeMirror(type.getClassLoader()).classSymbol(type);
  }
}
