"""Ways to spoil a sound record, each named after the check that must notice."""

import json
from collections.abc import Callable

from ..checker import (
    conservation,
    desk,
    durability,
    freshness,
    late,
    periods,
    privacy,
    procedures,
    reporting,
    settlement,
)
from ..checker.evidence import Check, Evidence
from ..checker.history import Instruction, outcomes
from ..network import keeper_of, marker
from ..record import Call, Json, to_rfc3339
from ..scan import Scan, on_its_card
from ..timeline import Step

Doctor = Callable[[Evidence], None]
DOCTORS: list[tuple[Check, Doctor]] = []


def caught_by(*checks: Check, into: list[tuple[Check, Doctor]] = DOCTORS) -> Callable[[Doctor], Doctor]:
    def register(doctor: Doctor) -> Doctor:
        into.extend((check, doctor) for check in checks)
        return doctor

    return register


def _call(record: Evidence, purpose: str, path: str = "") -> Call:
    return next(c for c in record.calls if c.purpose == purpose and c.path.startswith(path) and c.definite)


def _settled(record: Evidence) -> list[Instruction]:
    return [side for side in record.accepted if side.outcome == "settled"]


def retell(record: Evidence, instruction: Instruction, **changes: str) -> None:
    for event in outcomes(record.calls, record.events):
        if (event.ledger, event.client, event.outcome["reference"]) == instruction.key:
            event.outcome.update(changes)


def _movements(record: Evidence, ledger: str) -> list[Json]:
    return next(c.reply["movements"] for c in record.closing("statement").values() if c.ledger == ledger)


def _succeed(call: Call) -> None:
    call.status, call.reply = 200, {}


@caught_by(settlement.both_or_neither, conservation.postings_match_outcomes, conservation.final_balances)
def one_side_expires(record: Evidence) -> None:
    retell(record, _settled(record)[-1], status="expired")


@caught_by(settlement.outcomes_stand, reporting.events_agree)
def a_stream_tells_another_outcome(record: Evidence) -> None:
    record.events[0].outcome["status"] = "expired"


@caught_by(settlement.outcomes_stand)
def a_settled_trade_reopens(record: Evidence) -> None:
    next(c for side in _settled(record) for c in side.controls if c.ok and c.sent > side.told).reply["status"] = (
        "locked"
    )


@caught_by(settlement.told_by_deadline)
def booked_late(record: Evidence) -> None:
    record.steps.clear()
    side = _settled(record)[0]
    retell(record, side, finished_at=to_rfc3339(side.deadline + 0.01))


@caught_by(settlement.told_by_deadline)
def booked_late_behind_a_brief_outage(record: Evidence) -> None:
    booked_late(record)
    side = _settled(record)[0]
    record.steps.append(Step(side.deadline - 5, side.deadline - 2.1, "pause-all", side.ledger, [0, 1, 2]))


@caught_by(settlement.told_after_an_outage)
def told_long_after_an_outage(record: Evidence) -> None:
    side = _settled(record)[-1]
    record.steps[:] = [Step(side.first_sent, side.first_sent + 4, "kill-all", side.ledger, [0, 1, 2])]
    side.request["deadline"] = to_rfc3339(side.first_sent)
    for event in record.events:
        event.heard += 60
    for call in (*side.controls, *(copy.call for copy in side.copies), *record.answered("events")):
        call.done += 60


@caught_by(settlement.one_clock_moves_nothing)
def dated_by_a_fast_clock(record: Evidence) -> None:
    side = _settled(record)[0]
    retell(record, side, finished_at=to_rfc3339(side.told + 1.1))


@caught_by(settlement.one_clock_moves_nothing)
def dated_by_a_slow_clock(record: Evidence) -> None:
    side = _settled(record)[0]
    retell(record, side, finished_at=to_rfc3339(side.first_sent - 4.1))


@caught_by(settlement.funded_trades_settle)
def a_funded_trade_expires_while_only_minorities_fail(record: Evidence) -> None:
    for side in next(s for s in _settled(record) if s.copies[0].call.purpose == "funded" and _is_calm(record, s)).sides:
        retell(record, side, status="expired")


def _is_calm(record: Evidence, side: Instruction) -> bool:
    route = {ledger for each in side.sides for ledger in record.network.relied_on(each.ledger)}
    return not record.outages.touch(route, side.lead.first_sent, side.deadline) and side.deadline - side.told > 23


@caught_by(settlement.near_deadlines_refused)
def a_hopeless_deadline_is_taken(record: Evidence) -> None:
    record.steps.clear()
    _succeed(_call(record, "too-near"))


@caught_by(durability.acknowledged_is_kept)
def a_replica_loses_an_outcome(record: Evidence) -> None:
    _call(record, "closing", "events").reply["events"].pop()


@caught_by(durability.acknowledged_is_kept)
def an_acknowledged_instruction_is_unknown(record: Evidence) -> None:
    call = _call(record, "look-up")
    call.status, call.reply = 404, {"error": {"code": "unknown_reference"}}


@caught_by(durability.sending_again_is_safe)
def a_copy_gets_another_ticket(record: Evidence) -> None:
    _call(record, "again", "instructions").reply["ticket"] = "another"


