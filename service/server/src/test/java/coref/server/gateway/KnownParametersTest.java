package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.Route;
import coref.server.gateway.http.TokenRole;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownParametersTest {
  @TempDir Path folder;
  private GatewayFixture fixture;

  @BeforeEach
  void start() throws Exception {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void everyRouteButTheStartPageRefusesAParameterThatItDoesNotKnow() throws Exception {
    String token = GatewayFixture.TOKENS.of(TokenRole.ADMIN);
    for (Route route : fixture.gateway.routes()) {
      String path = route.path().replaceAll("\\{.*}", "0") + "?dry_run=true";
      var reply =
          GatewayFixture.send(
              fixture.request(path, token).method(route.method(), BodyPublishers.noBody()));
      if (route.path().equals("/")) {
        assertThat(reply.status()).isEqualTo(200);
      } else {
        assertThat(reply.status()).as(path).isEqualTo(400);
        assertThat(reply.json().path("detail").asText()).contains("no parameter \"dry_run\"");
      }
    }
  }

  @Test
  void theRefusalSuggestsWhatWasMeant() throws Exception {
    for (String slip : List.of("city", "City", "attrs.city", "attr_city", "attr%5Bcity%5D")) {
      assertThat(refusalOf(slip)).contains("Did you mean \"attr.city\"?");
    }
    assertThat(refusalOf("dob")).contains("Did you mean \"attr.birth_date\"?");
    assertThat(refusalOf("limt")).contains("Did you mean \"limit\"?");
    assertThat(refusalOf("TYPE")).contains("Did you mean \"type\"?");
    assertThat(refusalOf("q")).doesNotContain("Did you mean").contains("name, type", "attr.KEY");
  }

  private String refusalOf(String parameter) throws Exception {
    return fixture.get("/v1/search?name=Ann&" + parameter + "=1").json().path("detail").asText();
  }

  @Test
  void aCaseNumberAnyAttributeAndAStraySeparatorAreTaken() throws Exception {
    assertThat(fixture.get("/v1/search?&name=Ann&&attr.ship=x&reference=2027/17&").status())
        .isEqualTo(200);
  }
}
