#!/usr/bin/env python3
"""backups.md: an old profile may `resume` and `credential issue` only "until you have both resumed the ledger and run clear-alarms".

The operator resumes without stating a keeping time, clears the alarms, and later drains the ledger. An old script then runs.
In the control the operator had stated the keeping time."""
import kit


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    old = ("--ledger", "alder")
    backup = net.backup("alder")
    net.sell("alder", "birch", "t-1")
    net.lose(alder=backup)
    net.do("resume", *old, "--confirm-cards", *(("--postings-days", 400) if control else ()))
    net.do("new-profile", *old, "--out", "new.json")
    net.do("clear-alarms", *old)
    before = net.cli("credential", "issue", "gone-1", *old, "--role", "trader", "--out", "gone-1.json")
    net.do("drain", "--profile", "new.json")
    issued = net.cli("credential", "issue", "gone-2", *old, "--role", "trader", "--out", "gone-2.json")
    resumed = net.cli("resume", *old)
    draining = net.must("alder", "condition")["draining"]
    return issued.returncode == 0 or not draining, (
        f"after resume and clear-alarms the old profile's `credential issue` exits {before.returncode}. During the operator's own later drain "
        f"it exits {issued.returncode}, its `resume` exits {resumed.returncode}, and draining is {draining}")


kit.main(case)
