#!/usr/bin/env python3
"""Dated trades in parts, and a dividend, go through a cut-off and the next day's opening under faults. `isolated midnight.py RELEASE SEED`."""

import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ENDED, ISIN, USD, Json, Net, Zone, dividend, flat, order, say, seconds, sleep_until, stamp, units, until, within

COUNT, SMALL = 60, {"tuning": {"segmentBytes": 16384, "logBytes": 65536, "retainedEntries": 64}}


def strike(net: Net, draw: random.Random, end: float, faults: list[tuple[float, str, str]]) -> None:
    while time.time() < end:
        kind, ledger = draw.choice(("kill", "empty", "empty", "pause", "isolate", "link")), draw.choice(("alder", "birch", "alder", "birch", "csd", "cb"))
        victim = net.leader(ledger)
        faults.append((time.time(), kind, ledger))
        if kind in ("kill", "empty"):
            victim.kill()
            if kind == "empty":
                shutil.rmtree(victim.folder / "data")
            victim.start()
        elif kind == "pause":
            victim.send(signal.SIGSTOP)
            time.sleep(2)
            victim.send(signal.SIGCONT)
        else:
            mend = net.cut([victim], net.processes) if kind == "isolate" else net.cut(net.group(draw.choice(("alder", "birch"))), net.group(draw.choice(("csd", "cb"))))
            time.sleep(draw.choice((1, 3, 9)))
            mend()
        until(90, lambda: net.is_ready(victim), "a replica to return")


