#!/usr/bin/env python3
"""Both roots and both parties are lost, so only a custodian knows of eight trades. Each is ended in another way."""
import sys, time
from decimal import Decimal
from pathlib import Path
sys.path.insert(0, str(Path(__file__).parent.parent))
import kit
from kit import GROWTH, INCOME, ISIN, say


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    lost = ("alder", "birch", "reserve", "csd")
    pairs = {}
    def pair(n: int, by_name: bool) -> tuple[kit.Json, kit.Json]:
        sale = kit.trade(f"t{n}", "deliver", kit.ahead(3000), quantity=str(n), amount=f"{n}00.00")
        if by_name:
            return {**sale, "by_name": True, "counterparty": "birch"}, {**sale, "side": "receive", "amount": f"{n}01.50", "by_name": True, "counterparty": "alder"}
        return sale, {**sale, "side": "receive"}
    for n in range(1, 9):
        pairs[n] = pair(n, n % 2 == 0)
    net.must("alder", "instructions", pairs[8][0])
    backups = dict(zip(lost, kit.together(net.backup, lost)))
    for n, (sale, purchase) in pairs.items():
        ticket = net.must("alder", "instructions", sale).get("ticket")
        if n % 2:
            purchase["ticket"] = ticket
        net.must("birch", "instructions", purchase)
        kit.need(net.outcome("alder", f"t{n}") == "settled" == net.outcome("birch", f"t{n}"), "not settled")
    want = [net.balance(l, GROWTH, a) for l in ("alder", "birch") for a in (ISIN, "USD")]
    net.lose(False, **backups)
    kit.together(net.resume, lost)
    hashes = {int(abs(Decimal(leg["amount"]))): leg["hash"] for leg in net.must("birch", "suspense")["legs"]}
    def show() -> None:
        for l in lost:
            page = net.must(l, "suspense")
            names = {h: n for n, h in hashes.items()}
            say(f"{l}: " + "; ".join(f"t{names.get(x['hash'])} " + " ".join(f"{k}={v}" for k, v in x.items() if k not in ("hash", "cut_off", "kind")) for x in page["legs"] + page["held"]))
        say([(l, a, net.balance(l, GROWTH, a)) for l in ("alder", "birch") for a in (ISIN, "USD")])
    def claim(l: str, n: int) -> None:
        status, body = net.ask(l, "claims", pairs[n][l == "birch"], tries=3)
        say(f"claim {l} t{n}: {status} {kit.code(body) or body.get('status')}")
    def decide(n: int, *more: str) -> None:
        net.cli("suspense", "decide", "--ledger", "reserve", "--as", "settled", *more, hashes[n])
    show()
    net.cli("suspense", "list", "--ledger", "reserve")
    claim("birch", 1); claim("birch", 2); claim("alder", 3); claim("alder", 4)
    show()
    decide(2); decide(2, "--asset", "USD", "--amount", "200.00"); decide(2, "--asset", "USD", "--amount", "200.00")
    decide(4); decide(4); decide(8)
    for n in (5, 6):
        decide(n, "--asset", "USD", "--amount", f"{n}00.00")
    show()
    for side, child in (("credit", "@alder"), ("debit", "@birch")):
        net.cli("suspense", "allocate", "--ledger", "reserve", "--side", side, "--to", child, hashes[6])
    for l in ("alder", "birch"):
        net.cli("suspense", "allocate", "--ledger", l, "--to", GROWTH, hashes[7])
    show()
    decide(7, "--asset", "USD", "--amount", "700.00")
    for _ in range(2):
        for n in pairs:
            for l in ("alder", "birch"):
                claim(l, n)
    show()
    for l in ("alder", "birch"):
        say([(n, (s := net.state(l, f"t{n}")).get("status"), s.get("settled_amount"), s.get("matched_amount")) for n in pairs])
    say(net.state("birch", "t2"))
    got = [net.balance(l, GROWTH, a) for l in ("alder", "birch") for a in (ISIN, "USD")]
    return got != want, f"{got} {want}"


kit.main(case, {**kit.TWO, "harbor": ("custodian", "csd", ""), "birch": ("institution", "harbor", "reserve")}, seconds=500)
