#!/usr/bin/env python3
"""A long payout meets failovers, emptied disks and a restart of the whole group, while shares and cash move. `isolated payout.py RELEASE SEED`."""

import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ISIN, USD, Net, dividend, flat, say, seconds, sleep_until, stamp, units, until

ACCOUNTS, HOLDERS, ACTIONS = 100_000, 800, 40
SMALL = {"tuning": {"segmentBytes": 65536, "logBytes": 262144, "retainedEntries": 64}}


def run(release: str, seed: int) -> bool:
    draw, broken, over, reads, faults = random.Random(seed), list[str](), threading.Event(), Counter[str](), list[str]()
    with Net(release, flat("alder", "keel") + [("fund", "institution", "alder", "alder")], settings=SMALL) as net:
        names = [f"g{n % 97}/a{n}" for n in range(ACCOUNTS)]
        net.open("alder", *names)
        held = {name: draw.randint(100, 9999) for name in draw.sample(names, HOLDERS)}
        net.fund("alder", ISIN, held)
        net.fund("fund", ISIN, {"main": 12345})
        net.fund("keel", USD, {"paying-agent": 10**12})
        record = time.time() + 18
        rates = {f"d{n}": draw.randint(1, 999) for n in range(ACTIONS)}
        for name, rate in rates.items():
            net.must("csd", "corporate-actions", dividend(name, stamp(record), f"0.{rate:03d}", payment_date=stamp(record + 4)))

        def churn() -> None:
            own = random.Random(seed)
            while not over.is_set():
                target = own.choice(names) if own.random() < 0.7 else net.reference("new")
                net.open("alder", target)
                net.call("alder", "moves", {"reference": net.reference("m"), "from": own.choice(list(held)), "to": target, "asset": ISIN, "amount": str(own.randint(1, 99))})
                time.sleep(0.05)

        def watch() -> None:
            """No balance goes back, and an entitlement that is `paid` has its cash."""
            own, last = random.Random(seed), Counter[str]()
            while not over.is_set():
                name = own.choice(list(held)[:8])
                status, page = net.once("alder", own.randrange(3), "balances", query={"asset": USD, "account": name, "levels": 0})
                if status == 200:
                    now = sum(units(total["balance"]) for total in page["totals"])
                    broken.extend([f"B7: {name} went from {last[name]} to {now}"] if now < last[name] else [])
                    last[name] = now
                reads[str(status)] += 1
                time.sleep(0.05)

        threads = [threading.Thread(target=work, daemon=True) for work in (churn, watch)]
        for thread in threads:
            thread.start()
        sleep_until(record)
        for name in rates:
            net.pay(name)
        until(90, lambda: net.balance("alder", USD, "g0") or net.balance("alder", USD, "g1"), "the pass to begin")
        while not all(one["status"] == "paid" for one in net.must("alder", "corporate-actions")["actions"]) and len(faults) < 12:
            kind, leader = draw.choice(("kill", "empty", "empty", "pause", "group", "isolate")), net.leader("alder")
            faults.append(kind)
            victims = net.group("alder") if kind == "group" else [leader]
            if kind == "pause":
                leader.send(signal.SIGSTOP)
                time.sleep(1.5)
                leader.send(signal.SIGCONT)
            elif kind == "isolate":
                mend = net.cut([leader], net.processes)
                time.sleep(1.5)
                mend()
            else:
                for victim in victims:
                    victim.kill()
                if kind == "empty":
                    shutil.rmtree(leader.folder / "data")
                for victim in victims:
                    victim.start()
            until(120, lambda: all(map(net.is_ready, victims)), "a replica to return")
        for name in rates:
            net.reach("alder", name, "paid")
            net.reach("fund", name, "paid")
        over.set()
        for thread in threads:
            thread.join()
        movements = net.must("alder", "statement", query={"from": stamp(record - 900)})["movements"]
        positions = Counter[str]()
        for row in movements:
            positions[row["account"]] += int(row["amount"]) if row["asset"] == ISIN and seconds(row["time"]) < round(record, 3) else 0
        paid = Counter((row["reference"], row["account"], units(row["amount"])) for row in movements if row.get("reference") in rates and not row["account"].startswith("corp"))
        owed = Counter((name, account, count * rate // 10) for name, rate in rates.items() for account, count in positions.items() if count * rate // 10 and account != "@fund")
        broken += [f"DV1: paid {list(paid - owed)[:3]}, owed {list(owed - paid)[:3]}"] if paid != owed else []
        broken += ["DV1: the fund"] if net.balance("fund", USD, "main") != sum(12345 * rate // 10 for rate in rates.values()) else []
        broken += ["DV3: cash is left in income"] if net.balance("alder", USD, "corporate-actions/income") else []
        broken += [f"alarms at {ledger}: {alarms}" for ledger in net.ledgers if (alarms := net.must(ledger, "condition")["alarms"])]
        broken += [f"R10: {p.folder.name}" for p in net.processes if not p.child or p.child.poll() is not None or "diverged" in (p.folder / "node.log").read_text()]
        times = [seconds(row["time"]) for row in movements if row.get("reference") in rates and row["asset"] == USD]
        say(f"{len(paid)} payments over {max(times) - min(times):.0f} s, faults {faults}, reads {dict(reads)}")
    print("\n".join(broken[:10]), f"{len(broken)} violations")
    return not broken


if __name__ == "__main__":
    sys.exit(0 if run(sys.argv[1], int(sys.argv[2])) else 1)
