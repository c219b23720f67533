package org.tidewater.cli.membership;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidewater certificate}. None of its subcommands needs a restart. */
@Command(
    name = "certificate",
    description =
        "Lists, renews and revokes an operator's certificates, and changes its authority.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CertificateCommand.ListAll.class,
      CertificateCommand.Renew.class,
      CertificateCommand.Revoke.class,
      CertificateCommand.NewAuthority.class,
      CertificateCommand.RetireAuthority.class,
      CertificateCommand.Publish.class,
      CertificateCommand.ForBrowsers.class
    })
public final class CertificateCommand {
  private CertificateCommand() {}

  @Command(name = "list", description = "Shows each process's certificates, and which it presents.")
  static final class ListAll extends OperatorCommand {
    @Override
    boolean run(Keyring keyring) throws IOException {
      Edition edition = keyring.edition();
      say("edition %d; authorities: %d".formatted(edition.number(), edition.authorities().size()));
      for (ProcessPlan process : processes()) {
        List<X509Certificate> all = new ArrayList<>(keyring.superseded(process));
        X509Certificate current = keyring.current(process);
        all.add(current);
        boolean shunned = edition.revoked().contains(Certificates.serial(current));
        Optional<String> presented = shunned ? Optional.empty() : presented(process);
        for (X509Certificate certificate : all) {
          String serial = Certificates.serial(certificate);
          String state = certificate.equals(current) ? "current" : "superseded";
          if (edition.revoked().contains(serial)) {
            state = "revoked";
          } else if (!counts(certificate, edition)) {
            state = "lapsed";
          }
          String use = presented.filter(serial::equals).isPresent() ? ", in use" : "";
          Instant until = certificate.getNotAfter().toInstant();
          say("%s %32s until %s %s%s".formatted(process.name(), serial, until, state, use));
        }
      }
      return true;
    }

    private static boolean counts(X509Certificate certificate, Edition edition) {
      return edition.authorities().stream()
          .anyMatch(
              authority -> Certificates.isIssuedBy(Certificates.decode(authority), certificate));
    }
  }

  @Command(
      name = "renew",
      description = "Writes a new key and certificate into each process's folder.")
  static final class Renew extends OperatorCommand {
    private static final int MAX_DAYS = 3_650;

    @Option(names = "--replica", paramLabel = "N", description = "Only this one, counted from 0.")
    private @Nullable Integer replica;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Its life (default: ${DEFAULT-VALUE}).")
    private long days = Authority.PROCESS_LIFE.toDays();

    @Override
    boolean run(Keyring keyring) throws IOException {
      if (days < 1 || days > MAX_DAYS) {
        throw misuse("--days is from 1 to " + MAX_DAYS);
      }
      List<ProcessPlan> chosen = replica == null ? processes() : List.of(process(replica));
      consult(keyring, List.of());
      for (ProcessPlan process : chosen) {
        if (keyring.isReplaced(process)) {
          throw new IOException(
              "a new certificate would let %s back in, whose 'tidewater replace' was cut short; run that again"
                  .formatted(process.name()));
        }
      }
      for (ProcessPlan process : chosen) {
        String old = Certificates.serial(keyring.current(process));
        String serial = Certificates.serial(keyring.issue(process, Duration.ofDays(days)));
        say(process.name() + ": " + serial + " supersedes " + old);
      }
      say(
          "Copy each one's key, certificate and "
              + Cards.GIVEN
              + " to its host. It takes them up by itself.");
      return true;
    }
  }

  @Command(name = "revoke", description = "Shuts certificates out, here and at every neighbour.")
  static final class Revoke extends OperatorCommand {
    private static final Pattern SERIAL = Pattern.compile("[0-9a-fA-F:]{1,60}");

    @Parameters(
        arity = "0..*",
        paramLabel = "SERIAL",
        description = "In hexadecimal, as 'certificate list' or openssl shows it.")
    private List<String> given = List.of();

    @Option(names = "--superseded", description = "All that a renewal has superseded.")
    private boolean superseded;

    @Option(
        names = "--unlisted",
        description = "Allows a serial that this folder has no record of.")
    private boolean unlisted;