@caught_by(durability.refused_is_not_done)
def a_refused_move_is_made(record: Evidence) -> None:
    call = (
        next(i for i in record.by_key.values() if i.path == "moves" and i.outcome and len(i.copies) == 1).copies[0].call
    )
    call.status, call.reply = 503, {"error": {"code": "unavailable"}}


@caught_by(durability.replicas_agree)
def two_leaders(record: Evidence) -> None:
    next(call for call in record.answered("status") if call.reply["role"] == "follower").reply["role"] = "leader"


@caught_by(durability.replicas_agree)
def states_diverge(record: Evidence) -> None:
    record.closing("status")["birch-asset", 0].reply["state_hash"] = "another"


@caught_by(durability.replicas_recover)
def a_replica_never_rejoins(record: Evidence) -> None:
    ledger = next(step.ledger for step in record.steps if step.replicas)
    record.calls = [call for call in record.calls if call.path != "status" or call.ledger != ledger]


@caught_by(durability.ends_clean, conservation.reads_add_up)
def a_lock_is_left(record: Evidence) -> None:
    _call(record, "closing", "balances").reply["totals"][0]["locked"] = "1"


@caught_by(conservation.postings_match_outcomes, reporting.statements_add_up)
def a_custodian_books_twice(record: Evidence) -> None:
    movements = _movements(record, "heron-custody")
    movements.append(movements[-1])


@caught_by(conservation.omnibus_matches_parent, conservation.final_balances, freshness.reads_are_fresh)
def value_appears(record: Evidence) -> None:
    page = record.closing("balances")["birch-asset", 1].reply
    for holdings in (page["totals"], page["accounts"][-1]["holdings"]):
        holdings[0]["balance"] = "9" + holdings[0]["balance"]


@caught_by(freshness.reads_are_fresh)
def a_read_is_stale(record: Evidence) -> None:
    read = next(call for call in record.answered("balances") if "consistency" not in call.query)
    read.sent, read.done = read.sent + 10, read.done + 10


@caught_by(freshness.reads_are_fresh)
def a_read_shows_the_future(record: Evidence) -> None:
    read = _call(record, "closing", "balances")
    read.sent = read.done = _call(record, "funded").sent


@caught_by(freshness.other_reads_are_marked)
def an_unproved_read_is_marked_fresh(record: Evidence) -> None:
    next(call for call in record.answered("balances") if "consistency" in call.query).reply["consistency"] = "fresh"


@caught_by(privacy.files_keep_secrets)
def a_custodian_stores_an_account(record: Evidence) -> None:
    next(scan for scan in record.scans if scan.ledger == "heron-custody").found.append(marker("birch-asset"))


@caught_by(privacy.files_keep_secrets)
def a_file_holds_a_marker_that_is_nobodys(record: Evidence) -> None:
    record.scans[0].found.append(marker("nobody"))


@caught_by(privacy.files_keep_secrets)
def a_custodian_stores_its_clients_card(record: Evidence) -> None:
    next(scan for scan in record.scans if scan.ledger == "heron-custody").found.append(on_its_card("birch-asset"))


@caught_by(privacy.memory_keeps_secrets)
def a_custodian_was_sent_an_account(record: Evidence) -> None:
    next(scan for scan in record.scans if scan.ledger == "heron-custody").in_memory.append(marker("birch-asset"))


@caught_by(privacy.files_keep_secrets, privacy.memory_keeps_secrets)
def a_keeper_can_read_its_ledger(record: Evidence) -> None:
    ledger, own = "birch-asset", marker("birch-asset")
    record.scans.append(Scan(ledger, keeper_of(ledger), 1, [ledger, own], [own]))


@caught_by(privacy.files_keep_secrets, privacy.memory_keeps_secrets)
def a_scan_sees_nothing(record: Evidence) -> None:
    record.scans[-1].found.clear()
    record.scans[-1].in_memory.clear()


@caught_by(privacy.replies_keep_secrets)
def a_metric_names_a_non_neighbour(record: Evidence) -> None:
    record.closing("metrics")["meridian-csd", 0].reply += 'link_stalled{neighbour="birch-asset"} 0'


@caught_by(privacy.reasons_stay_inside)
def a_party_hears_of_the_other_sides_hold(record: Evidence) -> None:
    alone = next(side for side in record.accepted if side.copies[0].call.purpose == "absent")
    next(call for call in alone.controls if call.ok).reply["waiting"]["cause"] = "hold"


@caught_by(privacy.desks_see_only_their_own)
def a_desk_is_shown_another(record: Evidence) -> None:
    call = next(call for call in record.calls if call.ok and call.client.endswith("growth"))
    call.reply = json.loads(json.dumps(call.reply).replace("growth", "income"))


@caught_by(desk.sound_requests_are_served)
def an_internal_error(record: Evidence) -> None:
    call = _call(record, "read")
    call.status, call.reply = 500, {"error": {"code": "internal_error"}}


