package coref.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.Model;
import java.util.Arrays;
import java.util.List;

/** The model in an export, which may be a stranger's. Each input is given a valid checksum. */
final class ModelFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> seeds() {
    byte[] saved = FuzzSeeds.MODEL.toBytes();
    return List.of(Arrays.copyOf(saved, saved.length - Long.BYTES));
  }

  @Override
  public void read(byte[] input) {
    try {
      Model.fromBytes(
          new ByteWriter().raw(input, 0, input.length).fixed64(Hashes.of(input)).toBytes());
    } catch (BadInputException refused) {
      assertThat(refused).hasMessageContaining("model");
    }
  }
}
