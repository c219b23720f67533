#!/usr/bin/env python3
"""replace-replica.md, "When two machines of three are gone", with survivors that were paused, outside a pact, or in one."""
import signal, sys, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).parent.parent))
import kit
from kit import GROWTH, INCOME, say


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    def one(ledger: str) -> object:
        pids = [node / "node.pid" for node in net.nodes(ledger)]
        net.signal(pids[2], signal.SIGSTOP if ledger == "alder" else signal.SIGKILL)
        time.sleep(4)
        for n in range(20):
            net.move(ledger, f"m{n}", GROWTH, INCOME, "USD", 1)
        gone = (1, 2) if ledger == "cedar" else (0, 1)
        for place in gone:
            net.signal(pids[place])
        if ledger == "alder":
            net.signal(pids[2], signal.SIGCONT)
        elif ledger == "cedar":
            net.signal(pids[0])
        return gone

    ledgers = ("alder", "birch", "cedar")
    port = 7400
    for ledger, gone in zip(ledgers, kit.together(one, ledgers)):
        for place in gone:
            port += 10
            kit.need(net.run("replace", "--ledger", ledger, "--replica", place, "--host", f"127.0.0.1:{port}", "--others-hold-the-data").returncode == 0, "replace")
    net.cli("up")
    kit.within(30, lambda: all(net.call(ledger, "balances")[0] == 200 for ledger in ledgers))
    net.cli("status")
    got = [net.balance(ledger, INCOME, "USD") for ledger in ledgers]
    for ledger, figure in zip(ledgers, got):
        if figure != 1_000_020:
            net.cli("next-step", "--ledger", ledger)
            for node in net.nodes(ledger):
                say((node / "node.log").read_text()[-600:])
    return got != [1_000_020] * 3, str(got)


kit.main(case, {**kit.TWO, "cedar": kit.DIRECT}, seconds=400)
