#!/usr/bin/env python3
"""A check, and no find. While leaders are killed and paused (not in the control):

holds and releases with a CreDt race at three replicas, and the latest must stand; colleagues race opening positions, and one must be booked;
pools are reallocated at random, and their confirmations must add up to what was booked."""

import collections
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import kit

FUNDS = [f"f{n}" for n in range(6)]


def case(net: kit.Net, control: bool) -> kit.Verdict:
    faults: list[str] = []
    counts: collections.Counter[str] = collections.Counter()
    end = time.time()

    def post(name: str, path: str, body: object) -> tuple[int, object]:
        for _ in range(300):
            status, answer = net.call(name, path, body, random.randrange(3), random.choice((0.2, 5)))
            if status not in (0, 429, 503, 504):
                return status, answer
            time.sleep(0.1)
        raise kit.NoCase(f"no answer to {path}")

    def holds(n: int) -> None:
        post("alder", "messages", kit.sese023(f"H{n}", "DELI", 7000 + n, "1.00", "birch", common=f"H{n}"))
        asks = [random.random() < 0.5 for _ in range(5)]
        texts = [kit.sese030(f"H{n}-{at}", f"H{n}", held).replace("</AppHdr>", f"<CreDt>2027-01-01T00:00:0{at}Z</CreDt></AppHdr>")
                 for at, held in enumerate(asks)]
        order = random.sample(texts * 2, 10)
        answers = list(ThreadPoolExecutor(10).map(lambda text: kit.messages(post("alder", "messages", text)[1])[0], order))
        last = [one for text, one in zip(order, answers) if text == texts[-1]]
        if net.get("alder", f"instructions/H{n}")["held"] != asks[-1] or any(one.status() != "Cmpltd" for one in last):
            faults.append(f"H{n} {asks} {last}")

    def openings(n: int) -> None:
        post("alder", "accounts", {"account": f"o{n}"})
        asks = [(who, amount) for who in ("alder", "bob") for amount in ("1.00", "2.00")]
        answers = list(ThreadPoolExecutor(4).map(lambda ask: post(ask[0], "moves", {
            "reference": f"o{n} {ask[1]}", "from": kit.INCOME, "to": f"o{n}", "asset": "USD", "amount": ask[1], "opening": True})[0], asks))
        booked = [Decimal(ask[1]) for ask, status in zip(asks, answers) if status < 300]
        if booked != [Decimal(net.get("alder", f"balances?account=o{n}&asset=USD&levels=0")["totals"][0]["balance"])]:
            faults.append(f"o{n} {answers}")

    def pools(n: int) -> None:
        funds = random.sample(FUNDS, random.choice((2, 3, 4)))
        parts = [(fund, random.randint(2, 5), random.choice((fund, funds[0])), Decimal(random.randint(300, 900)) / 100) for fund in funds]
        texts = [kit.sese023(f"P{n}-{fund}", "RECE", units, f"{paid:.2f}", "birch", fund, cash=cash, pool=(f"P{n}", len(parts)), common=f"P{n}")
                 for fund, units, cash, paid in parts]
        post("alder", "messages", "".join(texts))
        request = net.get("alder", f"instructions/P{n}")["instruction"]
        for number in range(1, random.choice((2, 3))):
            for at in random.sample(range(len(parts)), random.choice((1, 2))):
                spare = random.choice([fund for fund in FUNDS if fund not in [part[0] for part in parts]])
                parts[at] = (random.choice((spare, parts[at][0])), parts[at][1], random.choice(FUNDS), parts[at][3])
            paid: collections.Counter[str] = collections.Counter()
            for part in parts:
                paid[part[2]] += int(part[3] * 100)
            request = {key: value for key, value in request.items() if key != "cash_account"} | {
                "reallocation": number, "securities_allocations": [{"account": part[0], "amount": str(part[1])} for part in parts],
                "cash_allocations": [{"account": account, "amount": f"{cents / 100:.2f}"} for account, cents in paid.items()]}
            status, answer = post("alder", "instructions", request)
            kit.need(status < 300, f"P{n}: {answer}")
        total = sum(part[3] for part in parts) + Decimal(random.choice((0, 37, -150))) / 100
        post("birch", "messages", kit.sese023(f"P{n}", "DELI", sum(part[1] for part in parts), f"{total:.2f}", "alder", common=f"P{n}"))
        again = kit.messages(post("alder", "messages", "".join(texts))[1])
        status_at_end = net.outcome("alder", f"P{n}", 60)
        told = kit.messages(net.get("alder", f"instructions/P{n}/confirmation"))
        if (status_at_end != "settled" or any(one.status().startswith("Rjctd") for one in again)
                or sorted((one.text(".//SfkpgAcct/Id") or "", int(one.text(".//SttldQty/Qty/Unit") or 0)) for one in told) != sorted(part[:2] for part in parts)
                or sum(Decimal(one.text("SttldAmt/Amt") or 0) for one in told) != total or len({one.text(".//AcctSvcrTxId") for one in told}) != len(told)):
            faults.append(f"P{n} {parts} {total} {again} {told}")
        confirmed.extend(told)

    def strike() -> None:
        while time.time() < end - 5:
            time.sleep(3)
            leaders = [n for n in range(3) if net.call("alder", "status", replica=n, timeout=1)[1].get("role") == "leader"]
            pid_file = net.nodes("alder")[leaders[0] if leaders else 0] / "node.pid"
            counts["faults"] += 1
            if counts["faults"] % 3 == 0:
                net.signal(pid_file)
                net.run("up", quiet=True)
            else:
                net.signal(pid_file, signal.SIGSTOP)
                time.sleep(1.5)
                net.signal(pid_file, signal.SIGCONT)

    def repeat(story: str) -> None:
        while time.time() < end:
            {"holds": holds, "openings": openings, "pools": pools}[story](counts[story])
            counts[story] += 1
            time.sleep(0.1)

    confirmed: list[kit.Message] = []
    net.issue("alder", "bob", "operator")
    for fund in FUNDS:
        net.fund("alder", fund, dollars=2000)
    end = time.time() + 60
    striker = threading.Thread(target=(lambda: None) if control else strike)
    striker.start()
    try:
        list(ThreadPoolExecutor(3).map(repeat, ("holds", "openings", "pools")))
    finally:
        striker.join()
    stated = {(part.findtext("SfkpgAcct/Id"), entry.findtext("AcctOwnrTxId"), entry.findtext("TxDtls/PstngAmt/Amt"))
              for page in kit.messages(net.get("alder", "statement?format=semt017")) for part in page.root.iter("SubAcctDtls")
              for entry in part.iter("Tx") if (entry.findtext("AcctOwnrTxId") or "").startswith("P")}
    if stated != {(one.text(".//SfkpgAcct/Id"), one.reference, one.text("SttldAmt/Amt")) for one in confirmed}:
        faults.append("semt.017 differs from the confirmations")
    for page in kit.messages(net.get("alder", "statement?format=camt054")):
        for entry in page.root.iter("Ntry"):
            shares = [Decimal(one.text or 0) for one in entry.findall("NtryDtls/TxDtls/Amt")]
            if shares and sum(shares) != Decimal(entry.findtext("Amt") or 0):
                faults.append(f"camt.054: an entry of {entry.findtext('Amt')} has details of {shares}: {[one.text for one in entry.iter('AcctOwnrTxId')]}")
    return bool(faults), f"{json.dumps(counts)}; {len(faults)} faults: {faults[:6]}"


kit.main(case)
