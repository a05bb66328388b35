package coref.batch.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class KeyCellsTest {
  @Test
  void aFilingNeedsAllOfItsPartsOrNone() {
    assertThat(KeyCells.doc(List.of("2019", "7"))).isEqualTo("2019 7");
    assertThat(KeyCells.doc(List.of("NULL", ""))).isEmpty();
    for (String missing : List.of("", "NULL", "NA", "\\N")) {
      assertThatThrownBy(() -> KeyCells.doc(List.of("2019", missing)))
          .hasMessageContaining("lacks one of its parts");
    }
  }

  @Test
  void anIdNeedsOneOfItsParts() {
    assertThat(KeyCells.id(List.of("NA", "7"))).isEqualTo("NA 7");
    assertThatThrownBy(() -> KeyCells.id(List.of("NULL", "NULL")))
        .hasMessageContaining("stands for none");
  }

  @Test
  void aRoundedPartIsRefused() {
    List<String> cells = List.of("1.19313E+17", "2019");

    assertThatThrownBy(() -> KeyCells.id(cells)).hasMessageContaining("lost digits");
    assertThatThrownBy(() -> KeyCells.doc(cells)).hasMessageContaining("lost digits");
  }
}
