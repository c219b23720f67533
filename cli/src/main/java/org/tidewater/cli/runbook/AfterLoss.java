package org.tidewater.cli.runbook;

import static org.tidewater.cli.runbook.CommandLines.word;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Loss;
import org.tidewater.api.json.Suspense;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.runbook.Step.Kind;

/** What is left to do at a ledger that serves again. */
public final class AfterLoss {
  private final CommandLines lines;
  private final Condition now;
  private final boolean hasFourEyes;

  public AfterLoss(CommandLines lines, Condition now, boolean hasFourEyes) {
    this.hasFourEyes = hasFourEyes;
    this.lines = lines;
    this.now = now;
  }

  /**
   * All of them, in order, since the ledger cannot tell that a token is to stay revoked, or that
   * the desks have claimed all that they can. Never empty.
   */
  public List<Step> steps(
      GroupStatus group, List<IssuedCredential> credentials, Suspense left, long profileEpoch) {
    List<Step> steps = new ArrayList<>();
    Loss loss = now.loss();
    boolean isRecent = now.alarms().containsKey("restored") || now.alarms().containsKey("rebuilt");
    if (loss != null && now.draining() && (isRecent || isClosedByLoss())) {
      steps.add(drained(loss, isRecent));
    }
    List<IssuedCredential> revoked =
        credentials.stream().filter(one -> one.revokedByLoss() != null).toList();
    if (loss != null && isRecent && !revoked.isEmpty()) {
      steps.add(tokens(loss, revoked));
    }
    if (left.legCount() > 0) {
      steps.add(claims(left));
    }
    if (left.legCount() > 0 || !left.held().isEmpty() || !left.unheard().isEmpty()) {
      steps.add(suspense(left));
    }
    now.links().stream()
        .filter(link -> link.excused() != null && link.closed() == null)
        .map(Condition.LinkCondition::neighbour)
        .filter(child -> !left.unheard().contains(child))
        .forEach(child -> steps.add(excused(child)));
    if (loss != null && isRecent) {
      steps.add(anew(loss, profileEpoch));
    }
    if (now.alarms().containsKey("payout_held")) {
      steps.add(payout());
    }
    if (!group.isWhole()) {
      steps.add(replicas(group));
    }
    Cover cover = now.keeper();
    if (cover != null && cover.state() == Cover.State.UNCOVERED) {
      steps.add(keeper(cover));
    }
    return steps.isEmpty() ? List.of(done()) : steps;
  }

  private boolean isClosedByLoss() {
    return now.cardsHeld() != null || now.keepsAllPostings() != null;
  }

  private Step drained(Loss loss, boolean isRecent) {
    Step step =
        new Step(
                Kind.DRAINED,
                "%s is drained, since it has lost its changes %s."
                    .formatted(now.ledger(), loss.describeSpans()))
            .say(
                "Enter again each suspension, revoked or retired card, rule of four eyes or of totals, and raised limit of that span.");
    if (!loss.earlier().isEmpty()) {
      step.say("Do so for each earlier span too, unless you had finished with that loss.");
    }
    if (!isRecent && now.cardsHeld() == null) {
      step.say("If you have resumed it since, this drain is your own. End it only when you wish.");
    }
    if (!hasFourEyes) {
      step.say("A rule of four eyes needs a second operator, so issue that one's token first.");
    }
    if (now.cardsHeld() != null) {
      step.say("Check its cards and their aliases against your records:")
          .run(lines.at("counterparty list"));
    }
    return step.say("Then resume it. " + keepingTime())
        .run(
            lines.at(
                "resume",
                "--postings-days N" + (now.cardsHeld() == null ? "" : " --confirm-cards")));
  }

  /** The books may have lost a longer one, so the number is never filled in. */
  private String keepingTime() {
    return "N is how many days to keep postings: %d, unless you had raised that in the lost span:"
        .formatted(now.limits().get("postings_days"));
  }

  private Step tokens(Loss loss, List<IssuedCredential> revoked) {
    Step step =
        new Step(
            Kind.TOKENS, "give out new profiles, since the loss has revoked every issued token.");
    if (hasFourEyes) {
      step.say(
          "A second operator must approve each. If none has a token left, see 'Under four eyes' in docs/operate/backups.md.");
    }
    step.say(
        "Leave out any that you had revoked yourself, and add any that you issued in the lost span:");
    for (IssuedCredential old : revoked) {
      step.run(
          lines.at(
              "credential issue",
              word(old.name()),
              "--role "
                  + Json.name(old.role())
                  + (old.account() == null ? "" : " --account " + word(old.account())),
              "--out " + fileFor(old.name(), loss)));
    }
    return step;
  }

