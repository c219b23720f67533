"""Runs every check, and prints a line for each."""

import gc
from collections import Counter
from pathlib import Path

from ..network import PAYING_LEDGER, Network
from ..record import LEAVE, LOSS
from . import (
    allegements,
    cancels,
    changes,
    conservation,
    conversation,
    desk,
    disasters,
    durability,
    entitlements,
    failover,
    fails,
    freshness,
    heartbeats,
    late,
    leaving,
    lookups,
    loss,
    matching,
    parts,
    periods,
    privacy,
    procedures,
    reallocations,
    reporting,
    settlement,
    tally,
)
from .evidence import Check, Evidence

CHECKS: dict[str, list[Check]] = {
    "1 one leg": [settlement.both_or_neither, settlement.outcomes_stand, lookups.a_leg_to_come_comes],
    "2 deadline": [
        settlement.told_by_deadline,
        settlement.told_while_leaders_fail_in_turn,
        failover.failovers_fit_the_ladder,
        settlement.told_after_an_outage,
        settlement.a_shared_deadline_is_kept,
        settlement.one_clock_moves_nothing,
        settlement.funded_trades_settle,
        matching.named_trades_settle,
        settlement.near_deadlines_refused,
    ],
    "3 saved": [
        durability.acknowledged_is_kept,
        durability.sending_again_is_safe,
        durability.refused_is_not_done,
        durability.replicas_agree,
        durability.replicas_recover,
        durability.ends_clean,
    ],
    "4 conserved": [
        conservation.postings_match_outcomes,
        conservation.final_balances,
        conservation.reads_add_up,
        conservation.omnibus_matches_parent,
    ],
    "5 fresh": [
        freshness.reads_are_fresh,
        freshness.other_reads_are_marked,
        lookups.look_ups_are_fresh,
        lookups.listings_are_fresh,
        lookups.look_ups_are_marked,
        lookups.as_it_stands_needs_no_parent,
        lookups.a_booked_leg_is_told,
    ],
    "6 private": [
        privacy.files_keep_secrets,
        privacy.memory_keeps_secrets,
        privacy.replies_keep_secrets,
        privacy.reasons_stay_inside,
    ],
    "api": [desk.sound_requests_are_served, desk.mistakes_are_refused, desk.malformed_files_are_refused],
    "heartbeats": [heartbeats.only_on_request, heartbeats.a_waiting_replica_is_heard],
    "controls": [desk.holds_hold, desk.cancels_hold, desk.dates_hold, late.late_copies_undo_nothing],
    "events": [reporting.streams_have_no_gaps, reporting.events_agree],
    "statements": [reporting.statements_add_up, reporting.statements_stand, periods.final_means_over],
    "credentials": [
        desk.scopes_are_enforced,
        desk.revocation_is_immediate,
        desk.revoked_tokens_book_nothing,
        privacy.desks_see_only_their_own,
    ],
    "operators": [
        procedures.audits_verify,
        procedures.commands_succeed,
        procedures.drained_takes_nothing,
        procedures.suspended_settles_nothing,
    ],
    "by name": [
        matching.only_the_party_named,
        matching.matches_are_real,
        matching.equal_trades_match_one_for_one,
        matching.the_sellers_amount_is_shown,
        matching.only_the_unmatched_are_amended,
        allegements.allegements_are_true,
        allegements.the_unmatched_are_alleged,
        allegements.near_misses_are_true,
    ],
    "cancels": [
        cancels.the_unmatched_cancel_alone,
        cancels.a_match_needs_both_to_cancel,
        cancels.both_sides_cancel_a_match,
        cancels.a_request_to_cancel_is_shown,
    ],
    "fails": [fails.fails_are_tried_again, fails.fails_are_listed, fails.a_fail_is_shown],
    "disasters": [
        disasters.a_keeper_is_not_needed,
        disasters.cover_is_told_truly,
        disasters.a_wipe_loses_nothing,
        disasters.a_rebuild_finds_every_settlement,
    ],
    "power": [disasters.a_power_loss_loses_nothing],
    "upgrade": [disasters.an_upgrade_keeps_deadlines, disasters.every_replica_is_upgraded],
}
LOSS_CHECKS: list[Check] = [
    loss.both_sides_end_alike,
    loss.nothing_acts_twice,
    loss.suspense_empties,
    loss.only_a_loss_closes_a_ledger,
    loss.old_requests_never_act,
    loss.claims_are_true,
    loss.nothing_goes_on_unasked,
    loss.a_lost_match_ends,
    loss.new_instructions_settle,
]
DIVIDEND_CHECKS: list[Check] = [
    entitlements.work_crosses_each_record_time,
    entitlements.a_record_time_passes_in_the_dark,
    entitlements.cut_offs_are_true,
    entitlements.entitlements_match_the_replay,
    entitlements.each_account_is_paid_once,
    entitlements.the_agent_pays_what_holders_get,
]
"""Their run has a record of its own."""
_ACROSS_DIVIDENDS: list[Check] = [
    settlement.both_or_neither,
    conservation.reads_add_up,
    conservation.omnibus_matches_parent,
    durability.replicas_agree,
]
FEATURE_CHECKS: dict[str, list[Check]] = {
    "parts": [
        parts.both_are_told_the_same_parts,
        parts.parts_have_the_agreed_size,
        parts.funded_parts_settle,
        parts.a_buyer_pays_for_what_it_can,
        parts.parts_need_both_sides,
    ],
    "reallocate": [reallocations.a_reallocation_funds_a_trade, reallocations.the_last_accounts_are_booked],
    "iso": [
        conversation.pools_settle_as_one,
        conversation.an_incomplete_pool_stays_inside,
        conversation.a_late_release_lifts_no_hold,
        conversation.released_trades_settle,
        conversation.cancels_are_answered_truly,
        conversation.queries_are_fresh,
        conversation.confirmations_are_true,
    ],
    "changes": [changes.changes_have_no_gaps, changes.every_change_is_told],
    "6 private": [leaving.only_the_successor_learns_the_accounts],
}
LEAVE_CHECKS: list[Check] = [leaving.leaving_succeeds, leaving.every_position_arrives, leaving.parents_see_only_totals]
_ACROSS_FEATURES: list[Check] = [
    settlement.both_or_neither,
    settlement.outcomes_stand,
    settlement.told_by_deadline,
    settlement.funded_trades_settle,
    matching.named_trades_settle,
    matching.only_the_party_named,
    *CHECKS["3 saved"],
    *CHECKS["4 conserved"],
    freshness.reads_are_fresh,
    lookups.look_ups_are_fresh,
    privacy.replies_keep_secrets,
    privacy.desks_see_only_their_own,
    desk.sound_requests_are_served,
    *CHECKS["events"],
    reporting.statements_add_up,
]
LEFT_OUT = "left-out.txt"
"""Names the groups of checks whose faults were not asked for. It is written before the run begins."""
_EXAMPLES = 3


