#!/usr/bin/env python3
"""F8, SU2: a number that may run on into the next cell refuses a set-up file. No fault.

An export leaves thousands unquoted, in its rows and in its row of sums alike, and has a last column for notes.
The control is the same file without the row of sums."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    net.fund("alder", "f3")
    files = [("positions", "account,asset,amount,note\nf1,USD,48,300.00,\nf2,USD,12,100.00,\n", "Total,,60,400.00,\n", ("--from", kit.INCOME)),
             ("moves", f"reference,from,to,asset,amount,note\nM-1,{kit.INCOME},f3,USD,7,250.00,\n", "Total,,,,7,250.00,\n", ())]
    codes = [net.run("load", kind, net.write("file.csv", rows, "" if control else sums), "--ledger", "alder", *options).code
             for kind, rows, sums, options in files]
    for fund in ("f1", "f2"):
        net.fund("alder", fund)
    held = [net.balance("alder", fund, "USD") for fund in ("f1", "f2", "f3")]
    return (any(has not in (0, meant) for has, meant in zip(held, (48300, 12100, 7250))),
            f"`load positions` and `load moves` exit {codes}, and the accounts hold {list(map(str, held))} of 48,300, 12,100 and 7,250")


kit.main(case)
