#!/usr/bin/env python3
"""DV7: no client can debit `corporate-actions/income`. It needs one loss.

That account has cash for a dividend. A payment from f1 settles in the lost span, and is claimed with that account as the payer. In the
control the claim names f1."""

import kit

INCOME = "corporate-actions/income"


def case(net: kit.Net, control: bool) -> kit.Verdict:
    net.fund("alder", "f1", dollars=500)
    net.get("csd", "corporate-actions", {"id": "div-1", "type": "dividend", "isin": kit.ISIN, "currency": "USD", "rate": "0.25",
                                         "record_date": kit.ahead(3600), "paying_ledger": "birch"})
    kit.need(kit.within(20, lambda: net.ask("alder", f"balances?account={INCOME}")[0] == 200), "the ledger should open the account")
    net.get("alder", "moves", {"reference": "IN", "from": kit.INCOME, "to": INCOME, "asset": "USD", "amount": "500.00"})
    backup = net.backup("alder")
    terms = {"reference": "PAY", "currency": "USD", "amount": "500.00", "deadline": kit.ahead(900)}
    ticket = net.get("birch", "instructions", terms | {"side": "receive", "cash_account": kit.GROWTH})["ticket"]
    payment = terms | {"side": "deliver", "cash_account": "f1", "ticket": ticket}
    status, answer = net.ask("alder", "instructions", payment | {"reference": "TRY", "cash_account": INCOME})
    kit.say(f"an instruction that pays from it gets {status} {answer}")
    kit.need(status >= 400, "that should be refused")
    net.get("alder", "instructions", payment)
    kit.need(net.outcome("alder", "PAY") == "settled", "the payment should settle")

    desk = net.lose("alder", backup)
    status, answer = net.ask(desk, "claims", payment | {"cash_account": "f1" if control else INCOME})
    kit.say(f"the claim gets {status} {answer}")
    left = net.balance(desk, INCOME, "USD")
    return left != 500, f"the claim gets {status}, {INCOME} has {left} of 500, and f1 has {net.balance(desk, 'f1', 'USD')}"


kit.main(case)