@caught_by(
    desk.mistakes_are_refused, desk.malformed_files_are_refused, desk.scopes_are_enforced, desk.revocation_is_immediate
)
def what_must_be_refused_is_served(record: Evidence) -> None:
    for purpose in ("conflict", "malformed-file", "forbidden", "revoked"):
        _succeed(_call(record, purpose))


@caught_by(desk.malformed_files_are_refused)
def a_malformed_file_gets_another_code(record: Evidence) -> None:
    _call(record, "malformed-file").reply["error"]["code"] = "invalid_value"


@caught_by(desk.revocation_is_immediate)
def a_revoked_tokens_read_is_only_forbidden(record: Evidence) -> None:
    call = _call(record, "revoked", "balances")
    call.status, call.reply = 403, {"error": {"code": "forbidden"}}


@caught_by(desk.revocation_is_immediate)
def a_revoked_readers_write_is_taken(record: Evidence) -> None:
    _succeed(_revoked_write(record, "reader"))


@caught_by(desk.revocation_is_immediate)
def a_revoked_traders_write_is_only_forbidden(record: Evidence) -> None:
    call = _revoked_write(record, "trader")
    call.status, call.reply = 403, {"error": {"code": "forbidden"}}


def _revoked_write(record: Evidence, role: str) -> Call:
    names = {call.body["name"] for call in record.answered("credentials") if call.body["role"] == role}
    return next(c for c in record.calls if c.purpose == "revoked" and c.path == "moves" and c.client in names)


@caught_by(desk.revoked_tokens_book_nothing)
def a_move_is_booked_behind_its_revocation(record: Evidence) -> None:
    for call in record.answered("credentials/revoke"):
        call.reply["revoked_at"] = call.reply["issued_at"]


@caught_by(desk.revoked_tokens_book_nothing)
def a_move_is_sent_after_its_revocation_and_booked(record: Evidence) -> None:
    for call in record.answered("credentials/revoke"):
        call.done -= 60


@caught_by(desk.holds_hold)
def settled_without_a_release(record: Evidence) -> None:
    record.calls = [call for call in record.calls if call.purpose != "release"]


@caught_by(desk.cancels_hold)
def a_cancel_is_ignored(record: Evidence) -> None:
    _call(record, "cancel").reply["status"] = "pending"


@caught_by(desk.dates_hold)
def settled_before_its_date(record: Evidence) -> None:
    record.steps.clear()
    side = _settled(record)[0]
    side.request["settlement_date"] = to_rfc3339(side.told + 2)


def _after_late_copies(record: Evidence, field: str) -> list[Json]:
    return [
        call.reply for call in record.calls if call.purpose == "after-late-copy" and call.ok and field in call.reply
    ]


@caught_by(late.late_copies_undo_nothing)
def a_late_copy_succeeds(record: Evidence) -> None:
    for call in record.calls:
        if call.purpose == "late-copy":
            call.status, call.reply = 200, {"status": "pending"}


@caught_by(late.late_copies_undo_nothing)
def a_late_release_lifts_a_hold(record: Evidence) -> None:
    for state in _after_late_copies(record, "held"):
        state["held"] = not state["held"]


@caught_by(late.late_copies_undo_nothing)
def a_late_priority_replaces_the_last(record: Evidence) -> None:
    for state in _after_late_copies(record, "priority"):
        state["priority"] += 1


@caught_by(late.late_copies_undo_nothing)
def a_late_drain_closes_the_ledger(record: Evidence) -> None:
    for condition in _after_late_copies(record, "draining"):
        condition["draining"] = True


@caught_by(late.late_copies_undo_nothing)
def a_late_resume_lets_a_child_in(record: Evidence) -> None:
    for condition in _after_late_copies(record, "links"):
        for link in condition["links"]:
            link["suspended"] = False


@caught_by(reporting.streams_have_no_gaps)
def a_stream_skips(record: Evidence) -> None:
    del record.events[0]


@caught_by(reporting.streams_have_no_gaps)
def a_stream_stops_short(record: Evidence) -> None:
    record.events.pop()


@caught_by(reporting.statements_stand)
def a_statement_lacks_a_movement(record: Evidence) -> None:
    next(c for c in record.answered("statement") if c.purpose == "statement" and c.reply["movements"]).reply[
        "movements"
    ].pop(0)


@caught_by(periods.final_means_over)
def a_young_statement_is_final(record: Evidence) -> None:
    record.answered("statement")[0].reply["heading"]["provisional"] = False


@caught_by(periods.final_means_over)
def an_old_statement_is_provisional(record: Evidence) -> None:
    call = record.answered("statement")[0]
    call.reply["heading"]["to"] = to_rfc3339(call.sent - 63)


@caught_by(procedures.audits_verify, procedures.commands_succeed)
def commands_fail(record: Evidence) -> None:
    for step in record.steps:
        step.result = step.result.replace("ok", "exit 1")


@caught_by(procedures.drained_takes_nothing)
def a_drained_ledger_carries_on(record: Evidence) -> None:
    record.calls = [call for call in record.calls if call.path != "resume"]


@caught_by(procedures.suspended_settles_nothing)
def a_suspended_child_carries_on(record: Evidence) -> None:
    record.calls = [call for call in record.calls if call.path != "resume"]
