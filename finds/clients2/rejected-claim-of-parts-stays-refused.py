#!/usr/bin/env python3
"""A payment, a pool and a trade in parts settle in a lost span, under four eyes for moves. Each claim waits through a whole restart.
disaster.md: "If it is rejected by mistake, the operator allocates its legs, and the desk claims it again."
The claims of the payment and of the trade in parts are rejected, and that step is followed. In the control all are approved."""

import json, time
import kit
from kit import say


def case(net, control):
    net.fund("alder", "f1", shares=500, dollars=5000)
    net.fund("alder", "f2", shares=500)
    net.fund("alder", "thin", shares=70)
    net.issue("alder", "bob", "operator")
    for one in ("alder", "birch"):
        net.must("partials", "--ledger", one, "--on", quiet=True)
    net.must("four-eyes", "--ledger", "alder", "--moves", quiet=True)
    backup = net.backup("alder")

    def decide(who, yes):
        for one in net.get(who, "approvals")["approvals"]:
            say(f"{one['text'][:230]} -> {yes(one['text'])} {net.ask(who, 'approvals', {'id': one['id'], 'approve': yes(one['text'])})}")
    terms = {"reference": "PAY", "currency": "USD", "amount": "5000.00", "deadline": kit.ahead(900)}
    pay = terms | {"side": "deliver", "cash_account": "f1", "ticket": net.get("birch", "instructions", terms | {"side": "receive", "cash_account": kit.GROWTH})["ticket"]}
    net.get("alder", "instructions", pay)
    decide("bob", lambda _: True)
    pool = [kit.sese023(f"M{n}", "DELI", 10 * n, f"{100 * n}.00", "birch", f"f{n}", pool=("POOL", 2)) for n in (1, 2)]
    net.send("alder", *pool)
    net.send("birch", kit.sese023("POOL", "RECE", 30, "300.00", "alder"))
    sale = {"reference": "PARTS", "side": "deliver", "isin": kit.ISIN, "quantity": "100", "currency": "USD", "amount": "1000.00", "deadline": kit.ahead(900), "securities_account": "thin", "by_name": True, "counterparty": "birch", "least_part": "10"}
    net.get("alder", "instructions", sale)
    net.get("birch", "instructions", sale | {"side": "receive", "counterparty": "alder", "securities_account": kit.GROWTH})
    kit.need(net.outcome("alder", "PAY") == "settled" == net.outcome("alder", "POOL"), "settling")
    kit.need(kit.within(60, lambda: net.balance("alder", "thin") == 0), "a part")
    desk = net.lose("alder", backup)
    net.write("pool.xml", *pool)
    bob = json.loads((net.scratch / net.file(desk)).read_text()) | {"token": net.profile("bob")["token"]}
    if net.ask("bob", "approvals")[0] != 200:
        import hashlib, secrets
        say((net.nodes("alder")[0] / "credentials.json").read_text()[:600])
        bob["token"] = secrets.token_urlsafe(32)
        for node in net.nodes("alder"):
            file = node / "credentials.json"
            known = json.loads(file.read_text())
            rows = known if isinstance(known, list) else next((v for v in known.values() if isinstance(v, list)))
            old = hashlib.sha256(net.profile("alder")["token"].encode()).hexdigest()
            row = next((r for r in rows if old in r.values()))
            rows.append({k: hashlib.sha256(bob["token"].encode()).hexdigest() if v == old else "carol" if k in ("name", "client") else v for k, v in row.items()})
            file.write_text(json.dumps(known))
    net.write(net.file("carol"), json.dumps(bob))

    def claims():
        for body in (pay, sale):
            say(f"claim {body['reference']}: {str(net.ask(desk, 'claims?certain=true', body))[:300]}")
        net.run("claim", "--profile", net.file(desk), "--certain", "pool.xml")
    claims()
    time.sleep(3)
    claims()
    for node in net.nodes("alder"):
        net.signal(node / "node.pid")
    net.must("up", quiet=True)
    net.backup("alder")
    decide("carol", lambda text: control or "f2" in text)
    claims()
    net.run("suspense", "list", "--profile", net.file(desk))
    say(str(net.get(desk, "suspense"))[:1500])
    if not control:
        import re
        legs = net.get(desk, "suspense")
        legs = next((v for v in legs.values() if isinstance(v, list) and v))
        for one in {leg["hash"] for leg in legs}:
            net.run("suspense", "allocate", one, "--to", "thin" if sum((leg["hash"] == one for leg in legs)) == 2 else "f1", "--profile", net.file(desk))
        claims()
        say(str(net.get("carol", "approvals")))
    ends = {ref: net.state(desk, ref).get("status") for ref in ("PAY", "POOL", "M1", "PARTS")}
    held = {a: (int(net.balance(desk, a)), int(net.balance(desk, a, "USD"))) for a in ("f1", "f2", "thin")}
    return (ends["PARTS"] != "partly_settled" or ends["PAY"] != "settled" or ends["POOL"] != "settled" or (held != {"f1": (490, 100), "f2": (480, 200), "thin": (0, 700)}), f"{ends} {held}")


kit.main(case)
