package org.tidewater.cli.runbook;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.runbook.Step.Kind;

/** What to do while a ledger serves nothing. What loses nothing always comes first. */
public final class Outage {
  private static final String ACCEPT = "--accept-local-loss";
  private static final String LATER_DISK =
      "If a later disk is left, start its replica on that: see 'If it is behind' in docs/operate/backups.md.";

  private final CommandLines lines;
  private final String ledger;

  /** Whether the operator's folder is at hand, and names a keeper. */
  private final boolean canRecover;

  public Outage(CommandLines lines, boolean canRecover) {
    this.canRecover = canRecover;
    this.lines = lines;
    this.ledger = lines.ledger();
  }

  /** {@code conditionAt} asks one of the replicas that have answered. */
  public Step withoutLeader(GroupStatus group, IntFunction<Condition> conditionAt) {
    List<LedgerStatus> answers = group.answers();
    if (answers.size() <= group.replicas() / 2) {
      return start(group);
    }
    List<LedgerStatus> old = answers.stream().filter(GroupStatus::hasOldDisk).toList();
    if (!old.isEmpty() && canRecover) {
      return halted(conditionAt.apply(old.getFirst().replica()));
    } else if (!old.isEmpty()) {
      Step step =
          new Step(Kind.HALTED, ledger + " is halted: every disk lacks work that it once held.")
              .say(LATER_DISK)
              .say("Otherwise give that work up:");
      old.forEach(one -> step.run(lines.at("vouch", "--replica " + one.replica(), ACCEPT)));
      return step;
    }
    Cover cover = group.cover().orElse(null);
    if (cover != null && !cover.letsServe() && cover.obstacle() != null) {
      return keeper(cover);
    } else if (answers.size() < group.replicas()) {
      return start(group);
    }
    return new Step(
            Kind.WAIT,
            "%s has no leader yet%s. Ask again in a few seconds:"
                .formatted(
                    ledger,
                    cover == null || cover.letsServe() ? "" : ", and is " + cover.describe()))
        .run(lines.at("next-step"));
  }

  private Step start(GroupStatus group) {
    Step step =
        new Step(
                Kind.START,
                "%d of the %d replicas of %s answer. Delete nothing."
                    .formatted(group.answers().size(), group.replicas(), ledger))
            .say("If the other machines are left, start them, even with empty disks:")
            .run(lines.up());
    if (!group.answers().isEmpty()) {
      offerVouch(group, step);
      return step.say("Give each one that is gone a new machine:")
          .run(lines.inFolder("replace", "--replica N", "--host HOST"));
    }
    if (lines.folder() != null && !canRecover) {
      return step.say(
          "If every machine is lost, see 'Restore a backup' in docs/operate/backups.md.");
    }
    return step.say(
            "If every machine is lost, bring it back from its keeper. For other machines, add --hosts:")
        .run(lines.inFolder("recover"))
        .say("If the keeper is lost too, see 'Restore a backup' in docs/operate/backups.md.");
  }

  /** Only a majority can serve, so a vouch among fewer would change nothing. */
  private void offerVouch(GroupStatus group, Step step) {
    List<LedgerStatus> probing =
        group.answers().stream().filter(one -> one.role() == LedgerStatus.Phase.PROBING).toList();
    if (group.answers().size() > group.replicas() / 2 && !probing.isEmpty()) {
      step.say(
          "If one is gone, vouch for each of these that runs on the very disk that it last wrote to:");
      probing.forEach(
          one -> step.run(lines.at("vouch", "--replica " + one.replica(), "--disk-is-current")));
    }
  }

  private Step keeper(Cover cover) {
    Step step = new Step(Kind.KEEPER, ledger + " is " + cover.describe() + ".");
    if ("referee_silent".equals(cover.obstacle())) {
      return step.say(
          "Mend the link to its parent. If that will not return, see 'Vouch' in docs/operate/disaster.md.");
    } else if ("keeper_slow".equals(cover.obstacle())) {
      return step.say("Give the keeper a disk and a link as quick as a replica's.");
    } else if ("keeper_silent".equals(cover.obstacle()) || "keeper_full".equals(cover.obstacle())) {
      return step.say(
              "Start the keeper or free its disk. If its disk is lost, start it with no data:")
          .run(lines.up());
    }
    return step.say("This says what to mend, and loses nothing:").run(lines.inFolder("recover"));
  }

