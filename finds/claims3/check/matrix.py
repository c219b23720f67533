#!/usr/bin/env python3
"""Trades of every kind across a record time, judged by the manual's table. FAULTS=1 kills and pauses replicas meanwhile."""

import itertools
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ISIN, USD, Net, dividend, flat, leg, main, say, seconds, sleep_until, stamp, text, units


def strike(net: Net, stop: threading.Event) -> None:
    while not stop.wait(3):
        one = random.choice(net.processes)
        if random.random() < 0.5:
            one.kill()
            one.start()
            while not net.is_ready(one) and not stop.wait(0.3):
                pass
        else:
            one.send(signal.SIGSTOP)
            time.sleep(2)
            one.send(signal.SIGCONT)


def case(release: str, _: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch") + [("fund", "institution", "alder", "alder")], pack=1) as net:
        for one in ("alder", "birch", "fund"):
            net.fund(one, ISIN, {"a": 10**6, "b": 10**6})
            net.fund(one, USD, {"a": 10**9, "b": 10**9})
        net.introduce("alder", "birch")
        net.introduce("fund", "birch")
        record = time.time() + 32
        today, end = stamp(record)[:10], stamp(record + 200)
        yesterday = stamp(record - 3 * 86400)[:10]
        net.must("csd", "corporate-actions", dividend("plain", stamp(record), "0.333", paying_ledger="alder"))
        net.must("csd", "corporate-actions", dividend("ex", stamp(record), "0.333", paying_ledger="alder", ex_date=today))
        space = list(itertools.product(("name", "id", "ticket", "internal", "up"), ("", "s", "b", "sb"), (today, stamp(record + 3)), ("", "s", "b", "sb"), (today, yesterday),
                                       (0, 1, 2), (0, 1, 2), (False, True)))
        trades = []
        for n, (way, dated, date, struck, day, s_when, b_when, held) in enumerate(random.sample(space, 200)):
            by_name = way in ("name", "id")
            seller, buyer = {"internal": ("alder", "alder"), "up": ("fund", "alder")}.get(way) or random.choice([("alder", "birch"), ("birch", "fund"), ("fund", "birch")])
            trades.append(dict(n=n, way=way, dated=dated, date=date, struck=struck if by_name else "", day=day, when={"s": s_when, "b": b_when if by_name else max(s_when, b_when)},
                               held=held, at={"s": seller, "b": buyer}, by_name=by_name, bad=False, sent={}))

        def send(t: dict, side: str) -> None:
            quantity = 100 + t["n"]
            shares = {"a": 7, "b": quantity - 7} if (t["n"] + (side == "s")) % 3 == 0 else {"a" if side == "s" else "b": quantity}
            body = {"reference": f"{side}{t['n']}", "side": "deliver" if side == "s" else "receive", "deadline": end} | leg(ISIN, shares) | leg(USD, {"a" if side == "s" else "b": 1000 * quantity})
            body |= {"settlement_date": t["date"]} if side in t["dated"] else {}
            body |= {"trade_date": t["day"]} if side in t["struck"] else {}
            body |= {"hold": True} if t["held"] and side == "b" else {}
            body |= {"by_name": True, "counterparty": t["at"]["b" if side == "s" else "s"]} if t["by_name"] else {}
            body |= {"common_id": f"c{t['n']}"} if t["way"] == "id" else {}
            body |= {"ticket": t["ticket"]} if side == "b" and not t["by_name"] else {}
            body |= {"internal": int(t["way"] == "up" and side == "s")} if t["way"] in ("internal", "up") else {}
            status, reply = net.call(t["at"][side], "instructions", body)
            if status >= 300:
                t["bad"] = True
                say(f"refused {t['way']} {status} {str(reply)[:150]}")
                return
            t["ticket"], t["sent"][side] = t.get("ticket") or reply.get("ticket"), time.time()
            status, again = net.call(t["at"][side], "instructions", body)
            if status != 200:
                say(f"REPEAT {status} {again} {t}")

        def wave(number: int) -> None:
            def both(t: dict) -> None:
                for side in "sb":
                    if t["when"][side] == number and not t["bad"]:
                        send(t, side)
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(both, trades))
            say(f"wave {number} done at {time.time() - record:.1f}")

        from concurrent.futures import ThreadPoolExecutor
        stop = threading.Event()
        striker = threading.Thread(target=strike, args=(net, stop))
        if os.environ.get("FAULTS"):
            striker.start()
        try:
            wave(0)
            sleep_until(record - 9)
            wave(1)
            sleep_until(record + 2)
            wave(2)
            trades = [t for t in trades if not t["bad"]]
            for t in trades:
                if t["held"]:
                    net.control(t["at"]["b"], f"b{t['n']}", "release")
            ends = {(t["n"], side): net.outcome(t["at"][side], f"{side}{t['n']}") for t in trades for side in "sb"}
        finally:
            stop.set()
            if striker.is_alive():
                striker.join()
        wrong = 0
        for action in ("plain", "ex"):
            listed: dict[str, list] = {}
            for one in ("alder", "birch", "fund"):
                query = {"id": action, "limit": 7}
                while True:
                    page = net.must(one, "corporate-actions/claims", query=query)
                    for row in page["claims"]:
                        entry = listed.setdefault(row["reference"], [row["owes"], bool(row.get("in_doubt")), 0])
                        entry[2] += units(row["amount"])
                    if not page.get("next_cursor") and not page.get("next"):
                        break
                    query["cursor"] = page.get("next_cursor") or page["next"]
            for t in trades:
                late = seconds(ends[t["n"], "s"]["timeline"]["cutoff_at"]) > record
                if action == "ex" and t["struck"]:
                    entitled = t["day"] < today
                elif not late:
                    entitled = True
                elif t["dated"] if t["by_name"] else "s" in t["dated"]:
                    entitled = t["date"] == today
                elif t["by_name"]:
                    entitled = max(t["when"].values()) < 2
                else:
                    entitled = False if t["when"]["s"] == 2 else None
                cents = (100 + t["n"]) * 333 // 10
                want = [None, None] if entitled is (not late) else [[late, entitled is None, cents], [not late, entitled is None, cents]]
                got = [listed.get(f"{side}{t['n']}") for side in "sb"]
                if got != want:
                    wrong += 1
                    sent = {side: round(at - record, 1) for side, at in t["sent"].items()}
                    say(f"{action} {t['way']} dated={t['dated']}:{t['date']} struck={t['struck']} when={t['when']} {sent} held={t['held']} late={late} got {got} want {want}")
            say(f"{action}: {len(listed)} listed")
        return bool(wrong), f"{wrong} wrong among {len(trades)} trades"


main(case)
