#!/usr/bin/env python3
"""A dividend has a payment time after its record date's cut-off. The depository extends that day past the payment time, and takes the
extension back. The action must then have the times that were announced, and its announcement must be safe to repeat.

In the control the extension ends before the payment time.
"""
import time

import kit
from kit import DIRECT, ISIN, ROOTS, say


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    cut_off = int(time.time()) + 3600
    terms = {"id": "div-1", "type": "dividend", "isin": ISIN, "currency": "USD", "rate": "0.25", "record_date": net.publish(cut_off),
             "payment_date": kit.stamp(cut_off + 3600), "paying_ledger": "keel-paying"}
    net.must("csd", "corporate-actions", terms)
    announced = net.action("csd", "div-1")["terms"]
    net.publish(cut_off + (1800 if control else 7200))
    say(f"extended: {net.action('csd', 'div-1')['terms']}")
    net.publish(cut_off)
    now, status = net.action("csd", "div-1")["terms"], net.ask("csd", "corporate-actions", terms)[0]
    return now != announced, f"announced {announced}; with the same calendar again it is {now}; the same announcement gets {status}"


kit.main(case, {**ROOTS, "alder": DIRECT, "keel-paying": DIRECT})
