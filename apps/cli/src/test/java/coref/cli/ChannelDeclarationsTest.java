package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Compares what each stage declares with what its code can reach. A task checks the same, but only
 * on the branches that it takes, and some are taken only after a disaster.
 */
final class ChannelDeclarationsTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("coref");

  @Test
  void eachStageDeclaresJustTheChannelsThatItsCodeNames() {
    List<JavaClass> stages =
        CLASSES.stream()
            .filter(type -> type.isAssignableTo(Stage.class) && !type.isInterface())
            .toList();
    assertThat(stages).hasSizeGreaterThan(100);
    SoftAssertions all = new SoftAssertions();
    for (JavaClass stage : stages) {
      Set<String> declared =
          stage
              .tryGetMethod("channels")
              .map(ChannelDeclarationsTest::channelsNamedBy)
              .orElse(Set.of());
      Set<String> used =
          channelsNamedBy(stage.getMethod("run", Shard.class, Exchange.class, Counters.class));
      all.assertThat(declared)
          .as("channels() of %s, against its run()", stage.getName())
          .containsExactlyInAnyOrderElementsOf(used);
    }
    all.assertAll();
  }

  /** Loading them all also shows that no two have the same number. */
  @Test
  void everyChannelIsAConstant() {
    List<JavaField> fields =
        CLASSES.stream()
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getRawType().isEquivalentTo(Channel.class))
            .toList();
    assertThat(fields)
        .isNotEmpty()
        .allMatch(
            field ->
                field.getModifiers().containsAll(Set.of(JavaModifier.STATIC, JavaModifier.FINAL)));
    assertThat(fields).extracting(field -> valueOf(field).toString()).doesNotHaveDuplicates();
  }

  /** So no encoding is written far from the decoder that has to match it. */
  @Test
  void onlyTheFileThatDeclaresAChannelWritesItsBytes() {
    JavaClass exchange = CLASSES.get(Exchange.class);
    assertThat(exchange.getMethod("begin", Channel.class, long.class).getCallsOfSelf())
        .filteredOn(call -> !call.getOriginOwner().equals(exchange))
        .isNotEmpty()
        .allSatisfy(
            call ->
                assertThat(call.getOrigin().getFieldAccesses())
                    .filteredOn(
                        access -> access.getTarget().getRawType().isEquivalentTo(Channel.class))
                    .as(call.getDescription())
                    .isNotEmpty()
                    .allMatch(
                        access ->
                            fileOf(access.getTargetOwner()).equals(fileOf(call.getOriginOwner()))));
  }

  private static JavaClass fileOf(JavaClass type) {
    return type.getEnclosingClass().map(ChannelDeclarationsTest::fileOf).orElse(type);
  }

  /** In the method itself, and in all that it calls. */
  private static Set<String> channelsNamedBy(JavaCodeUnit method) {
    Set<String> names = new TreeSet<>();
    collect(method, new HashSet<>(), names);
    return names;
  }

  private static void collect(JavaMember member, Set<JavaMember> seen, Set<String> names) {
    if (!member.getOwner().getPackageName().startsWith("coref.") || !seen.add(member)) {
      return;
    }
    if (member instanceof JavaCodeUnit code) {
      for (JavaAccess<?> access : code.getAccessesFromSelf()) {
        access.getTarget().resolveMember().ifPresent(target -> collect(target, seen, names));
      }
    } else if (member instanceof JavaField field
        && field.getModifiers().contains(JavaModifier.STATIC)) {
      if (field.getRawType().isEquivalentTo(Channel.class)) {
        names.add(((Channel<?>) valueOf(field)).name());
      } else if (field.getRawType().isEquivalentTo(Channels.class)) {
        names.addAll(((Channels) valueOf(field)).incoming());
        names.addAll(((Channels) valueOf(field)).outgoing());
      }
    }
  }

  private static Object valueOf(JavaField constant) {
    Field field = constant.reflect();
    field.setAccessible(true);
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
