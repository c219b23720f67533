#!/usr/bin/env python3
"""EP3, F2: a write with another epoch gets `books_lost`, on which a program must stop. It needs one loss.

A sale settles before the backup. After the loss, a back office with a token from credentials.json sends its sese.023 again under its old
profile. In the control it sends the same sale as JSON."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    sale = kit.sese023("S-1", "DELI", 10, "100.00", "birch")
    net.send("alder", sale)
    net.send("birch", kit.sese023("B-1", "RECE", 10, "100.00", "alder"))
    kit.need(net.outcome("alder", "S-1") == "settled", "the sale should settle")
    terms = net.state("alder", "S-1")["instruction"]
    net.lose("alder", net.backup("alder"))

    tries = [("instructions", terms)] if control else [("messages", sale), ("files?format=sese024", sale)]
    untold = []
    for path, body in tries:
        status, answer = net.ask("alder", path, body)
        kit.say(f"POST {path}: {status} {kit.messages(answer) or answer}")
        if "books_lost" not in str(answer):
            untold.append(f"{path} gives {status} {[one.status() for one in kit.messages(answer)]}")
    return bool(untold), f"S-1 is {net.state('alder', 'S-1')['status']}; answers with no `books_lost` anywhere in them: {untold}"


kit.main(case)
