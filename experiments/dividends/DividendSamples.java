package org.tidewater.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.protocol.wire.ByteWriter;

/** Writes alpha's books for DividendProofTest. Compile it with the tests' fixtures of 0.6.0. */
final class DividendSamples extends ActionFixture {
  public static void main(String[] folder) throws IOException {
    for (String name : new String[] {"dividend-watched", "dividend-unproved"}) {
      DividendSamples one = new DividendSamples();
      one.fundAndBackUp();
      one.openAccounts();
      one.announce();
      one.passRecordTime();
      one.move("alpha", TestNetwork.MAIN, OTHER, TestNetwork.SHARE, 10);
      if (name.equals("dividend-unproved")) {
        one.trade("beta", 10, 100);
      }
      ByteWriter out = new ByteWriter();
      out.writeList(one.net.ledgers.get("alpha").snapshot(), (chunk, _) -> out.writeBytes(chunk));
      Files.write(Path.of(folder[0], name), out.toArray());
    }
  }
}
