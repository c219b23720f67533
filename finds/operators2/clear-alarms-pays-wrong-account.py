#!/usr/bin/env python3
"""An institution loses a move of shares. Its operator follows "After a loss" to step 7, which "only clears the alarms". The desk has
entered the move anew by then, and it waits for a second person while a record time passes. Is the payout held? (DV11, DV1)

The control leaves step 7 out.
"""
from decimal import Decimal

import kit
from kit import DIRECT, GROWTH, INCOME, ISIN, need


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    def action(ledger: str) -> kit.Json:
        listed = net.ask(ledger, "corporate-actions?consistency=as_it_stands")[1].get("actions", [])
        return dict(listed[0]) if listed else {}

    def enter_move() -> None:
        move = {"reference": "switch", "from": GROWTH, "to": INCOME, "asset": ISIN, "amount": "10000"}
        need(net.ask("alder", "moves", move)[0] == 423, "the move does not wait for approval")

    second = net.second_operator("alder")
    net.do("four-eyes", "--ledger", "alder", "--moves")
    backup = net.backup("alder")
    enter_move()
    net.approve_all(second)
    need(net.balance("alder", GROWTH, ISIN) == 0, "the move was not booked")
    net.lose(alder=backup)
    net.resume("alder")
    net.do("new-profile", "--profile", second, "--out", "second-restored.json")
    enter_move()
    if not control:
        net.do("clear-alarms", "--ledger", "alder")

    net.must("csd", "corporate-actions", {"id": "div-1", "type": "dividend", "isin": ISIN, "currency": "USD", "rate": "0.25",
                                          "record_date": kit.ahead(18), "paying_ledger": "keel-paying"})
    need(kit.within(60, lambda: action("alder").get("status") == "recorded"), "the dividend was not recorded")
    net.approve_all("second-restored.json")
    net.must("csd", "corporate-actions/pay", {"id": "div-1", "total": f"{Decimal(action('csd')['position']) / 4:.2f}"})
    need(kit.within(60, lambda: action("alder")["status"] == "paid" or action("alder").get("waits_for") == "confirmation"),
         f"the dividend is neither paid nor held: {action('alder')}")
    cash = [str(net.balance("alder", account, "USD")) for account in (GROWTH, INCOME)]
    return cash[0] != "1000000.00", (f"the dividend is {action('alder')['status']}. The account that was emptied before the loss has "
                                     f"USD {cash[0]}, and the holder {cash[1]}; both had 1000000.00")


kit.main(case, {**kit.ONE, "keel-paying": DIRECT})
