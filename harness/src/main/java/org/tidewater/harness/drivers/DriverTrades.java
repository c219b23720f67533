package org.tidewater.harness.drivers;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * The trades in which one driver has a party. On the line, a trade goes by its number, which is its
 * index in the lead's list.
 */
final class DriverTrades {
  final List<Trade> trades;
  private final int[] numbers;

  private DriverTrades(List<Trade> trades, int[] numbers) {
    this.trades = trades;
    this.numbers = numbers;
  }

  private static int[] numbersOf(Trades all, Assignment assignment) {
    return IntStream.range(0, all.size()).filter(at -> assignment.hasPartyIn(all, at)).toArray();
  }

  int number(int index) {
    return numbers[index];
  }

  int index(int number) throws IOException {
    int index = Arrays.binarySearch(numbers, number);
    if (index < 0) {
      throw new IOException("this driver has no party in trade number " + number);
    }
    return index;
  }

  /** Spells out each account and asset once, and from then on names it by its place in order. */
  static void write(Trades all, Assignment assignment, DataOutputStream out) throws IOException {
    int[] numbers = numbersOf(all, assignment);
    Map<LedgerAccount, Integer> accounts = new HashMap<>();
    Map<Asset, Integer> assets = new HashMap<>();
    out.writeInt(numbers.length);
    for (int number : numbers) {
      Trade trade = all.get(number);
      out.writeInt(number);
      out.writeUTF(trade.id());
      out.writeLong(trade.sellerAtMillis());
      out.writeLong(trade.buyerAtMillis());
      write(out, accounts, trade.seller());
      write(out, accounts, trade.buyer());
      write(out, assets, trade.isin());
      out.writeLong(trade.quantity());
      write(out, assets, trade.currency());
      out.writeLong(trade.amount());
      out.writeLong(trade.deadlineMillis());
    }
  }

  static DriverTrades read(DataInputStream in, Assignment assignment) throws IOException {
    List<LedgerAccount> accounts = new ArrayList<>();
    List<Asset> assets = new ArrayList<>();
    int[] numbers = new int[in.readInt()];
    Trades trades = new Trades(new Catalogue());
    for (int index = 0; index < numbers.length; index++) {
      numbers[index] = in.readInt();
      trades.add(
          new Trade(
              in.readUTF(),
              in.readLong(),
              in.readLong(),
              readAccount(in, accounts, assignment),
              readAccount(in, accounts, assignment),
              readAsset(in, assets),
              in.readLong(),
              readAsset(in, assets),
              in.readLong(),
              in.readLong()));
    }
    return new DriverTrades(trades, numbers);
  }

  private static void write(
      DataOutputStream out, Map<LedgerAccount, Integer> known, LedgerAccount account)
      throws IOException {
    if (writePlace(out, known, account)) {
      out.writeUTF(account.ledger().value());
      out.writeUTF(account.path());
    }
  }

  private static void write(DataOutputStream out, Map<Asset, Integer> known, Asset asset)
      throws IOException {
    if (writePlace(out, known, asset)) {
      out.writeUTF(asset.code());
    }
  }

  /** Returns whether the value is new. */
  private static <T> boolean writePlace(DataOutputStream out, Map<T, Integer> known, T value)
      throws IOException {
    int next = known.size();
    int place = known.computeIfAbsent(value, _ -> next);
    out.writeInt(place);
    return place == next;
  }

  private static LedgerAccount readAccount(
      DataInputStream in, List<LedgerAccount> known, Assignment assignment) throws IOException {
    int place = in.readInt();
    if (place == known.size()) {
      LedgerName ledger = assignment.topology().member(new LedgerName(in.readUTF())).name();
      known.add(new LedgerAccount(ledger, in.readUTF()));
    }
    return known.get(place);
  }

  private static Asset readAsset(DataInputStream in, List<Asset> known) throws IOException {
    int place = in.readInt();
    if (place == known.size()) {
      known.add(Asset.of(in.readUTF()));
    }
    return known.get(place);
  }
}
