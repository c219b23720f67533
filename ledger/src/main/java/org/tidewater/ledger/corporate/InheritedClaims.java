package org.tidewater.ledger.corporate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** An action's market claims as 0.6.0 kept them in a snapshot: one row for each account. */
final class InheritedClaims {
  private record Trade(ClientId client, Reference reference, boolean owes) {}

  private InheritedClaims() {}

  static List<MarketClaim> read(ActionId action, ByteReader in) {
    Map<Trade, List<MarketClaim.Share>> trades = new LinkedHashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      ClientId client = ClientId.read(in);
      Reference reference = Reference.read(in);
      var share = new MarketClaim.Share(AccountPath.read(in), in.readLong(), in.readLong());
      trades
          .computeIfAbsent(new Trade(client, reference, in.readBoolean()), _ -> new ArrayList<>())
          .add(share);
    }
    List<MarketClaim> claims = new ArrayList<>();
    trades.forEach((trade, shares) ->
        claims.add(
            new MarketClaim(
                action, trade.client(), trade.reference(), trade.owes(), false, shares)));
    return claims;
  }

  static void write(List<MarketClaim> claims, ByteWriter out) {
    out.writeInt(claims.stream().mapToInt(claim -> claim.shares().size()).sum());
    for (MarketClaim claim : claims) {
      for (MarketClaim.Share share : claim.shares()) {
        claim.client().write(out);
        claim.reference().write(out);
        share.account().write(out);
        out.writeLong(share.quantity()).writeLong(share.amount()).writeBoolean(claim.owes());
      }
    }
  }
}
