#!/usr/bin/env python3
"""A keeper crashes, and one byte of a small ledger's log on its disk is changed. It starts again, and the ledger says that it is covered.
WAIT seconds later (30) every replica loses its disk. The control changes no byte. With LIVE=1 the keeper does not crash."""

import itertools
import os
import random
import threading
import time
import kit

WAIT, LIVE = int(os.environ.get("WAIT", 30)), os.environ.get("LIVE")


def case(net, control):
    nodes, keeper = net.nodes("alder"), net.keeper("alder")
    kit.need(net.covered("alder"), "alder is not covered")
    before, leader, profile = net.balance("alder"), net.leader("alder"), net.profile("alder")
    done = threading.Event()

    def write(who):
        link = net.connect("alder", profile["addresses"][leader], 10)
        for n in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            try:
                link.request("POST", "/v1/ledgers/alder/moves", kit.json.dumps(kit.move(f"m-{who}-{n}", "0.01")), {"Authorization": "Bearer " + profile["token"]})
                link.getresponse().read()
            except OSError:
                link.close()
            time.sleep(random.random() * 0.05)

    for who in range(10):
        threading.Thread(target=write, args=(who,), daemon=True).start()
    kit.need(kit.within(170, lambda: net.call("alder", "status")[1].get("applied_index", 0) > 3000, 1), "too few entries")
    done.set()
    kit.need(net.covered("alder"), "alder is not covered")
    # The keeper checks only the entries that its own log still notes, and 8 MiB of traffic ends that.
    for n in range(int(os.environ.get("BULK", 200))):
        net.must("alder", "moves/batch", {"items": [kit.move(f"b-{n}-{m}-" + "x" * 40, "0.01") for m in range(500)]})
    time.sleep(2)
    confirmed = net.balance("alder") - before
    kit.kill([] if LIVE else [keeper])
    data = keeper.folder / "data"
    kit.say("the keeper has " + ", ".join(f"{file.name[:5]} {file.stat().st_size >> 10} KiB" for file in sorted([*data.glob("ahead*"), *data.glob("alder/*")])))
    log = min(file for file in data.glob("alder/log-*") if file.stat().st_size > 1 << 20)
    if not control:
        with open(log, "r+b") as file:
            at = 0
            for _ in range(2800):
                file.seek(at + 4)
                at += 16 + int.from_bytes(file.read(4), "big")
            file.seek(at + 20)
            byte = file.read(1)[0]
            file.seek(at + 20)
            file.write(bytes([byte ^ 1]))
        kit.say(f"one bit is changed, {at >> 10} KiB into the log")
    keeper.start()
    time.sleep(4)
    kit.need(net.covered("alder"), "alder is not covered again")
    time.sleep(WAIT)
    kit.need(net.covered("alder"), "alder is not covered again")
    kit.say(f"{WAIT} s later: {net.brief('alder')}; the keeper has found damage: {'damaged' in keeper.log()}")
    kit.say(f"it still has that file: {log.exists()}")
    kit.kill(nodes)
    for node in nodes:
        node.wipe()
    kit.start(nodes)
    if net.serves("alder", 40):
        kept = kit.within(30, lambda: not isinstance(figure := net.balance("alder"), str) and figure) - before
        return kept != confirmed, f"alder serves with {kept} of {confirmed} moved"
    kit.say([line for line in keeper.log().splitlines() if "damaged" in line][:1])
    net.cli("recover", "--ledger", "alder", "--wait", 15, "--even-if-running")
    return not net.serves("alder", 2), f"alder was covered for {WAIT} s after the damage, and cannot be recovered: {net.brief('alder')}"


kit.main(case, seconds=450)
