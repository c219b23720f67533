package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.audit.Heading;
import org.tidewater.ledger.audit.ParentStatement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.corporate.ActionReader;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Audits what every replica has on its disk after all its crashes and copies, and reconciles it
 * with its parents' statements.
 */
final class JournalJudge {
  private final Cluster cluster;
  private final Trust trust;

  JournalJudge(Cluster cluster, Trust trust) {
    this.cluster = cluster;
    this.trust = trust;
  }

  void judge() {
    for (LedgerName ledger : cluster.topology().names()) {
      if (trust.protects(ledger)) {
        cluster.replicas(ledger).forEach(replica -> judge(replica.inspect()));
      }
    }
  }

  private void judge(LedgerReader books) {
    LedgerName name = books.config().name();
    Auditor auditor = new Auditor(books.export(), List.of());
    auditor.heading().parents().stream()
        .map(Heading.Parent::name)
        .distinct()
        .filter(parent -> !owesVouchers(cluster.books(parent), name))
        .forEach(parent -> auditor.reconcile(statement(cluster.books(parent), name)));
    if (!auditor.findings().failed().isEmpty()) {
      throw Promise.CONSERVATION.broken(name + " fails its audit: " + auditor.findings());
    }
  }

  /** A rebuilt parent gives no statement of an omnibus until it has credited those again. */
  private static boolean owesVouchers(LedgerReader parent, LedgerName child) {
    ActionReader actions = parent.corporateActions();
    return actions.list(null, Integer.MAX_VALUE).stream()
        .map(action -> actions.voucherOf(action.terms().id()))
        .map(voucher -> new BalanceQuery(AccountPath.omnibusOf(child), null, voucher, 0, null, 1))
        .anyMatch(query -> parent.whyUnreadable(query) == Refusal.PROCEEDS_TO_COME);
  }

  private static ParentStatement statement(LedgerReader parent, LedgerName child) {
    AccountPath omnibus = AccountPath.omnibusOf(child);
    var postings = parent.historyOf(omnibus);
    StatementReader reader =
        postings.statement(
            new StatementQuery(omnibus, null, postings.keptFromMillis(), Long.MAX_VALUE));
    return new ParentStatement(
        parent.config().name(),
        omnibus,
        null,
        postings.keptFromMillis() == 0,
        parent.links().get(child).sent(),
        reader.balances(),
        Stream.generate(reader::nextMovement)
            .takeWhile(Objects::nonNull)
            .map(posting ->
                ParentStatement.Settlement.of(
                    requireNonNull(posting).cause().childPosition(), posting))
            .iterator(),
        reader::balances);
  }
}