  private Step claims(Suspense left) {
    return new Step(
            Kind.CLAIMS,
            "have the desks claim what had settled. Legs in suspense: " + left.legCount() + ".")
        .say("First open again any account, and add again any card, of the lost span.")
        .say(
            "Each desk claims its old requests unchanged. First those that it was told had settled:")
        .run("tidewater claim --profile PROFILE --certain FILE")
        .say("Then those with no outcome:")
        .run("tidewater claim --profile PROFILE FILE");
  }

  private Step suspense(Suspense left) {
    Step step =
        new Step(
                Kind.SUSPENSE,
                "clear what no desk claims. Until then, fresh reads of those assets fail.")
            .run(lines.at("suspense list"));
    if (left.legCount() > 0) {
      step.say("Book each leg to its account, or to @CHILD if it is a child's:")
          .run(lines.at("suspense allocate", "--to ACCOUNT", "HASH"));
    }
    if (!left.unheard().isEmpty()) {
      step.say("Have these children started or rebuilt: " + String.join(", ", left.unheard()) + ".")
          .say("If one had left for good, and holds nothing, close it again instead:")
          .run(lines.at("close", "--child CHILD"));
    }
    if (!left.held().isEmpty()) {
      step.say(
              "If nobody can answer for a held record, see 'Clear suspense' in docs/operate/disaster.md, and decide it:")
          .run(lines.at("suspense decide", "--as OUTCOME", "HASH"));
    }
    return step;
  }

  private Step excused(String child) {
    return new Step(Kind.EXCUSED, child + " is suspended, since you excused it. To let it trade:")
        .run(lines.at("resume", "--child " + child))
        .say("Or to keep it suspended:")
        .run(lines.at("suspend", "--child " + child));
  }

  private Step anew(Loss loss, long profileEpoch) {
    Step step =
        new Step(
                Kind.ANEW,
                "have the desks instruct anew what they still want. That includes their moves %s."
                    .formatted(loss.describeSpans()))
            .say(
                "The loss has turned settling in parts off, and undone each pause policy. If you use them, first set them again with 'partials --on' and 'pause-policy --set'.")
            .say("Each desk reviews this file of what was open, and then gives it to 'instruct':")
            .run("tidewater lost --profile PROFILE --out lost.csv");
    if (profileEpoch != loss.epoch()) {
      step.say(
              "Your own profile can no longer instruct, so that no old script can. If you need one that can:")
          .run(lines.at("new-profile", "--out " + fileFor(now.ledger(), loss)));
    }
    return step.say("When every desk has been told:").run(lines.at("clear-alarms"));
  }

  private Step payout() {
    return new Step(Kind.PAYOUT, "a dividend or a coupon may be held here. See what it waits for:")
        .run(lines.at("corporate-action list", "--as-it-stands"))
        .say("Check each position against your records of the record time:")
        .run(lines.at("corporate-action entitlements", "--as-it-stands", "ID"))
        .say("Correct any that a lost move has left wrong, and then have it paid:")
        .run(lines.at("corporate-action correct", "--account ACCOUNT", "--position N", "ID"))
        .run(lines.at("corporate-action confirm", "ID"))
        .say("Once none is held:")
        .run(lines.at("clear-alarms"));
  }

  private Step replicas(GroupStatus group) {
    return new Step(
            Kind.START,
            "only %d of the %d replicas have caught up. Start the others:"
                .formatted(group.caughtUp(), group.replicas()))
        .run(lines.up())
        .say("Give each one that is gone a new machine:")
        .run(lines.inFolder("replace", "--replica N", "--host HOST"));
  }

  private Step keeper(Cover cover) {
    return new Step(
            Kind.KEEPER,
            now.ledger()
                + " is "
                + cover.describe()
                + ". Start its keeper, or free that one's disk:")
        .run(lines.up())
        .say("If its machine is lost, see 'Bring a keeper back' in docs/operate/disaster.md.");
  }

  private Step done() {
    Step step =
        new Step(
            Kind.DONE,
            now.ledger()
                + (now.draining() ? " is draining, as you ordered" : " is serving")
                + ", and nothing is left to do.");
    if (now.keepsAllPostings() != null) {
      step.say("It drops no posting until you state a keeping time. " + keepingTime())
          .run(lines.at("limits", "--raise postings_days=N"));
    }
    return now.alarms().isEmpty()
        ? step
        : step.say(
            "For its alarms, see docs/operate/alarms.md: "
                + String.join(", ", now.alarms().keySet()));
  }

  /** A name that no profile from before the loss can have. */
  private static String fileFor(String name, Loss loss) {
    return name.replaceAll("[^\\w-]", "_") + "-" + loss.epoch() + ".json";
  }
}
