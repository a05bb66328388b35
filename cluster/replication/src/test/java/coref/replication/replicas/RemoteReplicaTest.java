package coref.replication.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RemoteReplicaTest {
  @Test
  void noCallHasADiskReadMoreThanItsLimitUnlessThatIsOneFile() {
    Random random = new Random(1);
    List<BlobFile> files =
        random
            .ints(500, 1, 29)
            .mapToObj(bits -> new BlobFile(random.nextLong(), 1L << bits, 0))
            .toList();

    List<List<BlobFile>> calls = RemoteReplica.inCalls(files);

    assertThat(calls.stream().flatMap(List::stream)).containsExactlyElementsOf(files);
    assertThat(calls)
        .hasSizeLessThan(files.size() / 4)
        .allMatch(
            call ->
                call.size() == 1
                    || call.stream().mapToLong(BlobFile::bytes).sum()
                        <= RemoteReplica.INSPECTED_BYTES_PER_CALL);
  }
}