    @Override
    boolean run(Keyring keyring) throws IOException {
      Set<String> known = new HashSet<>();
      Set<String> serials = new TreeSet<>();
      for (ProcessPlan process : processes()) {
        known.add(Certificates.serial(keyring.current(process)));
        List<String> earlier =
            keyring.superseded(process).stream().map(Certificates::serial).toList();
        known.addAll(earlier);
        if (superseded) {
          checkNotInUse(process, earlier);
          serials.addAll(earlier);
        }
      }
      for (String text : given) {
        String serial = parse(text);
        if (!known.contains(serial) && !unlisted) {
          throw misuse("'certificate list' has no " + text + "; if it is right, add --unlisted");
        }
        serials.add(serial);
      }
      if (serials.isEmpty()) {
        throw misuse(superseded ? "nothing has been superseded" : "give a serial, or --superseded");
      }
      consult(keyring, bearersOf(serials, keyring));
      keyring.revoke(serials);
      serials.forEach(serial -> say("revoked " + serial));
      if (!given.isEmpty()) {
        say(
            "Only Tidewater's own clients hear of this. If the key was stolen, also change the authority and their tokens; see docs/operate/certificates.md.");
      }
      return publish(keyring, null);
    }

    private List<ProcessPlan> bearersOf(Set<String> serials, Keyring keyring) throws IOException {
      List<ProcessPlan> bearers = new ArrayList<>();
      for (ProcessPlan process : processes()) {
        if (serials.contains(Certificates.serial(keyring.current(process)))) {
          bearers.add(process);
        }
      }
      return bearers;
    }

    private void checkNotInUse(ProcessPlan process, List<String> earlier) throws IOException {
      if (presented(process).filter(earlier::contains).isPresent()) {
        throw misuse(
            process.name()
                + " still presents a superseded certificate; copy the new one to it first");
      }
    }

    private String parse(String text) {
      String digits = text.replace(":", "");
      if (digits.isEmpty() || !SERIAL.matcher(text).matches()) {
        throw misuse("a serial is hexadecimal digits, not '" + text + "'");
      }
      return new BigInteger(digits, 16).toString(16);
    }
  }

  @Command(
      name = "new-authority",
      description = "Draws a new authority, which counts beside the old.")
  static final class NewAuthority extends OperatorCommand {
    @Option(
        names = "--end-oldest-file",
        description =
            "Even if clients that still have the authority of ten changes ago are shut out.")
    private boolean endOldest;

    @Override
    boolean run(Keyring keyring) throws IOException {
      consult(keyring, List.of());
      Optional<Instant> atRisk = keyring.oldestFileAtRisk();
      if (atRisk.isPresent() && !endOldest) {
        throw misuse(
            "a handshake has no room for another endorsement, so this would end the clients' CA file that is good until %s. Once they have a later one, add --end-oldest-file"
                .formatted(atRisk.get()));
      }
      keyring.changeAuthority();
      say(
          "authority SHA-256 "
              + Certificates.fingerprint(Certificates.encode(keyring.authority())));
      say("Next: 'certificate renew', and then 'certificate retire-authority'.");
      return publish(keyring, null);
    }
  }

  @Command(
      name = "retire-authority",
      description = "Ends the trust in every authority but the newest.")
  static final class RetireAuthority extends OperatorCommand {
    @Option(names = "--now", description = "Even if that shuts out a process until it is renewed.")
    private boolean now;

    @Override
    boolean run(Keyring keyring) throws IOException {
      if (keyring.edition().authorities().size() == 1) {
        throw misuse("there is only one authority; 'certificate new-authority' comes first");
      }
      if (keyring.lacksNewestKey()) {
        throw misuse("'certificate new-authority' was cut short; run it again first");
      }
      consult(keyring, List.of());
      for (ProcessPlan process : now ? List.<ProcessPlan>of() : processes()) {
        X509Certificate current = keyring.current(process);
        if (!Certificates.isIssuedBy(keyring.authority(), current)
            || !presented(process).equals(Optional.of(Certificates.serial(current)))) {
          throw misuse(
              process.name()
                  + " is not seen to present a certificate of the new authority;"
                  + " renew it and copy the files, or add --now to shut it out");
        }
      }
      keyring.retireOldAuthorities(processes());
      return publish(keyring, null);
    }
  }

  @Command(
      name = "for-browsers",
      description = "Writes a CA file that a browser trusts only for the ledger's own machines.")
  static final class ForBrowsers extends OperatorCommand {
    @Override
    boolean run(Keyring keyring) throws IOException {
      Path file = folder().clients().resolve(processes().getFirst().operator() + ".browser.crt");
      WholeFile.save(file, Identity.pem(List.of(keyring.authorityFor(processes()))));
      say("wrote " + file);
      return true;
    }
  }

  @Command(name = "publish", description = "Gives the card again to each process that answers.")
  static final class Publish extends OperatorCommand {
    @Override
    boolean run(Keyring keyring) throws IOException {
      consult(keyring, List.of());
      return publish(keyring, null);
    }
  }
}