def verdict(cases: list[str | None]) -> str:
    """A check with no case has shown nothing, so it does not pass."""
    return "FAIL" if any(cases) else "pass" if cases else "EMPTY"


def print_verdicts(folder: Path) -> bool:
    gc.disable()  # A record is millions of objects that all stay alive.
    evidence = Evidence.read(folder)
    print(
        f"{len(evidence.calls):,} calls, of which {sum(not call.definite for call in evidence.calls):,} got no answer"
    )
    print("Trades and transfers:", dict(Counter(side.outcome for side in evidence.accepted if side.lead is side)))
    print(*tally.lines(evidence), sep="\n")
    return all([_is_left_out(folder, group) or _judge(evidence, group, checks) for group, checks in CHECKS.items()])


def print_loss(folder: Path) -> bool:
    return _is_left_out(folder, "rebuild") or _judge(Evidence.read(folder / LOSS), "rebuild", LOSS_CHECKS)


def print_dividends(folder: Path) -> bool:
    evidence = Evidence.read(folder)
    print("Faults:", dict(Counter(step.what for step in evidence.steps)))
    return _judge(evidence, "dividends", DIVIDEND_CHECKS + _ACROSS_DIVIDENDS)


def print_features(folder: Path) -> bool:
    gc.disable()
    evidence, moving = Evidence.read(folder), Evidence.read(folder / LEAVE)
    print("Trades and transfers:", dict(Counter(side.outcome for side in evidence.accepted if side.lead is side)))
    print("Faults:", dict(Counter(step.what for step in evidence.steps + moving.steps)))
    verdicts = [_judge(evidence, group, checks) for group, checks in FEATURE_CHECKS.items()]
    return all([*verdicts, _judge(evidence, "throughout", _ACROSS_FEATURES), _judge(moving, "leave", LEAVE_CHECKS)])


def print_again(folder: Path) -> bool:
    """Tells the kind of run by what it left."""
    if (folder / LEAVE).exists():
        return print_features(folder)
    if PAYING_LEDGER in Network.read(folder / "ledgers.csv").ledgers:
        return print_dividends(folder)
    return print_verdicts(folder) & print_loss(folder)


def _is_left_out(folder: Path, group: str) -> bool:
    left_out = group in (folder / LEFT_OUT).read_text().split()
    if left_out:
        print(f"{'-':5} {group:11} was not part of this run", flush=True)
    return left_out


def _judge(evidence: Evidence, group: str, checks: list[Check]) -> bool:
    passed = True
    for check in checks:
        cases = list(check(evidence))
        violations = [case for case in cases if case]
        print(f"{verdict(cases):5} {group:11} {len(cases):9,}  {check.__doc__}", flush=True)
        for violation in violations[:_EXAMPLES]:
            print(f"      1 of {len(violations):,}: {violation[:600]}", flush=True)
        passed &= verdict(cases) == "pass"
    return passed
