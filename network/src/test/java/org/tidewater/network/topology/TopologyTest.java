package org.tidewater.network.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

class TopologyTest {
  private static final String NETWORK =
      """
      name,kind,securities_parent,cash_parent
      csd,depository,,
      reserve,central-bank,,
      keeper,custodian,csd,
      lender,bank,,reserve
      house,institution,keeper,lender
      rival,institution,keeper,reserve
      fund,institution,house,house
      sister,institution,house,house
      sleeve,institution,fund,fund
      pod,institution,sleeve,sleeve
      """;

  @TempDir Path folder;

  @Test
  void knowsRoutesChildrenAndDepths() throws IOException {
    Topology topology = read(NETWORK);
    assertThat(topology.route(name("fund"), Tree.CASH))
        .containsExactly(name("fund"), name("house"), name("lender"), name("reserve"));
    assertThat(topology.children(name("keeper"), Tree.SECURITIES))
        .containsExactly(name("house"), name("rival"));
    assertThat(topology.depth(name("pod"), Tree.SECURITIES)).isEqualTo(6);
    assertThat(topology.depth(name("lender"), Tree.SECURITIES)).isZero();
  }

  @Test
  void aTradeIsInternalOnlyUnderOneInstitution() throws IOException {
    Topology topology = read(NETWORK);
    assertThat(topology.scope(name("house"), name("house"))).isEqualTo(Scope.internal(0));
    assertThat(topology.scope(name("sleeve"), name("sister"))).isEqualTo(Scope.internal(2));
    assertThat(topology.scope(name("sister"), name("sleeve"))).isEqualTo(Scope.internal(1));
    assertThat(topology.scope(name("fund"), name("rival"))).isEqualTo(Scope.NETWORK);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x,depository,,                 | row 12, kind: a network has exactly one depository
          x,broker,,                     | row 12, kind: 'broker': expected depository
          Fund,institution,house,house   | row 12, name: Fund is listed twice
          x,custodian,nobody,            | row 12, securities_parent: x is under nobody
          x,custodian,x,                 | x is its own ancestor
          x,custodian,house,             | x cannot be under the institution house
          x,bank,csd,reserve             | securities_parent: x is a bank, so this must be empty
          x,institution,keeper,          | row 12, cash_parent: x needs a parent
          x,institution,keeper,keeper    | cash_parent: x cannot be under the custodian keeper
          x,institution,house,lender     | x is a fund of house, which must be both its parents
          x,institution,pod,pod          | x is 7 ledgers deep
          """)
  void refusesWhatIsNotANetwork(String row, String message) {
    assertThatThrownBy(() -> read(NETWORK + row)).hasMessageContaining(message);
  }

  private Topology read(String text) throws IOException {
    return TopologyFile.read(Files.writeString(folder.resolve(TopologyFile.NAME), text));
  }

  private static LedgerName name(String name) {
    return new LedgerName(name);
  }
}
