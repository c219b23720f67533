#!/usr/bin/env python3
"""Replaces replicas and keepers of groups of five under load, recovers one, and checks every answer against the balances."""
import shutil, sys, threading, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).parent.parent))
import kit
from kit import GROWTH, INCOME, ISIN, say


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    stop, sent, moved = threading.Event(), [], []

    def trading() -> None:
        while not stop.wait(0.1):
            name = f"t{len(sent)}"
            sale = kit.trade(name, "deliver", kit.ahead(900), quantity="1", amount="1.00")
            ticket = net.ask("alder", "instructions", sale, tries=200)[1]["ticket"]
            net.ask("birch", "instructions", {**sale, "side": "receive", "ticket": ticket}, tries=200)
            sent.append(name)

    def moving() -> None:
        while not stop.wait(0.05):
            status, body = net.ask("alder", "moves", {"reference": f"m{len(moved)}", "from": GROWTH, "to": INCOME, "asset": "USD", "amount": "1"}, tries=200)
            kit.need(status in (200, 201), body)
            moved.append(1)

    def serves(ledger: str, seconds: int = 40) -> None:
        if not kit.within(seconds, lambda: net.call(ledger, "balances")[0] == 200):
            net.cli("status"); net.cli("next-step", "--ledger", ledger)
            for node in net.nodes(ledger):
                say((node / "node.log").read_text()[-900:])
            raise kit.NoCase(f"{ledger} does not serve")
        say(f"{ledger} serves; {len(sent)} trades, {len(moved)} moves")

    ports = iter(range(7410, 9000, 10))

    def replace(ledger: str, places: list[int], *more: str) -> None:
        for place in places:
            net.signal(net.nodes(ledger)[place] / "node.pid")
        net.cli("next-step", "--ledger", ledger)
        for place in places:
            net.do("replace", "--ledger", ledger, "--replica", place, "--host", f"127.0.0.1:{next(ports)}", *more)
        net.cli("up")
        serves(ledger)

    threads = [threading.Thread(target=one, daemon=True) for one in (trading, moving)]
    for one in threads:
        one.start()
    replace("alder", [0, 1])
    replace("alder", [1, 2, 3], "--others-hold-the-data")
    replace("reserve", [0, 1, 2], "--others-hold-the-data")
    net.do("replace", "--ledger", "alder", "--keeper", "--host", f"127.0.0.1:{next(ports)}")
    replace("alder", [4])
    net.cli("status")
    net.cli("restart", "--ledger", "alder")
    net.cli("condition", "--ledger", "alder")
    net.kill("alder")
    net.cli("recover", "--ledger", "alder", "--wait", 60, "--hosts", ",".join(f"127.0.0.1:{next(ports)}" for _ in range(5)))
    serves("alder")
    stop.set()
    for one in threads:
        one.join()
    odd = [name for name in sent if not net.outcome("alder", name) == net.outcome("birch", name) == "settled"]
    got = net.balance("alder", INCOME, "USD"), net.balance("alder", GROWTH, ISIN), net.balance("birch", GROWTH, ISIN)
    want = 1_000_000 + len(moved), 10_000 - len(sent), 10_000 + len(sent)
    return odd or got != want, f"{odd} {got} {want}"


kit.main(case, replicas=5, seconds=500)
