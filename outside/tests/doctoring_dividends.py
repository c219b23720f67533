"""Ways to spoil the record of a run with dividends, each with the check that must notice."""

from collections.abc import Callable

from ..checker import entitlements
from ..checker.evidence import Check, Evidence
from ..network import decimal, units
from ..record import Call, Json, from_rfc3339, to_rfc3339

_HOLDER = "birch-asset"


def _movements(evidence: Evidence, ledger: str) -> list[Json]:
    return list(next(call for call in evidence.answered("statement") if call.ledger == ledger).reply["movements"])


def _credit(evidence: Evidence) -> Json:
    paid = (each for each in _movements(evidence, _HOLDER) if each["kind"] == "income")
    return next(each for each in paid if not each["account"].startswith("corporate-actions/"))


def _cut_offs(evidence: Evidence) -> list[Call]:
    looked_up = (call for call in evidence.calls if call.purpose == "cut-off" and call.ok)
    return [call for call in looked_up if "cutoff_at" in call.reply.get("timeline", {})]


def a_position_is_one_share_more(evidence: Evidence) -> None:
    row = evidence.answered("corporate-actions/entitlements")[0].reply["entitlements"][0]
    row["position"] = str(int(row["position"]) + 1)


def a_page_is_missing(evidence: Evidence) -> None:
    evidence.calls.remove(evidence.answered("corporate-actions/entitlements")[-1])


def the_record_time_was_a_little_earlier(evidence: Evidence) -> None:
    for call in evidence.calls:
        if call.purpose == "announce":
            call.body["record_date"] = to_rfc3339(from_rfc3339(call.body["record_date"]) - 2)


def an_account_is_paid_twice(evidence: Evidence) -> None:
    statement = next(call for call in evidence.answered("statement") if call.ledger == _HOLDER)
    statement.reply["movements"].append(_credit(evidence))


def an_account_is_rounded_up(evidence: Evidence) -> None:
    credit = _credit(evidence)
    credit["amount"] = decimal(credit["asset"], units(credit["amount"]) + 1)


def the_agent_pays_a_cent_more(evidence: Evidence) -> None:
    movements = _movements(evidence, "keel-paying")
    debit = next(m for m in movements if (m["account"], m["kind"], m["asset"]) == ("paying-agent", "trade", "USD"))
    debit["amount"] = "-" + decimal("USD", 1 - units(debit["amount"]))


def vouchers_are_left_unsold(evidence: Evidence) -> None:
    next(m for m in _movements(evidence, _HOLDER) if m["kind"] == "trade" and m["asset"][:2] == "XV")["amount"] = "-1"


def one_party_is_told_another_cut_off(evidence: Evidence) -> None:
    timeline = _cut_offs(evidence)[-1].reply["timeline"]
    timeline["cutoff_at"] = to_rfc3339(from_rfc3339(timeline["cutoff_at"]) - 0.001)


def no_trade_came_after_the_record_time(evidence: Evidence) -> None:
    for call in _cut_offs(evidence):
        call.reply["timeline"]["cutoff_at"] = to_rfc3339(call.sent - 3600)


def no_trade_came_soon_after_the_third(evidence: Evidence) -> None:
    third = sorted({call.body["record_date"] for call in evidence.calls if call.purpose == "announce"})[2]
    for call in _cut_offs(evidence):
        if from_rfc3339(call.reply["timeline"]["cutoff_at"]) > from_rfc3339(third):
            call.reply["timeline"]["cutoff_at"] = to_rfc3339(from_rfc3339(third) + 15)


def the_wipes_came_late(evidence: Evidence) -> None:
    for step in evidence.steps:
        step.start += 5


DOCTORS: list[tuple[Check, Callable[[Evidence], None]]] = [
    (entitlements.entitlements_match_the_replay, a_position_is_one_share_more),
    (entitlements.entitlements_match_the_replay, a_page_is_missing),
    (entitlements.entitlements_match_the_replay, the_record_time_was_a_little_earlier),
    (entitlements.each_account_is_paid_once, an_account_is_paid_twice),
    (entitlements.each_account_is_paid_once, an_account_is_rounded_up),
    (entitlements.the_agent_pays_what_holders_get, the_agent_pays_a_cent_more),
    (entitlements.the_agent_pays_what_holders_get, vouchers_are_left_unsold),
    (entitlements.cut_offs_are_true, one_party_is_told_another_cut_off),
    (entitlements.work_crosses_each_record_time, no_trade_came_after_the_record_time),
    (entitlements.work_crosses_each_record_time, no_trade_came_soon_after_the_third),
    (entitlements.a_record_time_passes_in_the_dark, no_trade_came_after_the_record_time),
    (entitlements.a_record_time_passes_in_the_dark, the_wipes_came_late),
]
