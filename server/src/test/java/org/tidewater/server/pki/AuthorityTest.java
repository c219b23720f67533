package org.tidewater.server.pki;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorityTest {
  private final Authority authority = new Authority("alder");

  @ParameterizedTest
  @CsvSource({
    "a.example, a.example, true",
    "a.example, bank.example, false",
    "a.example, 192.0.2.1, false",
    "192.0.2.1, 192.0.2.1, true",
    "192.0.2.1, 192.0.2.2, false",
    "192.0.2.1, 2001:db8::1, false",
    "192.0.2.1, bank.example, false",
    "2001:db8::1, 2001:db8::1, true"
  })
  void theFileForBrowsersCountsOnlyForTheLedgersMachines(
      String machine, String site, boolean counts) throws GeneralSecurityException {
    X509Certificate limited = authority.limitedTo(List.of(machine));

    assertThat(isValid(authority.issue(List.of(site)).certificate(), limited)).isEqualTo(counts);
  }

  /** Unlike a browser, the JDK applies no anchor's limits, so the file stands one step below. */
  private boolean isValid(X509Certificate site, X509Certificate file)
      throws GeneralSecurityException {
    var trust =
        new PKIXParameters(Set.of(new TrustAnchor(authority.identity().certificate(), null)));
    trust.setRevocationEnabled(false);
    try {
      CertPathValidator.getInstance("PKIX")
          .validate(
              CertificateFactory.getInstance("X.509").generateCertPath(List.of(site, file)), trust);
      return true;
    } catch (CertPathValidatorException _) {
      return false;
    }
  }
}
