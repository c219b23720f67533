"""What the API promises a desk: its controls hold, and what must be refused is."""

import math
import re

from ..network import card
from ..record import Call, Json, from_rfc3339
from ..timeline import REBUILT
from .evidence import Cases, Evidence
from .terms import family

_SKEW = 1.0
_DEADLINE = re.compile(r"\d{4}-\d\d-\d\dT[\d:.]+Z")
_DUE_REFUSALS = {
    "conflict": "reference_conflict",
    "mismatch": "ticket_mismatch",
    "no-revision": "missing_field",
    "future-period": "invalid_value",
    "overdrawn": "insufficient_balance",
    "forbidden": "forbidden",
    "hidden": "unknown_reference",
    "stranger": "unauthenticated",
}
_LOST_RACES = {
    "racing": {"unauthenticated"},
    "late-copy": {"revision_conflict"},
    "amend": {"already_matched", "nothing_to_amend"},
    "reallocate": {"nothing_to_amend"},
    "accept": {"unknown_allegement"},
}
_LATE = 6.75 + 5 + _SKEW
"""With less time than this to its deadline an instruction may be refused, if its ledger is pacing."""


def holds_hold(evidence: Evidence) -> Cases:
    """What is shown as held does not settle before it is released"""
    for side in evidence.accepted:
        if side.request.get("hold") or any(status == "held" for _, _, status in side.sightings):
            released = min((call.sent for call in side.calls("release")), default=math.inf)
            early = side.outcome == "settled" and min(each.told for each in side.sides) < released
            yield f"{side} settled while held" if early else None


def cancels_hold(evidence: Evidence) -> Cases:
    """A cancel ends an instruction by ticket unless an attempt is under way, and nothing else is cancelled"""
    for side in evidence.accepted:
        answers = [call.reply for call in side.calls("cancel") if call.ok]
        if not side.by_name and (answers or side.outcome == "cancelled"):
            lingers = any(answer["status"] in ("held", "scheduled", "short", "pending") for answer in answers)
            yield None if side.calls("cancel") and not lingers else f"{side} was {side.outcome} after {answers}"


def dates_hold(evidence: Evidence) -> Cases:
    """Nothing settles before its settlement date"""
    for side in evidence.accepted:
        if "T" in side.request.get("settlement_date", "") and side.outcome == "settled":
            date, told = from_rfc3339(side.request["settlement_date"]), min(each.told for each in side.sides)
            if not evidence.outages.touch({side.ledger}, side.first_sent, date):
                yield None if told >= date - _SKEW else f"{side} settled {date - told:.1f} s early"


def mistakes_are_refused(evidence: Evidence) -> Cases:
    """Changed terms, overdrafts, future periods and controls with no revision are refused by name"""
    return _refused(evidence, {"conflict", "mismatch", "no-revision", "future-period", "overdrawn"})


def malformed_files_are_refused(evidence: Evidence) -> Cases:
    """A file with a malformed row is refused whole, by row and field"""
    for call in evidence.calls:
        if call.purpose == "malformed-file" and call.definite:
            problems = [(problem["row"], problem["field"]) for problem in call.reply.get("problems", [])]
            due = 400, "malformed_request", [(len(call.body.splitlines()), "quantity")]
            right = (call.status, call.error, problems) == due
            yield None if right else f"{call}: {call.reply}"


def scopes_are_enforced(evidence: Evidence) -> Cases:
    """A credential reaches only its own ledger, role and sub-tree"""
    return _refused(evidence, {"forbidden", "hidden", "stranger"})


def revocation_is_immediate(evidence: Evidence) -> Cases:
    """No replica takes a write or gives a fresh read for a revoked token"""
    readers = {call.body["name"] for call in evidence.answered("credentials") if call.body["role"] == "reader"}
    for call in evidence.calls:
        if call.purpose == "revoked" and call.definite:
            # A replica that has yet to apply the revocation refuses a reader's write for its role.
            by_role = call.error == "forbidden" and call.client in readers and call.path == "moves"
            yield None if call.error == "unauthenticated" or by_role else f"{call}: {call.status} {call.reply}"


