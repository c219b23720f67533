#!/usr/bin/env python3
"""T17: short instructions are funded by priority, then size, then age. One credit an account comes beside a fault. `isolated order.py RELEASE SEED ROUNDS`."""

import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ISIN, USD, Json, Net, flat, leg, say, stamp, text, until, within

SMALL = {"tuning": {"segmentBytes": 16384, "logBytes": 65536, "retainedEntries": 64}}


def play(net: Net, draw: random.Random, fault: str, policy: str) -> int:
    net.must("alder", "pause", {"policy": policy}, {"pause_revision": net.must("alder", "pause")["pause_revision"]})
    accounts, deadline = {net.reference("a"): draw.choice((ISIN, USD)) for _ in range(16)}, stamp(time.time() + 55)
    net.open("alder", *accounts)
    own: list[Json] = []
    theirs: list[Json] = []
    lines: dict[str, list[tuple[int, int, int, str, str]]] = {account: [] for account in accounts}
    for account, asset in accounts.items():
        for age in range(6):
            name, size, priority, free = f"{account}-{age}", draw.choice((20, 30, 50, 80)), draw.choice((0, 0, 3, 9)), draw.random() < 0.35
            sells, other = free or asset == ISIN, USD if asset == ISIN else ISIN
            head = {"reference": name, "common_id": name, "by_name": True, "deadline": deadline}
            own.append(head | {"side": "deliver" if sells else "receive", "counterparty": "birch", "priority": priority} | leg(asset, {account: size}) | ({} if free else leg(other, {"store": 7})))
            theirs.append(head | {"side": "receive" if sells else "deliver", "counterparty": "alder"} | leg(asset, {"store": size}) | ({} if free else leg(other, {"store": 7})))
            lines[account].append((-priority, size, age, name, "free" if free else "trade"))
    net.batch("alder", "instructions", own)
    net.batch("birch", "instructions", theirs)
    until(25, lambda: all(net.state("alder", one["reference"])["matching"] == "matched" for one in own), "the matches", 0.5)
    time.sleep(2)
    credits, wanted = {account: draw.randint(40, 200) for account in accounts}, set()
    for account, left in credits.items():
        for _, size, _, name, _ in sorted(lines[account]):
            if size <= left:
                left -= size
                wanted.add(name)
    kind, _, at = fault.partition(":")
    victim = net.leader(at or "alder")
    with ThreadPoolExecutor(1) as pool:
        sent = pool.submit(net.batch, "alder", "moves", [{"reference": net.reference(), "from": "store", "to": account, "asset": asset, "amount": text(asset, credits[account])} for account, asset in accounts.items()])
        time.sleep(draw.uniform(0, 0.08))
        if kind == "pause":
            victim.send(signal.SIGSTOP)
            time.sleep(3)
            victim.send(signal.SIGCONT)
        elif kind != "none":
            victim.kill()
            if kind == "empty":
                shutil.rmtree(victim.folder / "data")
            time.sleep(3)
            victim.start()
        sent.result()

    def settled() -> set[str]:
        return {one["reference"] for one in own if net.state("alder", one["reference"])["status"] == "settled"}

    within(22, lambda: settled() == wanted, 1)
    got = settled()
    wrong = [account for account, line in lines.items() if any((row[3] in got) != (row[3] in wanted) for row in line)]
    say(f"{fault}, pause {policy}: {len(got)} settled, {len(wrong)} of {len(accounts)} accounts out of order")
    for account in wrong[:3]:
        print("   ", accounts[account], credits[account], [(-row[0], row[1], row[2], row[4], row[3] in got) for row in sorted(lines[account])], flush=True)
    until(60, lambda: net.is_ready(victim), "the replica to return")
    return len(wrong)


if __name__ == "__main__":
    with Net(sys.argv[1], flat("alder", "birch"), settings=SMALL) as network:
        for holder in ("alder", "birch", "alder"):
            network.fund(holder, ISIN, {"store": 10**7})
            network.fund(holder, USD, {"store": 10**9})
        network.introduce("alder", "birch")
        dice = random.Random(sys.argv[2])
        faults = "none none kill:alder empty:alder kill:birch pause:cb pause:birch kill:csd".split()
        total = sum(play(network, dice, faults[n % len(faults)], ("off", "full")[(n + n // len(faults)) % 2]) for n in range(int(sys.argv[3])))
    sys.exit(1 if total else 0)
