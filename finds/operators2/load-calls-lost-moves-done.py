#!/usr/bin/env python3
"""A file of positions waits for approval in the backup, and is approved and booked in the lost span. After the loss the desk loads
it again, as "Instruct anew" tells it to. Does `load` tell the truth? (SU1, SU3, A13)

The control takes the backup just before the first `load`.
"""
import kit
from kit import GROWTH, ISIN, need


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    second = net.second_operator("alder")
    net.do("four-eyes", "--ledger", "alder", "--moves")
    (net.scratch / "positions.csv").write_text(f"account,asset,amount\nfund-a,{ISIN},300\nfund-b,{ISIN},700\n")
    (net.scratch / "moves.csv").write_text(f"reference,from,to,asset,amount\nfee-1,{GROWTH},fund-a,USD,50.00\n")
    loads = (("load", "positions", "positions.csv", "--from", GROWTH), ("load", "moves", "moves.csv"))
    backup = net.backup("alder")
    for words in loads:
        net.cli(*words, "--ledger", "alder")
    if not control:
        backup = net.backup("alder")
    net.approve_all(second)
    need(net.balance("alder", "fund-b", ISIN) == 700, "the approved moves were not booked")
    net.lose(alder=backup)
    profile = net.resume("alder")
    net.do("new-profile", "--profile", second, "--out", "second-restored.json")
    ran = [net.cli(*words, "--profile", profile) for words in loads]
    if net.must("alder", "approvals")["approvals"]:
        net.approve_all("second-restored.json")
        ran = [net.cli(*words, "--profile", profile) for words in loads]
    net.cli("move", "--profile", profile, "--reference", "fee-1", "--from", GROWTH, "--to", "fund-a", "--asset", "USD", "--amount", "50.00")
    got = [net.balance("alder", *place) for place in (("fund-a", ISIN), ("fund-b", ISIN), ("fund-a", "USD"))]
    codes = [one.returncode for one in ran]
    return 0 in codes and got != [300, 700, 50], f"the loads exit {codes}, and the accounts hold {list(map(str, got))} of 300, 700 and 50"


kit.main(case, kit.ONE)
