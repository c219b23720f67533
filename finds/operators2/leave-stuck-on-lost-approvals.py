#!/usr/bin/env python3
"""The new ledger of a `leave` is lost while the last step waits for a second person. Does `leave` still finish? (LV1, LV3)

The control takes the backup just before the run that asks for those approvals.
"""
import kit
from kit import GROWTH, INCOME, ISIN, need


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    second = net.second_operator("birch")
    net.do("four-eyes", "--ledger", "birch", "--moves")
    backup = net.backup("birch")
    first = net.cli("leave", "--ledger", "alder", "--to", net.dir / "clients/birch.json")
    need("a second person at birch" in first.stdout, "leave did not wait for approval")
    if not control:
        backup = net.backup("birch")
    net.lose(birch=backup)
    profile = net.resume("birch")
    net.do("new-profile", "--profile", second, "--out", "second-restored.json")
    for leg in net.must("birch", "suspense")["legs"]:
        client = net.must("birch", "whoami")["client"]
        transit = f"leave-transit/in/alder/{net.must('alder', 'whoami')['client']}/{client}"
        net.open("birch", transit)
        net.do("suspense", "allocate", leg["hash"], "--to", transit, "--ledger", "birch")
    for _ in range(3):
        last = net.cli("leave", "--ledger", "alder", "--to", profile)
        if "a second person" in last.stdout:
            net.approve_all("second-restored.json")
    got = [net.balance("birch", account, ISIN) for account in (GROWTH, INCOME)]
    net.cli("lost", "--profile", profile)
    return got != [20_000, 20_000], f"leave exits {last.returncode}, and the accounts hold {got}; each should hold 20000"


kit.main(case)
