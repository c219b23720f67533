#!/usr/bin/env python3
"""Promise 5 and keeper.md, "A start": a covered ledger whose referee is silent at its start "waits for the referee".

alder restarts whole, on its own disks, while the depository is out of reach. Its referee (cb) is out of reach too, but comes back as soon
as alder has a leader. A payment between two funds needs only alder and cb. In the control the referee is in reach at the start."""

import time
import kit
from kit import *

SHAPE = ROOTS + [("alder", "institution", "csd", "cb"), ("f1", "institution", "alder", "alder"), ("f2", "institution", "alder", "alder")]


def case(release, control):
    with kit.Net(release, SHAPE) as net:
        net.fund("f1", USD, {"main": 10000})
        net.open("f2", "main")
        g = net.group("alder")
        until(60, lambda: net.call("alder", "status")[1].get("keeper", {}).get("state") == "covered", "cover")

        def seen():
            lead = net.leader("alder")
            s = net.once("alder", lead.replica, "status")[1] if lead else {}
            return (s.get("alarms", {}), s.get("keeper"))
        mend_cb, mend_csd = ((lambda: None) if control else net.cut(g, net.group("cb")), net.cut(g, net.group("csd")))
        for p in g:
            p.kill()
        for p in g:
            p.start()
        until(90, lambda: net.leader("alder") and (control or "parent_unheard" in seen()[0]), "the start")
        say(f"after the start: {seen()}")
        mend_cb()
        served = within(40, lambda: net.call("alder", "accounts", {"account": "x"}, limit=1)[0] in (200, 201), 1)
        say(f"with the referee back: served={served} {seen()}")
        terms = {"reference": "P", "deadline": stamp(time.time() + 20), "internal": 1} | leg(USD, {"main": 100})
        ticket = net.must("f2", "instructions", terms | {"side": "receive"})["ticket"]
        net.must("f1", "instructions", terms | {"side": "deliver", "ticket": ticket})
        within(25, lambda: net.state("f1", "P")["status"] in ENDED, 1)
        paid = net.state("f1", "P")["status"]
        say(f"the funds' payment is {paid}; f1's fresh cash balance: {net.balance('f1', USD)}")
        mend_csd()
        say(f"with the depository back: served={within(30, lambda: net.call('alder', 'accounts', {'account': 'x'}, limit=1)[0] in (200, 201), 1)} {seen()}")
        return (not served, f"{('HELD' if served else 'BROKEN')}: keeper and referee answer; alder served={served}, payment {paid}")


kit.main(case)
