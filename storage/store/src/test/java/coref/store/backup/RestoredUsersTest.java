package coref.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RestoredUsersTest {
  @Test
  void aTimeBeforeTheUpgradeLeavesAReaderTheRightToExport() throws IOException {
    assertThat(rightsBefore("\"before\":[\"read\"]")).isEqualTo("[\"read\",\"export\"]");
    assertThat(rightsBefore("\"before\":[\"admin\"]")).isEqualTo("[\"admin\"]");
  }

  @Test
  void aLaterGrantOfTheRightToExportIsTakenBack() throws IOException {
    assertThat(rightsBefore("\"before\":[\"read\"],\"could_export\":false"))
        .isEqualTo("[\"read\"]");
  }

  private static String rightsBefore(String detailsOfLaterGrant) throws IOException {
    byte[] table = "{\"users\":{\"ana\":[\"read\",\"export\",\"admin\"]}}".getBytes(UTF_8);
    RestoredUsers users = new RestoredUsers(new AccessArchive.AccessHead("", 0, table), 0);
    users.note(
        Backup.JSON.readTree(
            """
            {"action":"set_rights","time":"2027-01-01T00:00:00Z","details":{"user":"ana",%s}}
            """
                .formatted(detailsOfLaterGrant)));
    return Backup.JSON.readTree(users.toBytes()).at("/users/ana").toString();
  }
}
