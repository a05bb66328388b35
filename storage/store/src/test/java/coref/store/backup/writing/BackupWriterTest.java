package coref.store.backup.writing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.DurableFiles;
import coref.store.FolderIdentity;
import coref.store.backup.AccessArchive;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupState;
import coref.store.backup.CatalogFiles;
import coref.store.backup.TargetState;
import coref.store.local.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which targets a service writes to. Each test begins with one that has a catalog. */
class BackupWriterTest {
  @TempDir Path folder;
  private Path target;
  private LocalStorage storage;
  private BackupWriter writer;
  private Set<Long> folders = Set.of(1L, 2L, 3L);
  private final FolderIdentity.Source identities =
      new FolderIdentity.Source() {
        @Override
        public Set<Long> read() {
          return folders;
        }

        @Override
        public boolean existedAt(long time) {
          return true;
        }
      };

  @BeforeEach
  void claim() throws IOException {
    target = folder.resolve("backup");
    storage = LocalStorage.open(folder.resolve("data"), 1);
    forgetAndNameAgain();
    writer = newWriter();
    copyAnEntry();
  }

  @AfterEach
  void close() throws IOException {
    storage.close();
  }

  private BackupWriter newWriter() {
    return new BackupWriter(target.toString(), storage, "service", identities, "issuer");
  }

  private BackupState update(UnaryOperator<BackupState> change) throws IOException {
    return BackupState.update(storage.pointer().requests(), change);
  }

  private void forgetAndNameAgain() throws IOException {
    update(state -> state.with(TargetState.unused(target.toString())));
  }

  private void copyAnEntry() throws IOException {
    storage.access().appendAudit("entry".getBytes(UTF_8));
    writer.followAccess();
    List<AccessArchive.RecordRange> access = Backup.open(target.toString()).catalog().access();
    assertThat(access)
        .containsExactly(new AccessArchive.RecordRange(0, storage.access().auditEnd()));
  }

  private List<Path> tree() throws IOException {
    try (Stream<Path> files = Files.walk(target)) {
      return files.sorted().toList();
    }
  }

  private Path copyOfTarget() throws IOException {
    Path copy = folder.resolve("copy");
    for (Path file : tree()) {
      Files.copy(file, copy.resolve(target.relativize(file)));
    }
    return copy;
  }

  private void swapWith(Path other) throws IOException {
    Path aside = Files.move(target, folder.resolve("aside"));
    Files.move(other, target);
    Files.move(aside, other);
  }

  private void assertRefused(ThrowingCallable write, String reason) throws IOException {
    List<String> before = tree().stream().map(DurableFiles::versionOf).toList();
    assertThatThrownBy(write).hasMessageContaining(reason);
    assertThat(tree().stream().map(DurableFiles::versionOf)).isEqualTo(before);
  }

  @Test
  void aBareMountPointIsRefusedAndTheDiskGoesOnWhenItIsBack() throws IOException {
    Path other = Files.createDirectory(folder.resolve("bare"));
    swapWith(other);
    assertRefused(() -> writer.open(true), "not mounted");
    assertRefused(this::copyAnEntry, "not mounted");

    swapWith(other);
    copyAnEntry();
  }

  @Test
  void twoCopiesOfATargetTakeTurnsOnlyOnRequest() throws IOException {
    Path other = copyOfTarget();
    for (int turn = 0; turn < 3; turn++) {
      copyAnEntry();
      swapWith(other);
      assertRefused(this::copyAnEntry, "swapped");
      var unused = writer.open(true);
    }
  }

  @Test
  void aForgottenTargetIsContinuedAfterARestart() throws IOException {
    forgetAndNameAgain();
    writer = newWriter();

    var unused = writer.open(true);

    copyAnEntry();
  }

