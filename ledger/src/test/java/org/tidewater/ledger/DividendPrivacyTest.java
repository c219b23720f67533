package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.wire.ByteWriter;

/** What a dividend shows outside alpha depends on its omnibus alone. */
class DividendPrivacyTest {
  private static final long SHARES = 2_345_678;
  private static final Set<String> INSIDE = Set.of("alpha", "fund1", "fund2", "sub");

  private static final class Story extends ActionFixture {
    Story() {
      fundAndBackUp();
      openAccounts();
      fundAgent(100_000_000);
      net.fund("alpha", SHARE, SHARES - 100);
    }

    void spread(int accounts, long shares) {
      for (int number = 0; number < accounts; number++) {
        AccountPath account = new AccountPath("fund/a" + number);
        net.apply("alpha", new Command.Open(account));
        move("alpha", MAIN, account, SHARE, shares);
      }
    }

    /** Each message that leaves the institution or passes between others, with its time. */
    List<String> outside() {
      List<String> seen = new ArrayList<>();
      net.tamper =
          hop -> {
            if (!INSIDE.containsAll(List.of(hop.from(), hop.to()))) {
              ByteWriter bytes = new ByteWriter();
              MessageCodec.write(hop.message(), bytes);
              seen.add(net.nowMillis + " " + hop + " " + HexFormat.of().formatHex(bytes.toArray()));
            }
            return hop.message();
          };
      announce();
      ActionId second = ActionId.of("DIV-2");
      long firstRecordMillis = recordMillis;
      net.pass(5_000);
      announce(terms(second));
      recordMillis = firstRecordMillis;
      pay();
      net.apply("M", new CorporateAction.Pay(second, view("M").proceeds()));
      net.pass(30_000);
      assertThat(view("alpha").status()).isEqualTo(ActionView.Status.PAID);
      return seen;
    }

    List<Long> presented() {
      return net.hops.stream()
          .filter(hop -> hop.to().equals("payer") && hop.message() instanceof Message.Present)
          .map(hop -> ((Message.Present) hop.message()).leg().amount().units())
          .toList();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 750_000})
  void everySplitSendsTheSameBytesAtTheSameTimes(long floatCents) {
    List<Consumer<Story>> splits =
        List.of(
            _ -> {},
            story -> story.spread(4_500, 7),
            story -> {
              story.spread(3, 1);
              story.giveFund("alpha", "fund1", 1_000_001);
              story.giveFund("alpha", "fund2", 3);
              story.giveFund("fund1", "sub", 77);
            });
    List<List<String>> views = new ArrayList<>();
    for (Consumer<Story> split : splits) {
      Story story = withFloat(floatCents);
      split.accept(story);
      views.add(story.outside());
    }
    assertThat(views.getFirst()).anyMatch(line -> line.contains("Present"));
    assertThat(views.get(1)).isEqualTo(views.getFirst());
    assertThat(views.get(2)).isEqualTo(views.getFirst());
  }

  /** The income account opens with the first action that a ledger hears of. */
  private static Story withFloat(long cents) {
    Story story = new Story();
    ActionId earlier = ActionId.of("DIV-0");
    story.announce(story.terms(earlier));
    story.net.apply("M", new CorporateAction.Withdraw(earlier));
    if (cents > 0) {
      story.net.fund("alpha", EURO, cents);
      story.move("alpha", MAIN, ActionFixture.INCOME, EURO, cents);
    }
    story.net.run();
    return story;
  }

  @Test
  void onlyCommonAmountsAreSoldAndNotInOrderOfSize() {
    Story story = withFloat(0);
    story.outside();

    assertThat(story.presented()).allMatch(units -> units.toString().matches("[125]0*"));
    assertThat(story.presented().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(2 * 8_679_008L);
    List<Long> first = story.presented().subList(0, 6);
    List<Long> sorted = first.stream().sorted().toList();
    assertThat(first).isNotEqualTo(sorted).isNotEqualTo(sorted.reversed());
  }
}
