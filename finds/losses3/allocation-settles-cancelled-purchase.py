#!/usr/bin/env python3
"""A held purchase is open in the backup. In the lost span it is cancelled, and its successor settles under the same ticket, into another
securities account and from the same cash account. The institution is lost with its bank. The successor's claim gets `rebuild_conflict`,
and the operator allocates its legs to its accounts, as the runbook says. Which purchase is then settled? (T3)

In the control the two purchases have different cash accounts.
"""
import kit
from kit import GROWTH, INCOME, ISIN, need, say, trade

SHAPE: kit.Shape = {**kit.ONE, "bank": ("bank", "", "reserve"), "birch": ("institution", "csd", "bank")}


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    deadline, cash = kit.ahead(900), INCOME if control else GROWTH
    ticket = net.must("alder", "instructions", trade("sale", "deliver", deadline))["ticket"]
    net.must("birch", "instructions", trade("mistake", "receive", deadline, ticket=ticket, hold=True, cash_account=GROWTH))
    birch, bank = kit.together(net.backup, ("birch", "bank"))
    net.must("birch", "instructions/mistake/cancel", {})
    need(net.outcome("birch", "mistake") == "cancelled", "the mistake was not cancelled")
    right = trade("right", "receive", deadline, ticket=ticket, securities_account=INCOME, cash_account=cash)
    net.must("birch", "instructions", right)
    need(net.outcome("birch", "right") == "settled", "the purchase did not settle")

    net.lose(False, birch=birch, bank=bank)
    kit.together(net.resume, ("birch", "bank"))
    first = net.ask("birch", "claims", right)[1]
    say(f"the claim: {first}")
    need(kit.code(first) == "rebuild_conflict" or "0.6.0" in net.release.name, "the claim was not refused")
    legs = net.must("birch", "suspense")["legs"]
    for asset, account in ((ISIN, INCOME), ("USD", cash)) if legs else ():
        net.do("suspense", "allocate", legs[0]["hash"], "--asset", asset, "--to", account, "--ledger", "birch")
    mistake = net.outcome("birch", "mistake", 5)
    again = net.ask("birch", "claims?certain=true" if legs else "claims", right)[1]
    return mistake == "settled" or again.get("status") != "settled", (
        f"the cancelled purchase is {mistake}, and the claim of the one that settled gets {again.get('status') or again}")


kit.main(case, SHAPE, seconds=420)
