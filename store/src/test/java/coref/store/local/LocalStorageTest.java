package coref.store.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.Storage;
import coref.store.StorageContract;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalStorageTest extends StorageContract {
  @TempDir Path folder;

  @Override
  protected Storage open() throws IOException {
    return LocalStorage.open(folder, 3);
  }

  @Test
  void aFolderInUseIsRefused() {
    assertThatThrownBy(this::open).isInstanceOf(IOException.class).hasMessageContaining("in use");
  }

  @Test
  void aFolderKeepsItsNumberOfShards(@TempDir Path other) throws IOException {
    LocalStorage.open(other, 3).close();
    try (Storage storage = LocalStorage.open(other, 8)) {
      assertThat(storage.pointer().latest().sharding().shards()).isEqualTo(3);
    }
  }
}
