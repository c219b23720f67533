package org.tidewater.files;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.json.InstructionRequest.Share;

/** For formats that give a block one row or message for each securities account. */
public final class Shares {
  private Shares() {}

  /** One account's cash over the rows, by their quantities. The rows add up to it again. */
  public static List<Share> spread(Share cash, List<Share> securities) {
    BigDecimal amount = new BigDecimal(cash.amount());
    BigDecimal quantity =
        securities.stream()
            .map(share -> new BigDecimal(share.amount()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    List<Share> rows = new ArrayList<>();
    BigDecimal left = amount;
    for (Share share : securities.subList(1, securities.size())) {
      BigDecimal part =
          amount
              .multiply(new BigDecimal(share.amount()))
              .divide(quantity, amount.scale(), RoundingMode.DOWN);
      rows.add(new Share(cash.account(), part.toPlainString()));
      left = left.subtract(part);
    }
    rows.addFirst(new Share(cash.account(), left.toPlainString()));
    return rows;
  }
}