def run(release: str, seed: int) -> bool:
    draw, broken, seen = random.Random(seed), [], Counter[str]()

    def demand(promise: str, holds: object, *what: object) -> None:
        seen[promise] += 1
        if not holds:
            broken.append(f"BROKEN {promise}: " + " ".join(map(str, what)))

    with Net(release, flat("alder", "birch", "keel"), settings=SMALL) as net:
        for ledger in ("alder", "birch"):
            net.fund(ledger, ISIN, {"store": 10**7})
            net.fund(ledger, USD, {"store": 10**11})
            net.open(ledger, *(f"a{n}" for n in range(COUNT)))
            net.allow_parts(ledger)
        net.end_pauses("alder")
        net.fund("keel", USD, {"paying-agent": 10**11})
        net.introduce("alder", "birch")
        cut_off = int(time.time()) + 40
        opening = cut_off + 8
        zone = Zone(opening, 0)
        today = zone.day()
        net.publish(cut_off, zone)
        net.must("csd", "corporate-actions", dividend("div", today, payment_date=zone.day(opening + 1)))
        end = opening + 35

        def deal(n: int) -> Json:
            own, account, size = random.Random(f"{seed} {n}"), f"a{n}", 1600 + 16 * n
            ends = own.sample(("alder", "birch"), 2)
            cents, stated = size * 100 + own.randint(0, 99), own.choice((None, None, None, 0, 1))
            short = own.choice(((0,), (0,), (0,), (0, 1), (1,)))
            stakes = ((ISIN, size), (USD, cents))
            for side in (0, 1):
                net.move(ends[side], "store", account, stakes[side][0], stakes[side][1] // 4 + 1 if side in short else stakes[side][1])
                terms: Json = {"settlement_date": today, "least_part": str(size // own.choice((8, 16))), "priority": own.choice((0, 0, 5))}
                terms |= {"deadline": stamp(end + 10)} if stated == side else {}
                net.must(ends[side], "instructions", order(ends[1 - side], account, ("deliver", "receive")[side], account, size, cents, **terms))
            if 1 in short:  # It must expect the cash, or it would not go in parts.
                net.must(ends[1], "instructions", {"reference": f"x{n}", "side": "receive", "currency": USD, "amount": "9999.00", "cash_account": account, "deadline": stamp(end + 10), "hold": True})
            for moment in sorted([cut_off - 6.75 + own.uniform(-3, 1), own.uniform(cut_off - 20, opening + 3)]):
                sleep_until(moment)
                for side in short:
                    net.move(ends[side], "store", account, stakes[side][0], stakes[side][1] // 4 + 1)
                if own.random() < 0.2:
                    ledger = own.choice(ends)
                    net.call(ledger, f"instructions/{account}/hold", {}, {"hold_revision": net.state(ledger, account).get("hold_revision", 0)})
            sleep_until(opening + own.uniform(-3, 4))
            for side in short:
                net.move(ends[side], "store", account, stakes[side][0], stakes[side][1] // 4 + 1)
            for ledger in ends:
                if (state := net.state(ledger, account)).get("held"):
                    net.call(ledger, f"instructions/{account}/release", {}, {"hold_revision": state["hold_revision"]})
            return {"ends": ends, "account": account, "size": size, "cents": cents, "stated": stated, "short": short}

        for ledger in ("birch",):
            net.must(ledger, "pause", {"policy": "off"}, {"pause_revision": net.must(ledger, "pause")["pause_revision"]})
        faults: list[tuple[float, str, str]] = []
        striker = threading.Thread(target=strike, args=(net, draw, opening + 8, faults))
        striker.start()
        with ThreadPoolExecutor(COUNT + 1) as pool:
            paying = pool.submit(lambda: (sleep_until(cut_off), net.pay("div")))
            deals = list(pool.map(deal, range(COUNT)))
            paying.result()
        striker.join()
        within(60, lambda: all(net.state(at, one["account"])["status"] in ENDED for one in deals for at in one["ends"]), 1)
        for ledger in ("alder", "birch"):
            net.reach(ledger, "div", "paid")
        moved: dict[tuple[str, str], list[Json]] = defaultdict(list)
        fails: dict[tuple[str, str], list[Json]] = defaultdict(list)
        decided = {row["hash"]: seconds(row["time"]) for row in net.must("cb", "statement", query={"from": stamp(cut_off - 900)})["movements"] if "hash" in row}
        for ledger in ("alder", "birch"):
            positions = Counter[str]()
            for row in net.must(ledger, "statement", query={"from": stamp(cut_off - 900)})["movements"]:
                moved[ledger, row.get("reference", "")].append(row)
                if row["asset"] == ISIN and decided.get(row.get("hash", ""), seconds(row["time"])) < cut_off:
                    positions[row["account"]] += int(row["amount"])
            paid = {row["account"]: units(row["amount"]) for row in moved[ledger, "div"] if not row["account"].startswith("corp")}
            demand("DV1", paid == {account: 25 * held for account, held in positions.items() if held}, ledger, paid, positions)
            demand("DV4", all(seconds(row["time"]) >= opening for row in moved[ledger, "div"]), "paid early", ledger)
            for row in net.must(ledger, "fails")["fails"]:
                fails[ledger, row["reference"]].append(row)
            demand("alarms", not net.must(ledger, "condition")["alarms"], ledger, net.must(ledger, "condition")["alarms"])
        for one in deals:
            states = [net.must(at, f"instructions/{one['account']}") for at in one["ends"]]
            parts = [[(p["hash"], p["quantity"], p["amount"]) for p in state.get("parts", {}).get("settled", [])] for state in states]
            demand("PT5", parts[0] == parts[1], one, parts)
            demand("D3", all(state["status"] == "settled" for state in states), one, [(s["status"], s.get("waiting"), len(p)) for s, p in zip(states, parts)])
            seen["parts"] += len(parts[0])
            for side, at in enumerate(one["ends"]):
                rows = moved[at, one["account"]]
                if states[side]["status"] == "settled":
                    demand("B1", (sum(abs(units(r["amount"])) for r in rows if r["asset"] == ISIN), sum(abs(units(r["amount"])) for r in rows if r["asset"] == USD)) == (one["size"], one["cents"]), one)
                demand("D2", not any(cut_off < decided[r["hash"]] < opening for r in rows), "settled at night", one)
                rest = one["size"] - sum(abs(int(r["amount"])) for r in rows if r["asset"] == ISIN and decided[r["hash"]] <= cut_off)
                wanted = [str(rest)] if rest and one["stated"] is None else []
                demand("D5", [row["quantity"] for row in fails[at, one["account"]]] == wanted, one, at, wanted, fails[at, one["account"]])
                seen.update(row["cause"] for row in fails[at, one["account"]])
            claims = [[(row["quantity"], row["amount"]) for row in net.must(at, "corporate-actions/claims", query={"id": "div", "limit": 1000})["claims"] if row["reference"] == one["account"]] for at in one["ends"]]
            demand("DV8", claims[0] == claims[1] and [c[0] for c in claims[0]] == [str(rest)] * bool(rest), one, rest, claims)
        for process in net.processes:
            demand("R10", process.child and process.child.poll() is None and "diverged" not in (process.folder / "node.log").read_text(), process.folder.name)
    say(f"{dict(seen)} {[(round(at - cut_off), kind, ledger) for at, kind, ledger in faults]}")
    print("\n".join(line[:700] for line in broken[:15]), f"\n{len(broken)} violations")
    return not broken


if __name__ == "__main__":
    sys.exit(0 if run(sys.argv[1], int(sys.argv[2])) else 1)
