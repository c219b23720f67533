#!/usr/bin/env python3
"""E1, E3, RA4: under four eyes, nothing is booked to accounts that no second person has seen. It needs one loss.

A payment from f1 is approved, and settles in the lost span. Its maker claims it with f2 as the paying account, which has the effect of a
move from f2 to f1. In the control the claim names f1."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    for fund in ("f1", "f2"):
        net.fund("alder", fund, dollars=5000)
    net.issue("alder", "bob", "operator")
    net.must("four-eyes", "--ledger", "alder", "--moves", "--payments")
    backup = net.backup("alder")
    terms = {"reference": "PAY", "currency": "USD", "amount": "5000.00", "deadline": kit.ahead(900)}
    ticket = net.get("birch", "instructions", terms | {"side": "receive", "cash_account": kit.GROWTH})["ticket"]
    payment = terms | {"side": "deliver", "cash_account": "f1", "ticket": ticket}
    net.get("alder", "instructions", payment)
    [waiting] = net.get("bob", "approvals")["approvals"]
    kit.say("bob approves: " + waiting["text"][:80])
    net.get("bob", "approvals", {"id": waiting["id"], "approve": True})
    kit.need(net.outcome("alder", "PAY") == "settled", "the payment should settle")

    desk = net.lose("alder", backup)
    kit.say(net.must("four-eyes", "--profile", net.file(desk), quiet=True).text)
    status, answer = net.ask(desk, "claims", payment | {"cash_account": "f1" if control else "f2"})
    kit.say(f"the claim gets {status} {answer}")
    moved = net.ask(desk, "moves", {"reference": "M", "from": kit.INCOME, "to": "f1", "asset": "USD", "amount": "1.00"})[0]
    kit.need(moved == 423, "the rule should still hold a move")
    held = [int(net.balance(desk, fund, "USD")) for fund in ("f1", "f2")]
    return held[1] != 5000, f"a move of 1.00 needs approval. The claim gets {status}, and f1 and f2 hold {held}, where the approved payment left [0, 5000]"


kit.main(case)
