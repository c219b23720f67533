#!/usr/bin/env python3
"""B1, T1, T3, R12: books that a parent's bookmark would condemn must not refund what they had settled.

One fund delivers to another, and their institution decides. The receiver books it, and the deliverer is cut off just then.
The institution and its keeper go back to before the decision, and start while its parents cannot be reached.
CASE=root is the same at the depository, for a free delivery, with the receiver away too. CASE=one keeps the referee in reach.
With CASE=uncovered the keeper is only down, and comes back as it was.
In the control the parents can be reached at the start."""

import os
import shutil
import subprocess
import time

import kit
from kit import ENDED, ISIN, USD, leg, need, say, stamp, until, within

CASE = os.environ.get("CASE", "funds")
if CASE == "root":
    SHAPE, TOP, AWAY, ASSET, LEVEL = kit.ROOTS + [(name, "institution", "csd", "cb") for name in ("giver", "taker")], "csd", ["cb", "taker"], ISIN, {}
else:
    SHAPE = kit.ROOTS + [("alder", "institution", "csd", "cb")] + [(name, "institution", "alder", "alder") for name in ("giver", "taker")]
    TOP, AWAY, ASSET, LEVEL = "alder", ["csd"] if CASE == "one" else ["csd", "cb"], ISIN, {"internal": 1}


def case(release: str, control: bool) -> tuple[bool, str]:
    with kit.Net(release, SHAPE) as net:
        def status(ledger: str) -> str | None:
            return net.call(ledger, "instructions/T-1", query={"consistency": "as_it_stands"}, limit=1)[1].get("status")

        net.fund("giver", ASSET, {"main": 1000})
        net.open("taker", "main")
        group, keeper = net.group(TOP), net.keeper(TOP)
        machines = [keeper, *group]
        until(60, lambda: net.call(TOP, "status")[1].get("keeper", {}).get("state") == "covered", "cover")
        if CASE == "uncovered":
            keeper.kill()
            machines = group
            until(20, lambda: "uncovered" in net.alarms(TOP), "the ledger to be uncovered")
        deadline = time.time() + 30
        terms = {"reference": "T-1", "deadline": stamp(deadline)} | leg(ASSET, {"main": 100}) | LEVEL
        ticket = net.must("taker", "instructions", terms | {"side": "receive"})["ticket"]
        time.sleep(1)
        mend_taker = net.cut(group, net.group("taker"))
        net.must("giver", "instructions", terms | {"side": "deliver", "ticket": ticket})
        until(3, lambda: status("giver") == "locked", "the lock")
        time.sleep(0.5)
        mend_giver = net.cut(group, net.group("giver"))
        for process in machines:
            subprocess.run(["cp", "-a", process.folder, net.scratch / process.name], check=False)
        copied = time.time()
        mend_taker()
        until(10, lambda: status("taker") == "settled", "the receiver to settle")
        need(net.must("taker", "instructions/T-1")["status"] == "settled", "a fresh look-up")
        time.sleep(1 if CASE == "one" else 3)  # A parent logs a bookmark within 250 ms of the last.
        say(f"the receiver has settled, {time.time() - copied:.1f} s after the copy. The deliverer is {status('giver')}")
        for process in machines:
            process.kill()
        for process in machines:
            shutil.rmtree(process.folder)
            shutil.move(net.scratch / process.name, process.folder)
        net.mark([], dead=[process.gid for process in machines])
        for process in machines:
            process.gid += 2000
        net.mark(machines)
        mend_giver()
        mend_parents = (lambda: None) if control else net.cut(group, [one for parent in AWAY for one in net.group(parent)])
        for process in [keeper, *group]:
            process.start()
        within(max(45, deadline + 8 - time.time()), lambda: status("giver") in ENDED, 1)
        say(f"deliverer {status('giver')}, receiver {status('taker')}; {TOP} has {net.alarms(TOP)}, {net.call(TOP, 'status')[1].get('keeper')}")
        mend_parents()
        time.sleep(5)
        gave, took = (net.state(one, "T-1")["status"] for one in ("giver", "taker"))
        books = {one: net.call(one, "balances", query={"asset": ASSET, "levels": 0, "consistency": "as_it_stands"})[1].get("totals") for one in ("giver", "taker")}
        say(f"with its parents back {TOP} has {net.alarms(TOP)}, {net.call(TOP, 'status')[1].get('keeper')}; {books}")
        if took == "settled" and gave in ENDED and gave != "settled":
            return True, f"BROKEN B1, T1, R12: the receiver is `settled`, and the deliverer `{gave}`"
        return False, f"HELD: the receiver is `{took}`, and the deliverer `{gave}`"


kit.main(case)