  @Test
  void aSecondNameOfTheFolderIsRefusedAndTheFirstGoesOn() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), target);
    List<String> before = fileVersions();

    assertThatThrownBy(() -> name(link).open(true))
        .hasMessageContaining("same folder as the target " + target);

    assertThat(fileVersions()).isEqualTo(before);
    copyAnEntry();
  }

  private List<String> fileVersions() throws IOException {
    return tree().stream().filter(Files::isRegularFile).map(DurableFiles::versionOf).toList();
  }

  private BackupWriter name(Path other) throws IOException {
    update(state -> state.with(TargetState.unused(other.toString())));
    return new BackupWriter(other.toString(), storage, "service", identities, "issuer");
  }

  @Test
  void aNameThatWasUnmountedWhileASecondTookOverIsRefusedWhenItReturns() throws IOException {
    Path second = Files.move(target, folder.resolve("second"));
    var unused = name(second).open(true);
    Files.createSymbolicLink(target, second);

    assertThatThrownBy(() -> writer.open(true))
        .hasMessageContaining("same folder as the target " + second);
  }

  @Test
  void aCopyOfATargetGoesOnBesideItUnderAnOwnerOfItsOwn() throws IOException {
    BackupWriter second = name(copyOfTarget());

    assertThat(second.open(true).owner()).isNotEqualTo(writer.open(false).owner());

    copyAnEntry();
    second.followAccess();
  }

  @Test
  void aCloneOfTheDiskIsRefusedOnceTheOriginalHasStartedAgain() throws IOException {
    BackupState cloned = update(state -> state);
    newWriter().followAccess();
    update(state -> cloned);

    assertRefused(() -> newWriter().open(true), "old copy");
  }

  @Test
  void aRenamedFolderIsNoSecondName() throws IOException {
    target = Files.move(target, folder.resolve("renamed"));
    forgetAndNameAgain();
    writer = newWriter();

    var unused = writer.open(true);

    copyAnEntry();
  }

  @Test
  void aServiceThatDoesNotKnowTheCatalogStaysRefusedEvenIfItForgetsTheTarget() throws IOException {
    BackupState older = update(state -> state);
    copyAnEntry();
    update(state -> older);
    writer = newWriter();

    assertRefused(this::copyAnEntry, "old copy");
    forgetAndNameAgain();
    assertRefused(() -> writer.open(true), "old copy");
  }

  @Test
  void foldersMayBeReplacedOneByOneButACopyOfAllIsRefusedUntilItForgetsTheTarget()
      throws IOException {
    for (long first = 2; first < 40; first++) {
      folders = Set.of(first, first + 1, first + 2);
      copyAnEntry();
    }
    folders = Set.of(101L, 102L, 103L);
    assertRefused(this::copyAnEntry, "copied or moved");
    assertRefused(() -> writer.open(true), "copied or moved");

    forgetAndNameAgain();
    var unused = writer.open(true);
    copyAnEntry();
  }

  @Test
  void aCommitThatFailsAfterItsFirstFileIsRecognizedAfterARestart() throws IOException {
    Backup backup = writer.open(true);
    BackupCatalog before = backup.catalog();
    Path obstacle = target.resolve(Backup.CATALOG);
    Files.delete(obstacle);
    Files.createDirectory(obstacle);
    CatalogWriter failing =
        new CatalogWriter(target.toString(), storage.pointer().requests(), identities);
    assertThatThrownBy(() -> failing.commit(backup, before)).isInstanceOf(IOException.class);
    Files.delete(obstacle);
    assertThat(backup.catalog().parent()).isEqualTo(before.id());

    writer = newWriter();
    copyAnEntry();
  }

  @Test
  void aWriterThatWasPausedBeforeItsCommitUndoesNoLaterOne() throws IOException {
    Backup backup = writer.open(true);
    BackupCatalog late = backup.catalog().committedBy(7);
    for (int commits = 0; commits < 3; commits++) {
      copyAnEntry();
      BackupCatalog current = backup.catalog();

      assertThatThrownBy(() -> new CatalogFiles(backup).write(late))
          .hasMessageContaining("Another process");

      assertThat(backup.catalog()).isEqualTo(current);
    }
  }

  @Test
  void theMarkerOrOneCopyOfTheCatalogMayBeLostAndIsWrittenAgain() throws IOException {
    Backup backup = writer.open(true);
    for (String pattern : List.of(Backup.MARKER, Backup.CATALOG, CatalogFiles.NAMES)) {
      BackupCatalog whole = backup.catalog();
      backup.target().delete(backup.names("").stream().filter(it -> it.matches(pattern)).toList());

      assertThat(Backup.open(target.toString()).catalog()).isEqualTo(whole);
      assertThat(writer.open(false).names("")).filteredOn(it -> it.matches(pattern)).hasSize(1);
    }
  }
}
