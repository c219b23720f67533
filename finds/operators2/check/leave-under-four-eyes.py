#!/usr/bin/env python3
"""`leave` with four eyes at both ledgers. The second person rejects a third of what is asked at first, and the move turns back once."""
import random, sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).parent.parent))
import kit
from kit import GROWTH, INCOME, ISIN, say


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    ledgers, seconds = ("alder", "birch"), {}
    for ledger in ledgers:
        seconds[ledger] = net.must(ledger, "credentials", {"name": "second", "role": "operator"})["token"]
        net.do("four-eyes", "--ledger", ledger, "--moves", "--payments")
    for turn in range(18):
        ran = net.cli("leave", "--ledger", "alder", "--to", net.dir / "clients/birch.json", *(["--back"] if turn in (2, 3) else []))
        if "is empty" in ran.stdout:
            break
        for ledger in ledgers:
            for one in net.must(ledger, "approvals", token=seconds[ledger])["approvals"]:
                word = "reject" if turn < 10 and random.random() < 0.3 else "approve"
                status, body = net.ask(ledger, "approvals", {"id": one["id"], "approve": word == "approve"}, seconds[ledger])
                say(f"{ledger} {word} {one.get('reference')}: {status} {kit.code(body)}")
    got = [net.balance("birch", account, asset) for account in (GROWTH, INCOME) for asset in (ISIN, "USD")]
    return got != [20_000, 2_000_000] * 2 or ran.returncode, str(got)


kit.main(case)
