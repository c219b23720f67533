#!/usr/bin/env python3
"""SU3, UP4: "An account gets one opening position in each asset, whoever loads it". It needs an upgrade, and $PREVIOUS_RELEASE (0.6.0).

Under 0.6.0 the depository loads an issuer's position, and the issuer hands it all on. After the upgrade a colleague loads the same file.
In the control the upgrade comes first."""

import os

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    load = ("load", "positions", net.write("p.csv", f"account,asset,amount\nfloat,{kit.ISIN},1000\n"), "--issue", "--profile")
    if control:
        net.must("upgrade", "--ledger", "csd")
    net.must(*load, net.file("csd"), release=None if control else os.environ["PREVIOUS_RELEASE"])
    net.get("csd", "accounts", {"account": "holder"})
    net.get("csd", "moves", {"reference": "placed", "from": "float", "to": "holder", "asset": kit.ISIN, "amount": "1000"})
    if not control:
        net.must("upgrade", "--ledger", "csd")
    net.must(*load, net.file("csd"))
    kit.need(net.balance("csd", "float") == 0, "the first operator's rerun booked it again")
    net.issue("csd", "bob", "operator")
    code = net.run(*load, net.file("bob")).code
    total = net.balance("csd", "float") + net.balance("csd", "holder")
    return total != 1000, f"the colleague's run exits {code}, and {total} of 1000 are in issue"


kit.main(case, previous=True)
