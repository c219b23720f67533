"""Keepers that fail, ledgers that lose their disks or their power, and upgrades. All other checks span these too."""

from ..timeline import KEEPER_FAULTS, POWER_LOSS_ALL, REBUILT, UPGRADE, WIPED_ALL, Step
from .conservation import postings_match_outcomes
from .durability import RECOVERY, kept
from .evidence import Cases, Evidence
from .history import Instruction
from .settlement import in_time


def a_keeper_is_not_needed(evidence: Evidence) -> Cases:
    """Trades keep their deadlines while a keeper above them is paused, killed or wiped"""
    return in_time(evidence, _open_below(evidence, evidence.did(*KEEPER_FAULTS)))


def cover_is_told_truly(evidence: Evidence) -> Cases:
    """A leader that takes writes without its keeper does not claim cover, and has it again within a minute"""
    for step in evidence.did(*KEEPER_FAULTS):
        writes = (i for i in evidence.by_key.values() if i.ledger == step.ledger and i.first_sent > step.start + 0.1)
        went_on = min((i.acceptance.call.done for i in writes if i.acceptance), default=step.end)
        statuses = [c for c in evidence.answered("status") if c.ledger == step.ledger and c.reply["role"] == "leader"]
        covered = [call for call in statuses if call.reply["keeper"]["state"] == "covered"]
        false = [c for c in covered if went_on < c.sent and c.done < step.end and evidence.at_a_sound_replica(c)]
        yield f"{false[0]} says covered during {step}" if false else None
        due = evidence.outages.calm_for(evidence.network.relied_on(step.ledger), step.end, RECOVERY)
        yield None if any(step.end < call.sent < due for call in covered) else f"still uncovered after {step}"


def a_wipe_loses_nothing(evidence: Evidence) -> Cases:
    """What a covered ledger acknowledged outlives the loss of every replica's disk"""
    return kept(evidence, _written_before(evidence, evidence.did(WIPED_ALL)))


def a_power_loss_loses_nothing(evidence: Evidence) -> Cases:
    """What a ledger acknowledged outlives the loss of every write that its replicas had not synced"""
    return kept(evidence, _written_before(evidence, evidence.did(POWER_LOSS_ALL)))


def a_rebuild_finds_every_settlement(evidence: Evidence) -> Cases:
    """An agent that lost its machines while its keeper was behind has each settlement again, once"""
    return postings_match_outcomes(evidence, {step.ledger for step in evidence.did(REBUILT)})


def an_upgrade_keeps_deadlines(evidence: Evidence) -> Cases:
    """Trades keep their deadlines while a ledger above them is upgraded"""
    return in_time(evidence, _open_below(evidence, evidence.did(UPGRADE)))


def every_replica_is_upgraded(evidence: Evidence) -> Cases:
    """After a rolling upgrade, every replica of every ledger runs the same new rules"""
    if evidence.did(UPGRADE):
        old = {call.reply["rules"] for call in evidence.answered("upgrade") if call.purpose == "set-up"}
        last = {key: call.reply["rules"] for key, call in evidence.closing("upgrade").items()}
        new = set(last.values()) - old
        for key in ((ledger, replica) for ledger in evidence.network.ledgers for replica in evidence.replicas):
            yield None if old and {last.get(key)} == new else f"{key} runs {last.get(key)}, and began with {old}"


def _open_below(evidence: Evidence, steps: list[Step]) -> list[Instruction]:
    above = {ledger: evidence.network.relied_on(ledger) for ledger in evidence.network.ledgers}
    return [
        side
        for side in evidence.accepted
        if any(s.ledger in above[side.ledger] and side.first_sent < s.end and s.start < side.told for s in steps)
    ]


def _written_before(evidence: Evidence, steps: list[Step]) -> list[Instruction]:
    return [i for i in evidence.by_key.values() if any(s.ledger == i.ledger and i.first_sent < s.end for s in steps)]
