package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.protocol.value.Asset;

/** What a client and an operator see of a ledger that has grown large. */
class NearLimitsTest extends WithClient {
  @Test
  void aPageOfBalancesHasABoundedNumberOfAssetsAndThePagesHaveThemAll() {
    client.open("b").join();
    int assets = AssetBand.MOST_ASSETS + 100;
    List<SupplyRequest> issues =
        IntStream.range(0, assets)
            .mapToObj(n -> SupplyRequest.of("i" + n, n % 2 == 0 ? "a" : "b", isin(n), 1))
            .toList();
    for (int first = 0; first < assets; first += Wire.MAX_BATCH_ITEMS) {
      client
          .issue(issues.subList(first, Math.min(assets, first + Wire.MAX_BATCH_ITEMS)))
          .join()
          .forEach(ItemResult::orThrow);
    }

    List<BalancePage> pages = new ArrayList<>();
    BalanceRequest request = BalanceRequest.TOTALS.withLevels(1).withLimit(1);
    do {
      pages.add(
          client
              .balances(pages.isEmpty() ? request : request.withCursor(pages.getLast().next()))
              .join());
      assertThat(pages.getLast().totals().size()).isLessThanOrEqualTo(AssetBand.MOST_ASSETS);
    } while (pages.getLast().next() != null);

    assertThat(pages.stream().flatMap(page -> page.totals().stream()).distinct()).hasSize(assets);
    assertThat(
            pages.stream()
                .flatMap(page -> page.accounts().stream())
                .flatMap(row -> row.holdings().stream())
                .distinct())
        .hasSize(assets);
  }

  @Test
  void refusedRequestsAndItemsAreCountedByCode() throws Exception {
    MoveRequest uncovered = MoveRequest.of("m", "a", "nowhere", SHARES, 1);
    String json = Json.MAPPER.writeValueAsString(uncovered);
    rig.send(ApiRig.OPERATOR, "POST", "moves", json);
    rig.send(ApiRig.OPERATOR, "POST", "moves/batch", "{\"items\": [" + json + "]}");

    assertThat(rig.send(ApiRig.OPERATOR, "GET", "metrics", "").body())
        .contains("tidewater_refused_requests_total{code=\"unknown_account\",ledger=\"csd\"} 2\n");
  }

  private static Asset isin(int number) {
    for (int digit = 0; ; digit++) {
      try {
        return AssetCodes.isin("XS%09d%d".formatted(number, digit));
      } catch (IllegalArgumentException _) {
        // One of the ten is its check digit.
      }
    }
  }
}
