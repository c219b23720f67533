#!/usr/bin/env python3
"""Loses a custodian in the middle of trading. During its rebuild, replicas are killed and ledgers are cut off. Groups of five."""
import json, random, subprocess, sys, threading, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).parent.parent))
import kit
from kit import GROWTH, ISIN, say


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    stop, calm, sent = threading.Event(), threading.Event(), []

    def trading() -> None:
        while not stop.wait(0.02):
            names = [f"t{len(sent) + n}" for n in range(10)]
            sales = [kit.trade(name, "deliver", kit.ahead(600), quantity="1", amount="1.00") for name in names]
            results = net.must("alder", "instructions/batch", {"items": sales})["results"]
            items = [{**sale, "side": "receive", "ticket": one["ok"]["ticket"]} for sale, one in zip(sales, results) if "ok" in one]
            net.must("birch", "instructions/batch", {"items": items})
            sent.extend(names)
            stop.wait(0.4)

    def cut(ledger: str) -> None:
        ports = ", ".join(json.loads((node / "node.json").read_text())["loops"][0]["peerListen"].split(":")[1] for node in net.nodes(ledger))
        subprocess.run(["nft", "-f", "-"], text=True, input=f"table inet find {{\nchain out {{\ntype filter hook output priority 0\nmeta skgid 4242 tcp dport {{ {ports} }} drop\n}}\n}}\n")

    def faults() -> None:
        while not calm.is_set():
            ledger = random.choice(["alder", "csd"])
            cut(ledger)
            node = random.choice(net.nodes("harbor"))
            say(f"cut from {ledger}; killing {node.name}")
            time.sleep(random.uniform(2, 7))
            net.signal(node / "node.pid")
            net.launch(node, 4242)
            time.sleep(random.uniform(2, 5))
            subprocess.run(["nft", "delete", "table", "inet", "find"])

    backup = net.backup("harbor")
    load = threading.Thread(target=trading, daemon=True)
    load.start()
    time.sleep(12)
    net.restore("harbor", backup)
    stop.set()
    for node in net.nodes("harbor"):
        net.launch(node, 4242)
    chaos = threading.Thread(target=faults, daemon=True)
    chaos.start()
    for _ in range(3):
        if net.rebuild("harbor", 25).returncode == 0:
            break
    calm.set()
    chaos.join()
    net.rebuild("harbor", 40)
    net.resume("harbor")
    kit.within(60, lambda: not net.call("alder", "instructions?consistency=as_it_stands")[1].get("instructions"))
    net.cli("next-step", "--ledger", "harbor")
    net.cli("status")
    ends = kit.together(lambda name: (net.state("alder", name).get("status"), net.state("birch", name).get("status")), sent)
    count = ends.count(("settled", "settled"))
    got = [net.balance("alder", GROWTH, ISIN), net.balance("birch", GROWTH, ISIN), net.balance("harbor", "@alder", ISIN), net.balance("csd", "@harbor", ISIN)]
    want = [10_000 - count, 10_000 + count, 20_000 - count, 20_000 - count]
    return got != want or any(one.count("settled") == 1 for one in ends), f"{len(sent)} trades, {set(ends)}: {got} {want}"


kit.main(case, {**kit.TWO, "harbor": ("custodian", "csd", ""), "alder": ("institution", "harbor", "reserve")}, replicas=5, seconds=420)