  /** Null if the ledger serves. */
  public @Nullable Step atLeader(Condition now, int leader) {
    Cover cover = now.keeper();
    String obstacle = cover == null ? null : cover.obstacle();
    if (cover != null && "fund_missing".equals(obstacle)) {
      return new Step(
              Kind.FUNDS,
              ledger + " waits for a fund that joined after its books. Start that fund.")
          .say("If it is gone for good, give it up, with N the number of the other funds:")
          .run(lines.at("vouch", "--replica " + leader, ACCEPT, "--funds N"));
    }
    return switch (now.stage()) {
      case HALTED ->
          cover != null && "keeper_silent".equals(obstacle) ? keeper(cover) : halted(now);
      case UNCONFIRMED ->
          now.alarms().containsKey("unconfirmed") ? restored(now) : parent(now, leader);
      case BEHIND -> behind(now, " is frozen: its neighbours have messages that it lacks.");
      case REBUILDING -> rebuilding(now);
      case SERVING -> {
        if (now.alarms().containsKey("omnibus_mismatch")) {
          yield new Step(
                  Kind.RECONCILE,
                  ledger + " is frozen: its totals differ from its omnibus at a parent.")
              .say("See omnibus_mismatch in docs/operate/alarms.md.");
        } else if (now.alarms().containsKey("child_ahead")) {
          yield behind(
              now,
              " serves, but a child says that it has lost messages. Check that with the child's operator.");
        }
        yield cover == null || cover.letsServe() ? null : turning(cover);
      }
    };
  }

  private Step turning(Cover cover) {
    return cover.obstacle() != null
        ? keeper(cover)
        : new Step(Kind.WAIT, ledger + " is " + cover.describe() + ". Ask again in a few seconds:")
            .run(lines.at("next-step"));
  }

  private Step halted(Condition now) {
    Step step =
        new Step(
                Kind.HALTED,
                "%s is halted: its books are from %s, and may lack work that was acknowledged."
                    .formatted(ledger, now.booksAt()))
            .say(LATER_DISK)
            .say("Otherwise go on from these books" + funds(now));
    return step.run(
        canRecover
            ? lines.inFolder("recover", ACCEPT, "--rebuild" + fundsOption(now))
            : rebuild(now));
  }

  private Step restored(Condition now) {
    Step step =
        new Step(
            Kind.REBUILD,
            "%s has books from %s, and waits to hear from: %s."
                .formatted(ledger, now.booksAt(), String.join(", ", now.unheard())));
    now.links().stream()
        .filter(link -> link.closed() != null && now.unheard().contains(link.neighbour()))
        .forEach(link -> excuse(link, step));
    return step.say(
            "This waits for its neighbours, and rebuilds it from them if it lacks anything"
                + funds(now))
        .run(rebuild(now));
  }

  private Step parent(Condition now, int leader) {
    return new Step(
            Kind.PARENT,
            "%s waits to hear from: %s, since its replicas or its keeper restarted. Mend that link."
                .formatted(ledger, String.join(", ", now.unheard())))
        .say(
            "If that ledger is being rebuilt, it waits for this one. Then, or if it will not return, vouch for these disks. That loses nothing if the replicas never stopped, or run on the very disks that they last wrote to:")
        .run(lines.at("vouch", "--replica " + leader, "--disk-is-current"))
        .say(
            "Only if these disks may be old, and that ledger has lost its own, rebuild this one too"
                + funds(now))
        .run(rebuild(now));
  }

  private Step behind(Condition now, String why) {
    return new Step(Kind.REBUILD, ledger + why)
        .say(LATER_DISK)
        .say("Otherwise rebuild it from its neighbours" + funds(now))
        .run(rebuild(now));
  }

  private Step rebuilding(Condition now) {
    Step step =
        new Step(
                Kind.REBUILD,
                "%s is being rebuilt, and waits to hear from: %s. To wait for it:"
                    .formatted(ledger, String.join(", ", now.unheard())))
            .run(lines.at("rebuild", ACCEPT));
    for (Condition.LinkCondition link : now.links()) {
      if (link.keepsTooLittle() != null && link.excused() == null) {
        step.say(
            link.neighbour() + " has not kept its postings that far back, so restore later books.");
      } else if (now.unheard().contains(link.neighbour()) && link.suspended() == null) {
        step.say(
            "If %s stays silent, its operator must run next-step too.".formatted(link.neighbour()));
      } else if (now.unheard().contains(link.neighbour())) {
        excuse(link, step);
      }
    }
    return step;
  }

  private void excuse(Condition.LinkCondition child, Step step) {
    String advice =
        child.closed() == null
            ? "If %s is running, it may wait for a vouch, so its operator must run next-step too. If it is gone, go on without it:"
            : "%s is closed in these books. If you have resumed it since, have it started. If not, go on without it for good:";
    step.say(advice.formatted(child.neighbour()))
        .run(lines.at("excuse", "--child " + child.neighbour()));
  }

  private String rebuild(Condition now) {
    return lines.at("rebuild", ACCEPT + fundsOption(now));
  }

  private static boolean needsFunds(Condition now) {
    Cover cover = now.keeper();
    boolean isTooLow = cover != null && "funds_uncounted".equals(cover.obstacle());
    return now.funds() != null && (now.funds().counted() == null || isTooLow);
  }

  /** The books cannot be trusted with this number, so it is never filled in. */
  private static String fundsOption(Condition now) {
    return needsFunds(now) ? " --funds N" : "";
  }

  private static String funds(Condition now) {
    return needsFunds(now)
        ? ". N is how many funds with ledgers of their own it has ever had, by your records, or 0:"
        : ":";
  }
}