def revoked_tokens_book_nothing(evidence: Evidence) -> Cases:
    """No write is booked after its token's revocation, whether it raced it or got no reply"""
    revocations = {(call.ledger, call.body["name"]): call for call in reversed(evidence.answered("credentials/revoke"))}
    for write in evidence.by_key.values():
        if revocation := revocations.get(write.key[:2]):
            late = write.event and (
                write.first_sent > revocation.done
                or from_rfc3339(write.event["finished_at"]) > from_rfc3339(revocation.reply["revoked_at"])
            )
            yield f"{write} ended as {write.event} after {revocation.reply}" if late else None


def _refused(evidence: Evidence, purposes: set[str]) -> Cases:
    for call in evidence.calls:
        if call.purpose in purposes and call.definite:
            # A resend may outlive its deadline.
            right = call.error == _DUE_REFUSALS[call.purpose] or (
                call.purpose == "mismatch" and call.error == "deadline_too_near"
            )
            yield None if right else f"{call.purpose} {call}: {call.status} {call.reply}"


def sound_requests_are_served(evidence: Evidence) -> Cases:
    """A sound request succeeds, or gets an error that says to try again"""
    for call in evidence.calls:
        if call.status and call.purpose not in (*_DUE_REFUSALS, "too-near", "malformed-file", "revoked"):
            reply: Json = call.reply if isinstance(call.reply, dict) else {}
            results = [reply, *reply.get("results", []), *reply.get("rows", [])]
            errors = {result["error"]["code"] for result in results if "error" in result}
            errors -= {"overloaded", "unavailable", "not_fresh", "unknown_outcome", "draining"}
            errors -= _LOST_RACES.get(call.purpose, set())
            if errors:
                errors -= _due_to_a_rebuild(evidence, call)
            if errors == {"deadline_too_near"} and _may_be_late(evidence, call.ledger, call.body, call.done):
                errors.clear()
            if was_overtaken(evidence, call):
                errors.clear()
            yield f"{call.purpose} {call}: {call.reply}" if errors else None


def _due_to_a_rebuild(evidence: Evidence, call: Call) -> set[str]:
    """The ledger is frozen meanwhile, has a new epoch after it, and may have forgotten an earlier credential."""
    errors = set()
    for step in evidence.did(REBUILT):
        if step.ledger == call.ledger and step.start < call.done:
            if call.sent < step.end:
                errors.add("frozen")
            if call.body is not None and not call.epoch:
                errors.add("books_lost")
            issued = {c.body["name"] for c in evidence.answered("credentials") if c.sent < step.start}
            if call.path == "credentials/revoke" and call.body["name"] in issued:
                errors.add("unknown_credential")
    return errors


def was_overtaken(evidence: Evidence, accept: Call) -> bool:
    """Whether it is an acceptance, refused for a like instruction that was taken since the allegement's listing."""
    if accept.purpose != "accept" or accept.error != "allegement_mismatch":
        return False
    listings = [
        (call.sent, row)
        for call in evidence.answered("allegements")
        if call.ledger == accept.ledger and call.done <= accept.sent
        for row in call.reply["allegements"]
        if row["id"] == accept.body["allegement"] and not row.get("resembles_own")
    ]
    if not listings:
        return False
    listed, row = max(listings, key=lambda listing: listing[0])
    # A loss can undo a match.
    rebuilt = any(listed < step.end and step.start < accept.done for step in evidence.did(REBUILT))
    return any(
        side.ledger == accept.ledger
        and side.by_name
        and side.first_sent < accept.done
        and listed < side.acceptance.call.done
        and (rebuilt or accept.sent < min(side.matched, side.told))
        and any(_resembles(evidence, copy.request, accept.body, row) for copy in side.copies)
        for side in evidence.accepted
    )


def _resembles(evidence: Evidence, own: Json, terms: Json, row: Json) -> bool:
    if "allegement" in own or own.get("counterparty") != row["counterparty"]:
        return False
    # Two common ids tell two trades apart, unless they are the same or nothing else differs.
    if row["has_common_id"] and "common_id" in own and family(own) != family(terms):
        theirs = (side for side in evidence.families.get(family(terms), []) if card(side.ledger) == row["counterparty"])
        return any(side.request.get("common_id") == own["common_id"] for side in theirs)
    return any(own.get(term) == terms[term] for term in ("isin", "quantity", "amount") if term in terms)


def _may_be_late(evidence: Evidence, ledger: str, body: object, time: float) -> bool:
    nearest = min(map(from_rfc3339, _DEADLINE.findall(str(body))), default=math.inf)
    return nearest - time < _LATE or evidence.outages.touch({ledger}, time, time)
