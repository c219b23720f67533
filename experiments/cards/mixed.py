#!/usr/bin/env -S python3 -B
"""Upgrades a network of 0.5.0 one ledger at a time, and after each trades by name between all its institutions and funds.

Usage: experiments/cards/mixed.py OLD NEW. Each is a release, unpacked.
"""

import os
import subprocess
import sys
import tempfile
from datetime import UTC, datetime, timedelta
from itertools import count, product
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / ".ci"))

from calls import Api, require, run
from local_network import ACCOUNT, ISIN, LEDGERS, NETWORK, await_that, call

OLD, NEW = (Path(word).resolve() / "bin/tidewater" for word in sys.argv[1:])
FUNDS = "larch,institution,alder,alder\nmaple,institution,alder,alder\nrowan,institution,birch,birch\n"
PAIRS = list(product(("alder", "larch"), ("birch", "rowan")))
NOW = datetime.now(UTC)
LATER = str((NOW + timedelta(days=3)).date())
NUMBERS = count(1)

Json = dict[str, Any]


def side(reference: str, name: str, **more: object) -> Json:
    deadline = (NOW + timedelta(days=5)).isoformat(timespec="seconds")
    terms = {"isin": ISIN, "quantity": "1", "currency": "USD", "amount": "10.00", "deadline": deadline}
    return {"reference": reference, "side": name, "securities_account": ACCOUNT, **terms, **more}


def await_state(ledger: str, reference: str, field: str, value: str) -> None:
    state = lambda: call(ledger, f"instructions/{reference}")
    await_that(f"{reference} was {value} at {ledger}", lambda: state().get(field) == value, state)


def instruct(seller: str, buyer: str, has_id: bool, **sold: object) -> str:
    number = next(NUMBERS)
    reference = f"t{number}"
    terms = {"by_name": True, "quantity": str(number)} | ({"common_id": reference} if has_id else {})
    call(seller, "instructions", side(reference, "deliver", counterparty=buyer, **terms, **sold))
    call(buyer, "instructions", side(reference, "receive", counterparty=seller, **terms))
    return reference


def trade(pairs: list[tuple[str, str]]) -> int:
    ways = [(*way, has_id) for pair in pairs for way in (pair, pair[::-1]) for has_id in (False, True)]
    for reference, seller, buyer in [(instruct(*way), *way[:2]) for way in ways]:
        for ledger in (seller, buyer):
            await_state(ledger, reference, "status", "settled")
    return len(ways)


def give_cards(one: str, other: str, has_owner: bool = True) -> None:
    for at, whose in ((one, other), (other, one)):
        card = call(whose, "counterparties/card")
        call(at, "counterparties", card if has_owner else card | {"aliases": []})


def take_with_a_date(reference: str, issuer: str, taker: str, ticket: str | None = None) -> str:
    ticket = ticket or call(issuer, "instructions", side(reference, "deliver"))["ticket"]
    answer = Api(NETWORK / f"clients/{taker}.json").call("instructions", side(reference, "receive", ticket=ticket, settlement_date=LATER))
    return answer["error"]["code"] if "error" in answer else answer["status"]


def upgrade(ledger: str) -> None:
    run(NEW, "upgrade", "--ledger", ledger)
    print(f"{ledger} is upgraded, and {trade(PAIRS)} trades by name have settled since", flush=True)


def check() -> None:
    for pair in PAIRS:
        give_cards(*pair)
    # A pair with a channel of its own, whose fund must borrow boxes.
    give_cards("maple", "birch", has_owner=False)
    trade([*PAIRS, ("maple", "birch")])
    held = {pair: instruct(*pair, False, hold=True) for pair in [*PAIRS, ("maple", "birch")]}
    for (_, buyer), reference in held.items():
        await_state(buyer, reference, "matching", "matched")
    require(take_with_a_date("heard", "alder", "birch") == "scheduled", "0.5.0 refused a taker's date")
    await_state("alder", "heard", "settles_from", LATER)
    tickets = {issuer: call(issuer, "instructions", side(f"of-{issuer}", "deliver"))["ticket"] for issuer in ("alder", "birch")}

    upgrade("alder")
    print(f"a fund of 0.5.0 under it settled {sum(trade([('maple', 'birch')]) for _ in range(5))} over its own channel", flush=True)
    await_state("alder", "heard", "settles_from", LATER)
    dated = [
        take_with_a_date("of-alder", "alder", "birch", tickets["alder"]),
        take_with_a_date("of-birch", "birch", "alder", tickets["birch"]),
        take_with_a_date("new", "alder", "birch"),
    ]
    require(dated == ["scheduled", "ticket_mismatch", "ticket_mismatch"], f"the dated takes were {dated}")
    upgrade("rowan")
    require("needs_new_card" in run(NEW, "counterparty", "list", "--ledger", "maple"), "maple's operator cannot see its old card")
    give_cards("maple", "birch")
    upgrade("maple")
    upgrade("csd")
    trade([("maple", "birch")])
    for (seller, buyer), reference in held.items():
        run(NEW, "release", reference, "--ledger", seller)
        await_state(buyer, reference, "status", "settled")
    for ledger in ("csd", "reserve", "alder", "birch", "larch", "maple", "rowan"):
        alarms = call(ledger, "condition").get("alarms")
        require(not alarms, f"{ledger} has raised {alarms}")
    print("ALL SETTLED, with no alarm")


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        Path("ledgers.csv").write_text(LEDGERS + FUNDS)
        try:
            run(OLD, "up", "--network", "ledgers.csv")
            check()
        finally:
            subprocess.run([OLD, "down"], capture_output=True)


main()
